// Package knownbug marks a test that shows a bug which is still open. Such a test runs, and is expected to fail:
//
//	func TestARefundIsSentOnce(t *testing.T) {
//		if knownbug.Open(t, "double-refund") {
//			return
//		}
//		...
//
// The name is that of the bug in the README's known issues, and of its file in journal/bugs. With SLUICE_KNOWN_BUGS=fail
// the mark has no effect, so the test fails plainly.
package knownbug

import (
	"bytes"
	"os"
	"testing"

	"sluice/internal/lab/testbuild"
)

const plainly = "SLUICE_KNOWN_BUGS"

// Open runs the calling test in a child process, which the bug may crash, and fails if the test passes there.
// It reports whether it has done so, in which case the caller must return.
func Open(t *testing.T, bug string) bool {
	t.Helper()
	return expectFailure(t, bug, t.Errorf)
}

// Sometimes is Open for a bug that depends on timing, so that its test may also pass.
func Sometimes(t *testing.T, bug string) bool {
	t.Helper()
	return expectFailure(t, bug, t.Logf)
}

func expectFailure(t *testing.T, bug string, onPass func(format string, args ...any)) bool {
	t.Helper()
	if os.Getenv(plainly) == "fail" {
		return false
	}
	t.Parallel()
	output, err := testbuild.Again(t, plainly+"=fail").CombinedOutput()
	switch {
	case !bytes.Contains(output, []byte("=== RUN   "+t.Name())):
		t.Errorf("the test of the open bug %s did not start: %v\n%s", bug, err, output)
	case err == nil:
		onPass("the test of the open bug %s has passed: if the bug is fixed, remove its mark and its known issue", bug)
	default:
		t.Logf("it fails as expected, because %s is open", bug)
	}
	return true
}
