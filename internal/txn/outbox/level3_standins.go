package outbox

import "sluice/internal/transport/wire"

// A purchase enters the outbox at its commit, but an intent may await its verdict for longer than a hold lasts, and cannot be
// withdrawn once its decider may have applied it. So a stand-in takes the purchase's place, and has the hold made again (I28). Otherwise:
//
//	a workflow holds a seat, and its deciding payment is not answered     the hold expires, and another program takes the seat
//	the payment is answered, and the workflow commits                     the purchase is parked
//
// A stand-in is never sent. It has the hold until the purchase succeeds it, or until it is dismissed for the hold to be undone.

// StandIn is Add for a stand-in, which is filled in as its purchase would be.
func (o *Outbox) StandIn(e *wire.Effect) {
	e.Links.StandIn, e.Links.Blockers = true, 1
	o.Add(e, 0)
}

// IsRenewing reports whether a stand-in, if there is one with that id, has a renewal or a spare hold. Its purchase must then be in this outbox.
func (o *Outbox) IsRenewing(standIn uint64) bool {
	return standIn != 0 && o.mayHaveSpares(o.get(standIn))
}

// Succeed ends a stand-in, and gives its hold to a purchase that is about to be added, in any home.
// A purchase in this outbox also takes over a renewal that is under way, which must keep its id and so its key.
func (o *Outbox) Succeed(standIn uint64, e *wire.Effect) {
	old := o.Withdraw(standIn)
	o.cancelRenewal(old)
	o.correctHoldExpiry(old)
	e.HoldExpiresWallMs, e.RenewedHold = old.HoldExpiresWallMs, old.RenewedHold
	e.Links.Hold, e.Links.HoldRound = old.Links.Hold, old.Links.HoldRound
	e.Links.HoldLingers, e.Links.HoldUnsent = old.Links.HoldLingers, old.Links.HoldUnsent
	e.Links.RaisedLifetimeMs = old.Links.RaisedLifetimeMs
	if e.Links.Home != 0 {
		return
	}
	e.Links.HoldLastsUs, e.Links.SparesOverByUs = old.Links.HoldLastsUs, old.Links.SparesOverByUs
	if r := o.edit(renewalID(old)); r != nil {
		e.Links.Renewal, r.Links.Purchase = r.Id, e.Id
		e.Links.Blockers += old.Links.Blockers - 1
	}
}

// Dismiss has a stand-in finish as soon as no renewal is under way. Its result is the hold that it then has, as if it were
// the call that made the hold, so the undo of that call can follow it.
func (o *Outbox) Dismiss(standIn uint64) {
	e := o.edit(standIn)
	e.Links.Noop = true
	if r := o.get(renewalID(e)); o.awaitsRenewal(e) && !r.Undo && r.Grants == 0 {
		o.loosenRenewal(e)
		e.Links.Blockers--
	}
	o.unblock(e)
}

// resultOfNoop is the result of an effect that ends without being sent.
func resultOfNoop(e *wire.Effect) *wire.Result {
	switch {
	case !e.Links.StandIn:
		return &wire.Result{Kind: wire.Result_DONE}
	case e.Links.Hold.Result == nil:
		return &wire.Result{Kind: wire.Result_REFUSED}
	}
	return &wire.Result{Kind: wire.Result_DONE, Value: e.Links.Hold.Result.Value}
}
