// Package repro holds the tests of bugs that show only with real processes, or through the Python SDK.
// Each test plays scripts from the folder scripts against a build of this checkout, and is named after the bug's file in
// journal/bugs. A script exits with 0 if all is well. `make test-repro` installs what they need, and runs them.
package repro
