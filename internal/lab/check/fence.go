package check

import (
	"slices"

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
