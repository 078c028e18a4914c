package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"sluice/internal/lab/figures"
	"sluice/internal/lab/history"
	"sluice/internal/lab/tape"
	"sluice/internal/lab/testbuild"
	"sluice/internal/lab/workload"
)

func TestBenchKeepsEveryPromiseThroughALeaderKill(t *testing.T) {
	const file, seed = "testdata/leader-kill.toml", 1
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	run := func(name string, args ...string) {
		t.Helper()
		if output, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput(); err != nil {
			t.Fatalf("%s %v: %v\n%s", name, args, err, output)
		}
	}
	dir := t.TempDir()
	binary, out, reportPath := testbuild.Sluice(t), filepath.Join(dir, "run"), filepath.Join(dir, "report.json")
	run(binary, "bench", file, "--seed", "1", "--out", out, "--report", reportPath, "--html", reportPath+".html")

	var report figures.Report
	data, err := os.ReadFile(reportPath)
	must(err)
	must(json.Unmarshal(data, &report))
	w, err := workload.Load(file)
	must(err)
	arrivals := 0
	for range w.Arrivals(seed) {
		arrivals++
	}
	if n := report.Workflows; report.Violations != 0 || report.InDoubt != 0 || n.Arrived != arrivals || n.Lost != 0 || n.Committed == 0 {
		t.Errorf("of %d arrivals: %+v, %d violations, %d in doubt", arrivals, n, report.Violations, report.InDoubt)
	}
	if thread := report.PerCommit.Leader; thread.Micros <= 0 || thread.Busy > 1 || report.AttemptsPerWorkflow < 1 {
		t.Errorf("the leader's thread is %+v, and a workflow made %v attempts", thread, report.AttemptsPerWorkflow)
	}
	manifest, err := history.ReadManifest(out)
	must(err)
	if len(manifest.Faults) != 1 || manifest.Faults[0].Target != "leader" {
		t.Errorf("faults = %+v, want the leader's death", manifest.Faults)
	}
	page, err := os.ReadFile(reportPath + ".html")
	must(err)
	if !bytes.Contains(page, []byte("kill leader")) {
		t.Error("the page does not mark the leader's death")
	}
}

func TestDurableBenchLosesNothingWithAWorker(t *testing.T) {
	dir := t.TempDir()
	binary, reportPath := testbuild.Sluice(t), filepath.Join(dir, "report.json")
	bench := exec.CommandContext(t.Context(), binary, "bench", "testdata/worker-kill.toml", "--durable", "--seed", "1", "--report", reportPath)
	if output, err := bench.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", bench, err, output)
	}
	var report figures.Report
	data, _ := os.ReadFile(reportPath)
	if err := json.Unmarshal(data, &report); err != nil {
		t.Fatal(err)
	}
	if n := report.Workflows; n.Committed == 0 || n.Committed != n.Arrived {
		t.Errorf("not every workflow committed: %+v", n)
	}
	// Without recorded steps the share is 1. How near to 0 it is depends on the machine's speed.
	if report.PausesOnKilledWorkers == 0 || *report.RepeatedSteps > 0.5 {
		t.Errorf("%v of the %d pauses on the killed worker were repeated", *report.RepeatedSteps, report.PausesOnKilledWorkers)
	}
}

func TestSyntheticWorkflowsKeepTheirPromisesBesideRealOnes(t *testing.T) {
	bench := exec.CommandContext(t.Context(), testbuild.Sluice(t), "bench", "testdata/leader-kill.toml", "--seed", "1", "--homes", "1", "--synthetic", "1000")
	if output, err := bench.CombinedOutput(); err != nil || !regexp.MustCompile(`synthetic: .* [1-9]\d* commits/s.*\nsynthetic: checked .* 0 violations`).Match(output) {
		t.Fatalf("%v: %v\n%s", bench, err, output)
	}
}

func TestSleepersOutlastKillsAndAnEmptyDisk(t *testing.T) {
	bench := exec.CommandContext(t.Context(), testbuild.Sluice(t), "bench", "testdata/leader-kill.toml", "--seed", "1", "--asleep", "3000", "--stampede", "1000")
	if output, err := bench.CombinedOutput(); err != nil || !regexp.MustCompile(`(?s)from an empty disk.*1000 fell due`).Match(output) {
		t.Fatalf("%v: %v\n%s", bench, err, output)
	}
}

func TestATapeReplaysTheLeadersCommits(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tape")
	record := exec.CommandContext(t.Context(), testbuild.Sluice(t), "tape", "record", "testdata/leader-kill.toml", path, "--for", "2s")
	if output, err := record.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	var sums []uint32
	for range 2 {
		result, err := tape.Play(path, tape.Options{Last: time.Hour, Kinds: true})
		if err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(result.String(), "Command_Seal") {
			t.Errorf("no seals among:\n%v", result)
		}
		sums = append(sums, result.Sum())
	}
	if sums[0] != sums[1] {
		t.Errorf("two replays gave other replies: %x", sums)
	}
}
