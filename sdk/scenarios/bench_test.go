//go:build integration || python

package scenarios

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"sluice/internal/lab/figures"
)

// testBench runs every kind of step through an SDK's workers, on links with a delay, and has the run checked.
func testBench(t *testing.T, sdk string) {
	t.Parallel()
	for _, file := range []string{"bench.toml", "bench-durable.toml"} {
		t.Run(file, func(t *testing.T) { testBenchOn(t, sdk, file) })
	}
}

func testBenchOn(t *testing.T, sdk, file string) {
	t.Parallel()
	const rttMs = 4
	path := filepath.Join(t.TempDir(), "report.json")
	cmd := exec.CommandContext(t.Context(), Build(t, "sluice/cmd/sluice"), "bench", "testdata/"+file,
		"--sdk", sdk, "--rtt", "4ms", "--report", path)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	data, err := os.ReadFile(path)
	must(t, err)
	var report figures.Report
	must(t, json.Unmarshal(data, &report))
	if n := report.Workflows; report.SDK != sdk || n.Committed == 0 || n.Failed+n.Lost > 0 {
		t.Errorf("through %q: %+v", report.SDK, n)
	}
	// A commit must reach a gateway, and from there a majority.
	if report.AddedWait.P50 < 2*rttMs {
		t.Errorf("the median added wait is %v ms, which is less than two round trips", report.AddedWait.P50)
	}
}
