//go:build integration

package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"sluice/internal/lab/figures"
)

func TestBenchKeepsEveryPromiseOnADatabaseThatRefusesAndIsKilled(t *testing.T) {
	dir := t.TempDir()
	binary, out := filepath.Join(dir, "sluice"), filepath.Join(dir, "run")
	for _, command := range [][]string{
		{"go", "build", "-o", binary, "."},
		{binary, "bench", "testdata/postgres-kill.toml", "--inventory", "postgres", "--seed", "1", "--out", out},
	} {
		if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	report, err := figures.Read(out)
	if err != nil {
		t.Fatal(err)
	}
	putAway := report.Shapes["put-away"].Workflows
	if report.InDoubt != 0 || putAway.Committed == 0 || putAway.Declined == 0 || report.Verdict.Outside == 0 {
		t.Errorf("want commits, refusals and outside changes, with nothing in doubt:\n%v", report)
	}
}
