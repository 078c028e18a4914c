package figures

import (
	"slices"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

const (
	// rateBefore is how far before a fault the rate to recover is measured, and keptFor how long it must then be kept.
	rateBefore, keptFor = 5 * time.Second, 5 * time.Second
	// settleAfter is the time that the cluster has to route around a fault.
	settleAfter = 5 * time.Second
	// calmAfter is how long the wake of a fault lasts.
	calmAfter = 10 * time.Second
)

// arrival is a workflow that counts towards the added wait.
type arrival struct {
	at   history.Time
	wait Millis
}

func onNode(f history.Fault) bool {
	switch workload.Target(f.Target) {
	case workload.Leader, workload.Follower, workload.Gateway, workload.Leader.InHome(), workload.Follower.InHome(),
		"replica", "home": // A collector knows only a process's role.
		return true
	}
	return false
}

func onDatabase(f history.Fault) bool {
	return (f.Target == workload.Inventory || f.Target == workload.Ledger) && f.Do != string(workload.Outage)
}

// addWait takes a workflow that was open between two moments.
func (t *tally) addWait(opened, closed history.Time, wait Millis) {
	t.arrivals = append(t.arrivals, arrival{opened, wait})
	disturbs := func(f history.Fault) bool {
		return f.At <= closed && (f.Undone == 0 || opened <= f.Undone.Add(calmAfter))
	}
	if !slices.ContainsFunc(t.manifest.Faults, disturbs) {
		t.calmWaits = append(t.calmWaits, wait)
	}
}

func (t *tally) addRecovery(f history.Fault) {
	r := Recovery{Do: f.Do, Process: f.Process, AtSeconds: f.At.Sub(t.manifest.Start).Seconds()}
	switch {
	case f.InZone && f.Target == string(workload.Leader): // which stands for all the parts
		r.Process, r.Took = "a zone", t.recovery(f.At, f.At)
	case !f.InZone && onNode(f):
		r.Took, r.SettledWait = t.recovery(f.At, f.At), t.settledWait(f)
	case onDatabase(f):
		r.Took = t.recovery(f.At, f.Undone)
	case workload.Target(f.Target) == workload.Replicas && f.Do != string(workload.Restart):
		t.addFullStop(f, r)
		return
	default:
		return
	}
	t.Recoveries = append(t.Recoveries, r)
	t.SlowestRecovery, t.WorstSettledWait = max(t.SlowestRecovery, r.Took), max(t.WorstSettledWait, r.SettledWait)
}

// addFullStop lists a fault on all replicas once, though each has its own record. The time includes the fault's own
// length, which the workload chose, so SlowestRecovery leaves it out.
func (t *tally) addFullStop(f history.Fault, r Recovery) {
	if f.At < t.fullStop.Undone && t.fullStop.At < f.Undone {
		return
	}
	r.Process, r.Took = "all replicas", t.recovery(f.At, f.At)
	t.fullStop, t.Recoveries = f, append(t.Recoveries, r)
}

// recovery is the time from since to the first commit from which every span of up to keptFor has 90% of the rate before the fault.
// The longest span is cut short where the load ends.
//
// One span's average would hide a stall inside it: a reply that was on its way arrives just after a leader's kill,
// nothing commits for 150 ms, and a burst makes up for that.
func (t *tally) recovery(fault, since history.Time) Millis {
	from := max(fault.Add(-rateBefore), t.manifest.Start)
	if from >= fault {
		return 0
	}
	want := 0.9 * rate(t.commits, from, fault)
	if want == 0 {
		return 0
	}
	for rest := t.commits[countBefore(t.commits, since):]; len(rest) > 0; {
		at := rest[0]
		end := max(at.Add(time.Second), min(at.Add(keptFor), t.loadEnd))
		kept := onTime(rest[:countBefore(rest, end)], want)
		if float64(kept) >= want*end.Sub(at).Seconds() {
			return millis(at.Sub(since))
		}
		rest = rest[kept:] // A later start among these has less of a lead, so it falls behind too.
	}
	return infinite
}

// onTime counts the commits before the first that is late for a rate.
func onTime(commits []history.Time, perSecond float64) int {
	for earlier, at := range commits {
		if float64(earlier) < perSecond*at.Sub(commits[0]).Seconds() {
			return earlier
		}
	}
	return len(commits)
}

// settledWait is the p99 of those that arrived from settleAfter into a fault until it was undone.
func (t *tally) settledWait(f history.Fault) Millis {
	var waits []Millis
	for _, a := range t.arrivals {
		if a.at >= f.At.Add(settleAfter) && (f.Undone == 0 || a.at < f.Undone) {
			waits = append(waits, a.wait)
		}
	}
	return summarize(waits).P99
}

// normalAfter is the time from the end of the last fault until the waits of new arrivals were normal: until their p99, both over keptFor
// and over the rest of the load, was within twice that of the workflows which arrived more than calmAfter before the first fault.
func (t *tally) normalAfter() Millis {
	first, last := t.manifest.Faults[0].At, history.Time(0)
	for _, f := range t.manifest.Faults {
		first, last = min(first, f.At), max(last, f.Undone)
	}
	p99 := func(from, until history.Time) Millis {
		var waits []Millis
		for _, a := range t.arrivals {
			if a.at >= from && a.at < until {
				waits = append(waits, a.wait)
			}
		}
		return summarize(waits).P99
	}
	normal := 2 * p99(t.warm, first.Add(-calmAfter))
	if normal == 0 {
		return 0
	}
	for at := last; at.Add(keptFor) <= t.loadEnd; at = at.Add(time.Second) {
		if p99(at, at.Add(keptFor)) <= normal && p99(at, t.loadEnd) <= normal {
			return max(1, millis(at.Sub(last)))
		}
	}
	return infinite
}
