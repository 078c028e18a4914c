//go:build integration

package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"sluice/internal/lab/figures"
	"sluice/internal/lab/testbuild"
)

func TestBenchKeepsEveryPromiseOnADatabaseThatRefusesAndIsKilled(t *testing.T) {
	dir := t.TempDir()
	binary, out := testbuild.Sluice(t), filepath.Join(dir, "run")
	bench := exec.CommandContext(t.Context(), binary, "bench", "testdata/postgres-kill.toml", "--inventory", "postgres", "--seed", "1", "--out", out)
	if output, err := bench.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", bench, err, output)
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
