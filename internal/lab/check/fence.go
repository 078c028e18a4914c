package check

import (
	"maps"
	"slices"
	"strings"

	"sluice/internal/lab/history"
)

// With chains, a fenced run may read a value that never commits. It must then be discarded, and have shown that value to nobody.

func (c *checker) isFenced(run *history.Run) bool {
	return run.Fenced && !run.Outward && c.history.Manifest.Chains
}

func (c *checker) checkFences() {
	for r := range c.w.Runs {
		switch run := &c.w.Runs[r]; {
		case run.Fenced && !c.history.Manifest.Chains:
			c.blame(BrokenFence, "run %v was fenced, but no collection chains", run.RunID)
		case run.Fenced && run.Outward:
			c.blame(BrokenFence, "run %v was fenced, and paid for a model step or waited for a service", run.RunID)
		}
	}
}

// takeAcceptedDecline reports whether the caller was told the r-th run's own decline. The run then counts as made when that was told,
// since its values need to have been committed only by then.
func (c *checker) takeAcceptedDecline(r int) bool {
	run := &c.w.Runs[r]
	isLater := func(other history.Run) bool { return other.Branch == run.Branch && other.At > run.At }
	told := slices.IndexFunc(c.w.Outcomes, func(o history.Outcome) bool {
		return o.Attempt == run.Attempt && o.Branch == run.Branch && o.Code == "REQUESTED"
	})
	if told < 0 || run.Ending == history.Sealed || slices.ContainsFunc(c.w.Runs, isLater) ||
		c.w.End.Status != history.Aborted && c.w.End.Status != history.Declined {
		return false
	}
	run.At = max(run.At, c.w.Outcomes[told].At)
	return true
}

// pendingRead is a get of a discarded fenced run that no commit explains. The seals that were open during its attempt must explain it.
type pendingRead struct {
	workflow history.ID
	run      history.Run // with the steps up to that get

	puts        []int64 // what those seals would leave, if they overwrite the record
	least, most int64   // the sums of what the others would take and add
}

func (c *checker) notePendingRead(run *history.Run, i int) {
	read := &pendingRead{workflow: c.w.Workflow, run: *run}
	read.run.Steps = slices.Clone(run.Steps[:i+1])
	key := strings.Clone(run.Steps[i].Key)
	c.pendingReads[key] = append(c.pendingReads[key], read)
}

// checkPendingReads excuses a fenced run only a value that some workflows were trying to write.
func (c *checker) checkPendingReads() {
	if len(c.pendingReads) == 0 {
		return
	}
	for number := range c.history.Len() {
		c.history.ReadWorker(number, &c.w)
		for r := range c.w.Runs {
			if c.w.Runs[r].Ending == history.Sealed {
				c.noteTriedWrites(&c.w.Runs[r])
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(c.pendingReads)) {
		for _, read := range c.pendingReads[key] {
			if i := len(read.run.Steps) - 1; !c.mayHaveBeenPending(read, c.key(key)) {
				c.report(DirtyRead, "workflow %d: fenced run %v: %s, which nobody was trying to write at %s",
					read.workflow, read.run.RunID, describe(i, read.run.Steps[i]), c.since(read.run.At))
			}
		}
	}
}

func (c *checker) noteTriedWrites(run *history.Run) {
	ended := never
	for _, o := range c.w.Outcomes {
		if o.Attempt == run.Attempt && o.Branch == run.Branch && o.Decision != history.Open {
			ended = min(ended, o.At)
		}
	}
	for i, s := range run.Steps {
		for _, read := range c.pendingReads[s.Key] {
			if !writes(s) || c.before(read.run.At, run.At) || c.before(ended, read.run.BeginSent) {
				continue
			}
			change, _ := perform(s, ownValue(run, i, 0))
			if slices.ContainsFunc(run.Steps[:i+1], func(own history.Step) bool { return own.Key == s.Key && isOverwrite(own.Verb) }) {
				read.puts = append(read.puts, change)
			} else {
				read.least, read.most = read.least+min(change, 0), read.most+max(change, 0)
			}
		}
	}
}

// mayHaveBeenPending allows any committed value beneath the adds, since the log's hint may be old.
func (c *checker) mayHaveBeenPending(read *pendingRead, k *key) bool {
	i := len(read.run.Steps) - 1
	seen := read.run.Steps[i].Value
	isNear := func(base int64) bool {
		return ownValue(&read.run, i, base+read.least) <= seen && seen <= ownValue(&read.run, i, base+read.most)
	}
	for n := c.possiblyWritten(k, read.run.At); n >= 0; n-- {
		if isNear(k.after(n)) {
			return true
		}
	}
	return slices.ContainsFunc(read.puts, isNear)
}
