package knownbug

import "testing"

func TestOnlyTheExpectedFailureIsTheBugs(t *testing.T) {
	const bug, harness = "a_test.go:9: refunded twice\n", "a_test.go:5: could not be played\n"
	const one, two = "--- FAIL: TestIt (0s)\n", "--- FAIL: TestIt (0s)\n    --- FAIL: TestIt/a (0s)\n    --- FAIL: TestIt/b (0s)\n"
	for output, want := range map[string]bool{
		bug + one:                          true,
		bug + bug + two:                    true,
		"panic: refunded twice\n":          true,
		harness + one:                      false,
		bug + harness + two:                false,
		"panic: test timed out\n":          false,
		"WARNING: DATA RACE\n" + bug + one: false,
	} {
		if explains("refunded twice", output) != want {
			t.Errorf("want %v for\n%s", want, output)
		}
	}
	if explains("", harness+one) {
		t.Error("an empty text explains any failure")
	}
}
