// Package stories plays the scripts in the folders of ../scripts, each of which is named after its bug in journal/bugs.
//
// A script must show its bug while README.md or journal/open-bugs.md lists that, and must pass afterwards.
// `make test-stories` runs those that are short and have no race, as CI does. `make test-slow-stories` runs the others,
// which are in ../scripts/slow or in the list `slow`, whether their bugs are open or not.
package stories
