// Package knownbug marks a test that shows a bug which is still open. Such a test runs, and is expected to fail:
//
//	func TestARefundIsSentOnce(t *testing.T) {
//		if knownbug.Open(t, "double-refund", "it was refunded 2 times") {
//			return
//		}
//		...
//
// The name is that of the bug in README.md or journal/open-bugs.md, and of its file in journal/bugs. The text is a part of the
// message with which the bug fails the test, so that a broken harness does not pass for the bug.
// With SLUICE_KNOWN_BUGS=fail the mark has no effect, so the test fails plainly.
package knownbug

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"sluice/internal/lab/testbuild"
)

const plainly = "SLUICE_KNOWN_BUGS"

// FailPlainly reports whether the tests of open bugs are to fail like any others.
func FailPlainly() bool { return os.Getenv(plainly) == "fail" }

var listEntry = regexp.MustCompile(`(?m)^- .*?\((?:journal/)?bugs/([^.]+)\.md`)

// Listed returns the open bugs of a checkout: those to which README.md links, and those in journal/open-bugs.md.
func Listed(t *testing.T, checkout string) (bugs []string) {
	t.Helper()
	for _, page := range []string{"README.md", "journal/open-bugs.md"} {
		text, err := os.ReadFile(filepath.Join(checkout, page))
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range listEntry.FindAllSubmatch(text, -1) {
			bugs = append(bugs, string(match[1]))
		}
	}
	return bugs
}

// OfScript returns the bug that a script in a folder of internal/lab/repro/scripts shows. Such a script needs no mark.
func OfScript(path string) string {
	return strings.ReplaceAll(strings.TrimSuffix(filepath.Base(path), ".py"), "_", "-")
}

// Open runs the calling test in a child process, which the bug may crash. It fails unless the test fails there, and says
// failure once for each subtest that fails. It reports whether it has run the test, in which case the caller must return.
func Open(t *testing.T, bug, failure string) bool {
	t.Helper()
	return expectFailure(t, bug, failure, t.Errorf)
}

// Sometimes is Open for a bug that depends on timing, so that its test may also pass.
func Sometimes(t *testing.T, bug, failure string) bool {
	t.Helper()
	return expectFailure(t, bug, failure, t.Logf)
}

func expectFailure(t *testing.T, bug, failure string, onPass func(format string, args ...any)) bool {
	t.Helper()
	if FailPlainly() {
		return false
	}
	t.Parallel()
	output, err := testbuild.Again(t, plainly+"=fail").CombinedOutput()
	switch {
	case !strings.Contains(string(output), "=== RUN   "+t.Name()):
		t.Errorf("the test of the open bug %s did not start: %v\n%s", bug, err, output)
	case err == nil:
		onPass("the test of the open bug %s has passed: if the bug is fixed, remove its mark and its known issue", bug)
	case !explains(failure, string(output)):
		t.Errorf("the test of the open bug %s has a failure other than %q:\n%s", bug, failure, output)
	default:
		t.Logf("it fails as expected, because %s is open", bug)
	}
	return true
}

var failedTest = regexp.MustCompile(`--- FAIL: \S+`)

// explains reports whether the output has the expected failure for each test that has failed, and not for its subtests' sake.
func explains(failure, output string) bool {
	failed := 0
	for _, line := range failedTest.FindAllString(output, -1) {
		if !strings.Contains(output, line+"/") {
			failed++
		}
	}
	return failure != "" && strings.Count(output, failure) >= max(failed, 1) && !strings.Contains(output, "WARNING: DATA RACE")
}
