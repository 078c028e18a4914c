package figures

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String is the number with at most one decimal, or "inf".
func (m Millis) String() string {
	switch {
	case m == infinite:
		return "inf"
	case m >= 1000:
		return fmt.Sprintf("%.0f", float64(m))
	}
	return fmt.Sprintf("%.1f", float64(m))
}

// String is the report as tables for a terminal, ending with the checker's verdict.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: seed %d, scale %g, claims %s, %d cores, SDK %s", r.Workload, r.Seed, r.Scale, r.Claims, r.Cores, r.SDK)
	if r.RTT > 0 {
		fmt.Fprintf(&b, ", round trip %v ms", r.RTT)
	}
	b.WriteString("\n\n")
	for _, table := range []func(io.Writer){r.writeWaits, r.writeParts, r.writeShapes, r.writeRamp, r.writeMachines, r.PerCommit.write, r.writeRun} {
		w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
		before := b.Len()
		table(w)
		_ = w.Flush() // a Builder takes every write
		if b.Len() > before {
			b.WriteByte('\n')
		}
	}
	if r.Verdict != nil {
		b.WriteString(r.Verdict.String())
	}
	return b.String()
}

func (r *Report) writeWaits(w io.Writer) {
	row := func(name string, waits Waits) {
		fmt.Fprintf(w, "%s\t%v\t%v\t%v\t%v\n", name, waits.P50, waits.P99, waits.P999, waits.Max)
	}
	fmt.Fprintln(w, "ms\tp50\tp99\tp99.9\tmax")
	row("added wait", r.AddedWait)
	if len(r.manifest.Faults) > 0 {
		row("calm added wait", r.CalmAddedWait)
	}
	row("strict added wait", r.StrictAddedWait)
	row("release lag", r.ReleaseLag)
	row("end to end", r.EndToEnd)
}

func (r *Report) writeShapes(w io.Writer) {
	row := func(name string, g *Group) {
		n := g.Workflows
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%v\t%v\t%v\t%d\t%.2f\n", name, n.Arrived, n.Committed, n.Aborted,
			n.Declined, n.Failed, n.Lost, g.AddedWait.P50, g.AddedWait.P99, g.StrictAddedWait.P99, g.Rethinks, g.RepairsPerWorkflow)
	}
	fmt.Fprintln(w, "shape\tarrived\tcommitted\taborted\tdeclined\tfailed\tlost\twait p50\twait p99\tstrict p99\trethinks\trepairs each")
	for _, name := range slices.Sorted(maps.Keys(r.Shapes)) {
		row(name, r.Shapes[name])
	}
	row("all", &r.Group)
	for _, phase := range r.Phases {
		if len(r.Phases) > 1 && r.Held == nil {
			row(fmt.Sprintf("at %.0f/s", phase.Rate), &phase.Group)
		}
	}
}

func (r *Report) writeRun(w io.Writer) {
	fmt.Fprintf(w, "CPU per commit\t%.2f ms in the runtime, %.2f ms in the workers\n", r.CPU.Runtime, r.CPU.Workers)
	fmt.Fprintf(w, "attempts\t%.3f a workflow\n", r.AttemptsPerWorkflow)
	fmt.Fprintf(w, "peaks\t%d open, %d held effects, %.0f MB\n", r.PeakOpen, r.PeakHeldEffects, r.PeakRSSMB)
	if r.RSSRiseMB > 0 {
		fmt.Fprintf(w, "memory\tno process rose by more than %.0f MB after the first fault\n", r.RSSRiseMB)
	}
	if r.NormalAfter > 0 {
		fmt.Fprintf(w, "normal waits\t%v ms after the last fault\n", r.NormalAfter)
	}
	if r.BacklogRate > 0 {
		fmt.Fprintf(w, "backlog\t%.0f commits a second after the peak\n", r.BacklogRate)
	}
	if r.Unanswered > 0 {
		fmt.Fprintf(w, "status\tunanswered for 900 ms, %d times\n", r.Unanswered)
	}
	fmt.Fprintf(w, "drain\t%.1f s\n", r.DrainSeconds)
	for _, service := range slices.Sorted(maps.Keys(r.Throttled)) {
		if share := r.Throttled[service]; share > 0 {
			fmt.Fprintf(w, "429s from %s\t%.2f%% of what it took\n", service, 100*share)
		}
	}
	fmt.Fprintf(w, "most overdue effect\t%v ms, of %v allowed\n", r.Overdue, r.OverdueLimit)
	if r.BusiestRecord.Key != "" {
		fmt.Fprintf(w, "busiest record\t%s, %.1f commits/s\n", r.BusiestRecord.Key, r.BusiestRecord.CommitsPerSecond)
	}
	if r.SlowestLeaseExpiry+r.SlowestRecovery > 0 || r.RepeatedModelSteps > 0 {
		fmt.Fprintf(w, "faults\tslowest lease expiry %v ms, slowest recovery %v ms, %d model steps repeated\n",
			r.SlowestLeaseExpiry, r.SlowestRecovery, r.RepeatedModelSteps)
	}
	if r.PausesOnKilledWorkers > 0 {
		fmt.Fprintf(w, "repeated steps\t%.4f of the %d pauses that killed workers had finished\n", *r.RepeatedSteps, r.PausesOnKilledWorkers)
	}
	for _, after := range r.Recoveries {
		fmt.Fprintf(w, "recovery\t%v ms after the %s of %s at %.1f s", after.Took, after.Do, after.Process, after.AtSeconds)
		if after.SettledWait > 0 {
			fmt.Fprintf(w, ", and a p99 of %v ms once it had settled", after.SettledWait)
		}
		fmt.Fprintln(w)
	}
	if r.WaitedForDatabase > 0 {
		fmt.Fprintf(w, "intents\t%d outlived their lease while the database was down\n", r.WaitedForDatabase)
	}
	for _, code := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(w, "failed\t%d with %s\n", r.Failures[code], code)
	}
	for _, note := range r.Notes {
		fmt.Fprintf(w, "note\t%s\n", note)
	}
}
