package main

import (
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"sluice/internal/lab/check"
	"sluice/internal/lab/figures"
	"sluice/internal/lab/history"
	"sluice/peers/audit"
)

// result is one trial's figures. Every system's come from its history by the same code.
type result struct {
	*figures.Report
	offered, held               float64 // arrivals and commits a second, from the warm-up to the end of the load
	servers, workers, databases float64 // ms of CPU per commit
}

func (t trial) read() (result, error) {
	w, _, err := t.Load()
	if err != nil {
		return result{}, err
	}
	h, err := history.Load(t.dir)
	if err != nil {
		return result{}, err
	}
	defer h.Close()
	r := result{Report: figures.Compute(h, w, audit.Check(h, w, audit.HotRecord(w, t.Seed), t.system != "sluice"))}
	r.setRates(int(w.Warmup/time.Second), int(w.Duration()/time.Second))
	r.setCost(h.Manifest.Samples)
	return r, r.WriteJSON(filepath.Join(t.dir, "report.json"))
}

func (r *result) setRates(from, to int) {
	for i, second := range r.Timeline {
		if from <= i && i < to {
			r.offered += float64(second.Arrivals) / float64(to-from)
			r.held += float64(second.Commits) / float64(to-from)
		}
	}
}

// setCost divides all the CPU since the start of the load by all the commits. Leaving out
// the warm-up would count the workflows then open but not their work so far, which in a
// short run flatters the system that keeps them open longest.
func (r *result) setCost(samples []history.Sample) {
	first, last := samples[0], samples[len(samples)-1]
	perCommit := func(cpu time.Duration) float64 { return cpu.Seconds() * 1000 / float64(r.Verdict.Committed) }
	r.servers, r.workers = perCommit(last.RuntimeCPU-first.RuntimeCPU), perCommit(last.WorkersCPU-first.WorkersCPU)
	r.databases = perCommit(databasesCPU(last) - databasesCPU(first))
}

const databaseRole = "database"

func databasesCPU(sample history.Sample) (cpu time.Duration) {
	for _, p := range sample.Processes {
		if p.Role == databaseRole {
			cpu += p.CPU
		}
	}
	return cpu
}

func (r result) count(kind check.Kind) float64 { return float64(r.Verdict.Counts[kind]) }

// columns is the table. A format's digits are those worth reading.
var columns = []struct {
	name, format string
	of           func(result) float64
}{
	{"offered/s", "%.0f", func(r result) float64 { return r.offered }},
	{"commits/s", "%.0f", func(r result) float64 { return r.held }},
	{"failed %", "%.1f", func(r result) float64 { return 100 * float64(r.Workflows.Failed) / float64(r.Workflows.Arrived) }},
	{"p50 wait ms", "%.0f", func(r result) float64 { return float64(r.AddedWait.P50) }},
	{"p99 wait ms", "%.0f", func(r result) float64 { return float64(r.AddedWait.P99) }},
	{"CPU ms/commit", "%.1f", func(r result) float64 { return r.servers + r.workers + r.databases }},
	{"violations", "%.0f", func(r result) float64 { return float64(r.Violations) }},
	{"hot commits/s", "%.1f", func(r result) float64 { return r.BusiestRecord.CommitsPerSecond }},
}

func (r result) String() string {
	var b strings.Builder
	for _, c := range columns {
		fmt.Fprintf(&b, "%s %s, ", number(c.format, c.of(r)), c.name)
	}
	lost, final := r.count(audit.LostUpdate), r.count(check.FinalState)
	fmt.Fprintf(&b, "\n    CPU: %.1f servers, %.1f workers, %.1f databases; violations: %.0f lost updates, %.0f final values, %.0f others; failures: %v",
		r.servers, r.workers, r.databases, lost, final, float64(r.Violations)-lost-final, r.Failures)
	return strings.Replace(b.String(), ", \n", "\n", 1)
}

// printTable writes Markdown.
func printTable(out io.Writer, systems []string, results map[string][]result) {
	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	fmt.Fprint(table, "| system")
	for _, c := range columns {
		fmt.Fprint(table, "\t| ", c.name)
	}
	fmt.Fprint(table, "\t|\n| ---", strings.Repeat("\t| ---", len(columns)), "\t|\n")
	for _, system := range systems {
		fmt.Fprint(table, "| ", system)
		for _, c := range columns {
			var values []float64
			for _, r := range results[system] {
				values = append(values, c.of(r))
			}
			fmt.Fprint(table, "\t| ", spread(c.format, values))
		}
		fmt.Fprint(table, "\t|\n")
	}
	table.Flush()
}

// spread gives the median, and the range if there is one.
func spread(format string, values []float64) string {
	slices.Sort(values)
	n := len(values)
	median, low, high := number(format, (values[(n-1)/2]+values[n/2])/2), number(format, values[0]), number(format, values[n-1])
	if low == high {
		return median
	}
	return fmt.Sprintf("%s (%s–%s)", median, low, high)
}

func number(format string, value float64) string {
	if math.IsInf(value, 1) {
		return "∞"
	}
	return fmt.Sprintf(format, value)
}
