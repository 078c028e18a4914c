package figures

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice/internal/lab/check"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// leaseLimit is the promise: a stalled worker loses its lease within it.
const leaseLimit = 5 * time.Second

// finishRun computes the figures that are about the run as a whole.
func (t *tally) finishRun() {
	slices.Sort(t.commits)
	t.PeakOpen = peak(t.opened, t.closed)
	t.DrainSeconds = max(t.lastEffect.Sub(t.lastOutcome), 0).Seconds()
	t.CPU, t.PerCommit = t.cpu(), t.perCommit()
	t.BacklogRate = t.backlogRate()
	if len(t.manifest.Faults) > 0 {
		t.NormalAfter = t.normalAfter()
	}
	for i, s := range t.manifest.Samples {
		if s.Commands == 0 && i < len(t.manifest.Samples)-1 { // the last is taken as the run stops
			t.Unanswered++
		}
		t.PeakHeldEffects = max(t.PeakHeldEffects, s.HeldEffects)
		t.PeakRSSMB = max(t.PeakRSSMB, float64(s.RSSBytes)/(1<<20))
	}
	t.RSSRiseMB, t.Machines = t.rssRise(), t.machines(t.warm, t.loadEnd)
	if t.Held != nil {
		t.finishRamp()
	}
	t.Notes = append([]string{}, t.manifest.Notes...)
	for _, f := range t.manifest.Faults {
		t.addFault(f)
	}
	busiest := t.Verdict.Busiest
	t.BusiestRecord.Key = busiest.Key
	if t.loadEnd > t.warm {
		t.BusiestRecord.CommitsPerSecond = rate(slices.Sorted(slices.Values(busiest.Commits)), t.warm, t.loadEnd)
	}
}

func (t *tally) rssRise() (mb float64) {
	if len(t.manifest.Faults) == 0 {
		return 0
	}
	first := slices.MinFunc(t.manifest.Faults, func(a, b history.Fault) int { return cmp.Compare(a.At, b.At) })
	before := map[string]uint64{}
	for _, s := range t.manifest.Samples {
		for _, p := range s.Processes {
			switch {
			case p.Role != "replica" && p.Role != "home" && p.Role != "gateway":
			case s.At < first.At:
				before[p.Name] = max(before[p.Name], p.RSSBytes)
			default:
				mb = max(mb, (float64(p.RSSBytes)-float64(before[p.Name]))/(1<<20))
			}
		}
	}
	return mb
}

// peak is the most spans that were open at once.
func peak(opened, closed []history.Time) int {
	slices.Sort(opened)
	slices.Sort(closed)
	most, gone := 0, 0
	for i, at := range opened {
		for gone < len(closed) && closed[gone] <= at {
			gone++
		}
		most = max(most, i+1-gone)
	}
	return most
}

// countBefore counts the sorted moments that are before t.
func countBefore(moments []history.Time, t history.Time) int {
	n, _ := slices.BinarySearch(moments, t)
	return n
}

// rate is how many of the sorted moments fall in a span, per second.
func rate(moments []history.Time, from, to history.Time) float64 {
	return float64(countBefore(moments, to)-countBefore(moments, from)) / to.Sub(from).Seconds()
}

// cpu divides the time used from the last sample of the warm-up to the end of the
// drain by the commits in that span.
func (t *tally) cpu() CPU {
	samples := t.manifest.Samples
	if len(samples) == 0 {
		return CPU{}
	}
	first, last := samples[0], samples[len(samples)-1]
	for _, s := range samples {
		if s.At <= t.warm && s.At < last.At {
			first = s
		}
	}
	commits := time.Duration(max(countBefore(t.commits, last.At+1)-countBefore(t.commits, first.At), 1))
	return CPU{
		Runtime: millis((last.RuntimeCPU - first.RuntimeCPU) / commits),
		Workers: millis((last.WorkersCPU - first.WorkersCPU) / commits),
	}
}

func (t *tally) addFault(f history.Fault) {
	if f.PutOff > 0 {
		t.Notes = append(t.Notes, fmt.Sprintf("%s %s at %.1fs was put off for %.1fs, until the cluster was ready for it",
			f.Do, f.Target, f.At.Sub(t.manifest.Start).Seconds(), f.PutOff.Seconds()))
	}
	if workload.Target(f.Target) == workload.Worker {
		kept := t.leaseExpiry(f)
		t.SlowestLeaseExpiry = max(t.SlowestLeaseExpiry, kept)
		t.addOutlived(f)
		if f.LeaseExpired == 0 && kept > 0 {
			t.Verdict.Add(check.LeaseKept, fmt.Sprintf("%s still had its lease %v ms after its %s", f.Process, kept, f.Do))
		}
	}
	t.addRecovery(f)
}

// addOutlived accounts for the workflows of a stalled worker that were still open when its lease was gone.
func (t *tally) addOutlived(stall history.Fault) {
	for _, ended := range stall.Outlived {
		databaseDown := func(f history.Fault) bool {
			return (f.Target == workload.Inventory || f.Target == workload.Ledger) && f.At <= ended && f.Undone >= stall.At
		}
		if slices.ContainsFunc(t.manifest.Faults, databaseDown) {
			t.WaitedForDatabase++
			continue
		}
		untilEnded := stall
		untilEnded.LeaseExpired = ended
		t.SlowestLeaseExpiry = max(t.SlowestLeaseExpiry, t.leaseExpiry(untilEnded))
	}
}

// leaseExpiry is how long a stalled worker kept its lease. One that came back with it
// counts only if it had been away for too long, and then for all that time.
func (t *tally) leaseExpiry(stall history.Fault) Millis {
	from, to := stall.At, stall.LeaseExpired
	if to == 0 {
		to = stall.Undone
	}
	for _, f := range t.manifest.Faults {
		if workload.Target(f.Target) != workload.Replicas || f.At > to {
			continue
		}
		if next := countBefore(t.commits, f.Undone); next < len(t.commits) {
			from = max(from, t.commits[next])
		}
	}
	if stall.LeaseExpired == 0 && to.Sub(from) <= leaseLimit {
		return 0
	}
	return millis(to.Sub(from))
}

// backlogRate takes the sorted times at which workflows opened and closed.
func (t *tally) backlogRate() float64 {
	if len(t.Phases) < 2 {
		return 0
	}
	peak := slices.MaxFunc(t.Phases, func(a, b Phase) int { return cmp.Compare(a.Rate, b.Rate) })
	open := func(at history.Time) int { return countBefore(t.opened, at) - countBefore(t.closed, at) }
	if peak.end >= t.loadEnd || open(peak.end) == 0 {
		return 0
	}
	end := peak.end
	for 4*open(end) > open(peak.end) && end < t.lastOutcome {
		end = end.Add(time.Second)
	}
	return rate(t.commits, peak.end, end)
}
