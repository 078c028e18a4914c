// Package stories plays the scripts in the folders of ../scripts, each of which is named after its bug in journal/bugs.
//
// A script must show its bug while README.md lists that among the known issues, and must pass afterwards.
// `make test-stories` runs them. `make test-slow-stories` runs those of fixed bugs that also have a quicker test.
package stories
