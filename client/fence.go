package client

import (
	"errors"
	"slices"

	"sluice/api"
)

// A run that is given a pending value is fenced: see api.Fence. The gateway judges its calls. This file keeps it from all that
// no gateway sees in time: a step, a snapshot, a question, and an error that would reach the caller without being validated.

var (
	errLeftFence = errors.New("this run has a value that is not committed yet, so it ends here and is run again")
	errCancelled = errors.New("it was cancelled in a fenced run")
)

// Fenced reports whether the run may have been given a value that is not committed yet, from a collection with chains = true.
// Such a run commits only if that value does. Show nothing of it outside the Tx, as in a log.
func (tx *Tx) Fenced() bool { return tx.run.unfenced != nil }

// leaveFence ends the present run if that is fenced, and then returns an error. It may be called with or without the attempt's lock.
func (t *attempt) leaveFence() error {
	r := t.fenced.Load()
	if r == nil {
		return nil
	}
	r.leftFence.Store(true)
	return errLeftFence
}

// giveUp aborts the attempt for a cause that its run has brought about. A fenced run is only run again.
func (t *attempt) giveUp(cause error) error {
	if err := t.leaveFence(); err != nil {
		return err
	}
	t.cancel(cause)
	return t.aborted()
}

// endsEarly reports whether a fenced run, whose function has returned, has nothing that a lane could validate.
func (r *run) endsEarly(own error) bool {
	if r.unfenced != nil && own != nil && (!declines(own) || len(r.calls) == 0) {
		r.leftFence.Store(true)
	}
	return r.leftFence.Load()
}

// fence is what the present run's commit says.
func (t *attempt) fence() api.Fence {
	switch {
	case t.run.leftFence.Load():
		return api.Fence_FENCE_LEFT
	case t.run.unfenced != nil:
		return api.Fence_FENCE_KEPT
	case t.thinksOutside || !slices.ContainsFunc(t.run.calls, func(c *call) bool { return c.answer.GetChains() }):
		return api.Fence_FENCE_UNSPECIFIED
	}
	return api.Fence_FENCE_OFFERED
}

// startRepair forgets a fenced run, since a repair is about the last that was not. It is called with the attempt's lock held.
func (t *attempt) startRepair(repair *api.Repair, tools map[string]*api.Tool) {
	last := t.run
	if last.unfenced != nil {
		last = last.unfenced
	}
	t.run = &run{attempt: t, number: t.run.number + 1, tools: tools, transcript: newTranscript(last, repair), changes: repair.Changes}
	if t.fenced.Store(nil); repair.Pending {
		t.run.unfenced = last
		t.fenced.Store(t.run)
	}
}
