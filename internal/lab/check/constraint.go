package check

import (
	"slices"

	"sluice/internal/lab/history"
)

// refusedAtCommit says whether an outcome is the database's refusal of an attempt.
func refusedAtCommit(o history.Outcome) bool {
	return o.Decision == history.Abort && o.Code == history.RefusedAtCommit
}

// checkConstraintRefusals sees that each attempt which the database refused would have taken a
// record above its maximum, at some moment while the attempt ran.
func (c *checker) checkConstraintRefusals() {
	for _, o := range c.w.Outcomes {
		if !refusedAtCommit(o) {
			continue
		}
		// The bench's answer about an id does not say which attempt it was.
		candidate := func(run history.Run) bool {
			return run.Ending == history.Sealed && (o.Attempt == 0 || abortOf(o, &run)) && (c.mayExceed(&run, o.At) || c.carrierRefused(&run, o.At))
		}
		if !slices.ContainsFunc(c.w.Runs, candidate) {
			c.blame(FalseRefusal, "attempt %d was told at %s that the database refused it, but it would have broken no constraint",
				o.Attempt, c.since(o.At))
		}
	}
}

func (c *checker) mayExceed(run *history.Run, until history.Time) bool {
	for i, s := range run.Steps {
		space := c.workload.KeyspaceOf(s.Key)
		if !writes(s) || space.Max == nil {
			continue
		}
		for value := range c.statesBetween(c.key(s.Key), run.BeginSent, until) {
			if after, _ := perform(s, ownValue(run, i, value)); space.Exceeds(after) {
				return true
			}
		}
	}
	return false
}
