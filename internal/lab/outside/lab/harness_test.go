//go:build integration

package main

import (
	"os/exec"
	"testing"
)

func TestAFaultOfTheCheckHidesNoVerdict(t *testing.T) {
	tests := exec.Command("python3", "-B", "-m", "unittest", "test_harness", "test_rules")
	tests.Dir = ".."
	if output, err := tests.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
