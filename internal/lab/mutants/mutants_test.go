package main

import (
	"errors"
	"testing"
)

func TestOnlyANamedFailureCounts(t *testing.T) {
	for output, wantCaught := range map[string]bool{
		"--- FAIL: TestPowerLoss (0.01s)\nFAIL":          true,
		"FAIL\tsluice/internal/txn [build failed]":       false,
		"panic: test timed out after 4m0s\nFAIL\tsluice": false,
	} {
		verdicts := map[string]verdict{"one": passed, "other": readTest([]byte(output), errors.New("exit status 1"))}
		if err := (mutant{name: "m"}).judge(verdicts); (err == nil) != wantCaught {
			t.Errorf("after %q: %v", output, err)
		}
		if control.judge(verdicts) == nil {
			t.Errorf("the control passed with %q", output)
		}
	}
}
