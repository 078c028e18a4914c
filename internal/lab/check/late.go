package check

import (
	"math"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// An effect is due once its workflow is decided and all that it must follow has taken
// effect. It is overdue from then until the request that makes it reaches the stub,
// leaving out the time that faults may have cost.

const (
	// runtimeAllowance is for the runtime itself, on a busy machine.
	runtimeAllowance = 10 * time.Second
	// faultAllowance covers an election, or the lease of a relay that is gone.
	faultAllowance = 5 * time.Second
	// badLuck is the chance that the stubs alone hold one effect up beyond the limit.
	badLuck = 1e-12

	firstBackoff, maxBackoff = 50 * time.Millisecond, 4 * time.Second
)

// overdueLimit allows for the answer to what the effect follows, and for as many failed
// requests as the two could meet. Writes leave no trace of those, so they are not counted one by one.
func overdueLimit(file *workload.Workload) time.Duration {
	var failing float64
	var slowest, failure time.Duration
	for _, s := range file.Services {
		timeout := s.Latency.High + time.Second/2
		slowest, failure = max(slowest, s.Latency.High), max(failure, timeout)
		if s.Dedupe == workload.DedupeLookup { // it waits out the deadline and the clocks' error, and then asks
			failure = max(failure, 2*timeout+2*time.Second)
		}
		failing = max(failing, s.Error+s.LostRequest+s.LostReply+s.Late)
	}
	limit, backoff := runtimeAllowance+2*slowest, firstBackoff
	for range int(math.Ceil(math.Log(badLuck) / math.Log(min(failing, 0.999)))) {
		limit, backoff = limit+failure+backoff, min(2*backoff, maxBackoff)
	}
	return limit
}

// overdue is the time until an effect reached its stub that no fault or rate excuses. A backlog may take as long
// to clear as it took to build, so a fault excuses twice its length. One on a worker excuses nothing.
func (c *checker) overdue(due history.Time, e *history.Effect) time.Duration {
	var unexcused time.Duration
	reached := e.Reached
	for _, f := range c.history.Manifest.Faults { // in order of time
		if f.Target == string(workload.Worker) || f.At >= reached {
			continue
		}
		over := never
		if f.Undone != 0 {
			over = f.Undone.Add(f.Undone.Sub(f.At) + faultAllowance)
		}
		unexcused += max(f.At.Sub(due)-c.busyTime(e, due, f.At), 0)
		due = max(due, min(over, reached), f.At)
	}
	return unexcused + max((reached-c.slack).Sub(min(due, reached))-c.busyTime(e, due, reached), 0)
}

// checkPrompt judges one effect of a workflow.
func (c *checker) checkPrompt(id history.ID, e *history.Effect, due history.Time) {
	overdue := c.overdue(due, e)
	c.Overdue = max(c.Overdue, overdue)
	if overdue > c.OverdueLimit && !c.history.Manifest.FaultsUnknown {
		c.report(LateEffect, "workflow %d: its %v on %s was due at %s, but reached the stub at %s: %v that no fault excuses, and the limit is %v",
			id, e.Kind, e.Key, c.since(due), c.since(e.Reached), overdue, c.OverdueLimit)
	}
}

// checkPromptness judges the workflow's bookings and compensations. A mail may also have waited for
// another workflow's, so one that could matter is left to checkMailOrder. Writes are judged by checkWrite.
func (c *checker) checkPromptness(acked history.Time) {
	ended := c.w.End.At
	for _, o := range c.w.Outcomes {
		ended = max(ended, o.At)
	}
	for i := range c.w.Effects {
		switch e := &c.w.Effects[i]; e.Kind {
		case history.Booking:
			c.checkPrompt(c.w.Workflow, e, max(acked, c.previous(e)))
		case history.Message:
			if due := max(acked, c.previous(e)); c.overdue(due, e) > min(c.Overdue, c.OverdueLimit) {
				c.mailsDue[e.Memo] = due
			}
		case history.Reversal, history.Cancellation:
			if ended != 0 {
				c.checkPrompt(c.w.Workflow, e, max(ended, c.previous(e)))
			}
		}
	}
}

// previous is when the last of the workflow's effects took effect before e was sent, or 0.
func (c *checker) previous(e *history.Effect) (last history.Time) {
	for i := range c.w.Effects {
		if other := &c.w.Effects[i]; other != e && !c.before(e.Reached, other.Applied) {
			last = max(last, other.Applied)
		}
	}
	return last
}
