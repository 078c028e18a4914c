package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"sluice/internal/lab/history"
)

// partNames are the parts of a committed workflow's added wait, which add up to it.
var partNames = [...]string{
	"start",   // from its arrival until its function is first entered
	"calls",   // in its first run, beyond the pauses and the services' own time
	"repairs", // from the end of its first run to the end of its last
	"commit",  // from there until its caller has the outcome
}

// Part is one part of the committed workflows' added wait.
type Part struct {
	Name string `json:"name"`
	Waits
	P90 Millis `json:"p90"`
	// InTail is its mean in the slowest 1% of workflows.
	InTail Millis `json:"mean_in_slowest_percent"`
}

// split is one workflow's parts.
type split struct {
	shape *Group
	whole Millis
	parts [len(partNames)]Millis
}

func (t *tally) addParts(w *history.Workflow, wait Millis) {
	if len(w.Runs) == 0 {
		return
	}
	byEnd := func(a, b history.Run) int { return cmp.Compare(a.At, b.At) }
	first, last := slices.MinFunc(w.Runs, byEnd), slices.MaxFunc(w.Runs, byEnd)
	entered := first.BeginSent
	if len(w.Stints) > 0 {
		entered = w.Stints[0].Started
	}
	// A repair may reach steps that the first run did not, whose pauses are no part of the wait.
	start := min(wait, millis(entered.Sub(w.Scheduled)))
	commit := min(wait-start, millis(w.End.At.Sub(last.At)-t.decidingTime(w)))
	repairs := min(wait-start-commit, millis(last.At.Sub(first.At)))
	t.splits = append(t.splits, split{t.Shapes[w.Shape], wait, [...]Millis{start, wait - start - commit - repairs, repairs, commit}})
}

func (t *tally) finishParts() {
	if len(t.splits) == 0 {
		return
	}
	slices.SortFunc(t.splits, func(a, b split) int { return cmp.Compare(b.whole, a.whole) })
	tail := t.splits[:(len(t.splits)+99)/100]
	for _, s := range tail {
		if s.shape != nil {
			s.shape.InTail++
		}
	}
	waits := make([]Millis, len(t.splits))
	for i, name := range partNames {
		part := Part{Name: name}
		for n, s := range t.splits {
			waits[n] = s.parts[i]
		}
		for _, wait := range waits[:len(tail)] {
			part.InTail += wait / Millis(len(tail))
		}
		part.Waits = summarize(waits)
		part.P90 = waits[(len(waits)*9+9)/10-1]
		t.Parts = append(t.Parts, part)
	}
}

func (r *Report) writeParts(w io.Writer) {
	if len(r.Parts) == 0 {
		return
	}
	fmt.Fprintln(w, "added wait, ms\tp50\tp90\tp99\tmax\tmean in the slowest 1%")
	for _, p := range r.Parts {
		fmt.Fprintf(w, "%s\t%v\t%v\t%v\t%v\t%v\n", p.Name, p.P50, p.P90, p.P99, p.Max, p.InTail)
	}
	names := slices.SortedFunc(maps.Keys(r.Shapes), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.Shapes[b].InTail, r.Shapes[a].InTail), cmp.Compare(a, b))
	})
	fmt.Fprint(w, "the slowest 1% are:")
	for _, name := range names {
		if n := r.Shapes[name].InTail; n > 0 {
			fmt.Fprintf(w, " %d %s", n, name)
		}
	}
	fmt.Fprintln(w)
}
