package dispatch

import (
	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outcome"
)

// The orderer remembers a decision that has gone to a home only for record_memory. What it has forgotten is below its
// outcome horizon, and a gateway asks the homes about that. Each command of an attempt carries the result, a Lookup,
// and opens the attempt only if the homes had been fed up to the horizon, under the present map. Otherwise:
//
//	a gateway asks the home about an id, and is paused     another gateway commits the id
//	the orderer forgets that commit                        the first gateway wakes, and commits the id again
//
// Any command may be the one that opens its attempt, since a late copy can arrive after the attempt has been forgotten.

// Remember writes down a decision, in the home that the id has now, whichever it had when its attempt opened.
func (d *Dispatcher) Remember(workflow string, row *wire.OutcomeRow) {
	inForce := d.inForce()
	inForce.ExpiresUs = max(inForce.ExpiresUs, row.ExpiresUs, row.TombstoneExpiresUs)
	home := d.HomeOf(workflow)
	row.Era, row.WallMs = d.dateDecision()
	if home == BuiltIn {
		d.outcomes.Keep(workflow, row)
		return
	}
	outcome.Remember(d.recent, workflow, row)
	d.item = wire.Item{Kind: wire.Item_OUTCOME, Workflow: workflow, Outcome: d.recent.Last(), After: d.item.After[:0], Awaited: d.item.Awaited[:0]}
	d.send(home, &d.item)
}

// KeepMark has a workflow's home keep a row that is only a mark. It takes the row over.
func (d *Dispatcher) KeepMark(workflow string, mark *wire.OutcomeRow) {
	home, key := d.HomeOf(workflow), outcome.MarkKey(workflow, mark)
	if home == BuiltIn {
		d.outcomes.Keep(key, mark)
		return
	}
	encoded, _ := mark.MarshalVT() // it has no field that could fail
	d.item = wire.Item{Kind: wire.Item_OUTCOME, Workflow: key, Outcome: encoded, After: d.item.After[:0], Awaited: d.item.Awaited[:0]}
	d.send(home, &d.item)
}

// maxTimeHeldMs is how far two leaders' times of day may differ.
const maxTimeHeldMs = 1000

// dateDecision returns the next place in the history, which is never before the last. A time of day that is a little
// behind is rounded up. One that has been put back further starts a new era, so that each decision keeps the time that it had.
func (d *Dispatcher) dateDecision() (era uint32, wallMs int64) {
	wallMs = d.owner.WallMs()
	if wallMs < d.row.ListedWallMs-maxTimeHeldMs {
		d.row.Era = min(d.row.Era+1, outcome.MaxEra)
	} else {
		wallMs = max(wallMs, d.row.ListedWallMs)
	}
	d.row.ListedWallMs = wallMs
	return d.row.Era, wallMs
}

// LeaveRetryState adds to an id's last outcome what its next attempt should know. A home is not told, since this
// only makes that attempt likelier to finish.
func (d *Dispatcher) LeaveRetryState(workflow string, retryState *wire.RetryState) {
	var source outcome.Source = d.recent
	if d.HomeOf(workflow) == BuiltIn {
		source = d.outcomes
	} else {
		d.retryStates.KeepRetryState(workflow, retryState)
	}
	outcome.LeaveRetryState(source, workflow, retryState)
}

// owesAny says whether the built-in home must keep a commit past its time. Its effects need not be in the built-in home:
// a deferred write goes to the home that its record has when the load arrives (H5). It then leaves a proxy, so that
// the test stays exact. A coarser one would bring back an outcome whose id has been accepted again.
func (d *Dispatcher) owesAny(after, last uint64) bool {
	if d.inForce().Homes > 0 && !d.row.Maps[0].KeepsProxies {
		return d.Outbox.OwedSpans().Overlap(after, last)
	}
	return d.Outbox.OwesAny(after, last)
}

// keepInSight takes an effect that goes to an added home, and leaves a proxy if the built-in home has its commit's outcome.
func (d *Dispatcher) keepInSight(effect uint64) {
	if first := d.row.Maps[0]; first.KeepsProxies && effect <= first.EndedAt {
		d.Outbox.AddProxy(effect)
		d.noteAwaited(effect, BuiltIn)
	}
}

// retryMemoryUs is far longer than a caller waits before it tries an id again.
const retryMemoryUs = 60_000_000

// RetryState returns what an id's last attempt has left to the next, or nil. With homes, the orderer may forget that
// attempt's outcome before its caller is back. Were the retry state to go with it, the id could lose every deadlock.
func (d *Dispatcher) RetryState(workflow string) *wire.RetryState {
	row := d.LastOutcome(workflow)
	if row == nil && len(d.feeds) > 0 {
		row = d.retryStates.Get(workflow)
	}
	return row.GetRetryState()
}

// builtInHasOutcomes is false once the outcomes and tombstones from before the first added home have expired.
func (d *Dispatcher) builtInHasOutcomes() bool { return d.row.Maps[0].Homes == 0 }

// Ended returns the reply for an attempt that the orderer or the built-in home knows to have ended, or nil.
func (d *Dispatcher) Ended(id *wire.Attempt) *wire.Reply {
	ended := outcome.Ended(d.recent, id)
	if d.builtInHasOutcomes() {
		ended = outcome.Merge(ended, d.outcomes.Ended(id))
	}
	return ended
}

// LastOutcome returns the row of the latest decision about an id that the orderer or the built-in home has, or nil.
func (d *Dispatcher) LastOutcome(workflow string) *wire.OutcomeRow {
	row := d.recent.Get(workflow)
	if row == nil && d.builtInHasOutcomes() {
		return d.outcomes.Get(workflow)
	}
	return row
}

// RequiredLookup returns the least that a gateway's lookup must cover, or nil if there are no homes to ask.
// It is valid until the next call.
func (d *Dispatcher) RequiredLookup(outcomeHorizon uint64) *wire.Lookup {
	if homes := d.inForce().Homes; homes > 0 {
		d.required.Position, d.required.Homes = outcomeHorizon, homes
		return &d.required
	}
	return nil
}

// CheckLookup returns the reply to a command whose attempt is neither open nor known to have ended, unless its lookup
// shows that it may open.
func (d *Dispatcher) CheckLookup(lookup *wire.Lookup, outcomeHorizon uint64) *wire.Reply {
	if err := d.Diverged(); err != nil {
		return &wire.Reply{Error: err}
	}
	homes := d.inForce().Homes
	if homes == 0 || lookup.Covers(&wire.Lookup{Position: outcomeHorizon, Homes: homes}) {
		return nil
	}
	return &wire.Reply{
		LookupExpired: true, Placement: d.Placement(), Lookup: d.RequiredLookup(outcomeHorizon),
		Error: api.Errorf(api.Error_UNAVAILABLE, "the workflow's home has not said lately whether it has ended"),
	}
}

// Sweep says which of the built-in home's stored outcomes may be deleted.
func (d *Dispatcher) Sweep() (prefix []byte, expired func(value []byte) bool) {
	return d.outcomes.Sweep(d.Outbox.OwedSpans().Overlap)
}

// List returns the built-in home's list of decisions.
func (d *Dispatcher) List() outcome.List { return d.outcomes.List() }

// Archive returns the built-in home's store, which keeps the old traces of every id, whichever home that has.
func (d *Dispatcher) Archive() *outcome.Store { return d.outcomes }
