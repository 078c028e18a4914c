package outbox

import "sluice/internal/transport/wire"

// An attempt's undos go out newest first. Between two that share a service or a resource that order
// is strict, and ordering keys keep it. Between any others it holds only while the newer one is getting
// on. Otherwise a hold whose undo is parked would keep a customer from being refunded.

// Prefer makes a new undo wait for an earlier one, unless or until that one stalls. Call it before Add.
func (o *Outbox) Prefer(e *wire.Effect, earlier uint64) {
	if earlier == 0 {
		return
	}
	if first := o.edit(earlier); first != nil && !first.Links.Stalled {
		first.Links.NextUndo = e.Id
		e.Links.Blockers++
	}
}

// stall marks a reversible call or an undo that is parked or has long been failing, and the undos that must follow it.
func (o *Outbox) stall(e *wire.Effect) {
	if hasFailedSinceLoss(e) {
		o.leaveUndoOrder(e)
	}
	if e.Links.Attempt == 0 || e.Links.Stalled {
		return
	}
	e.Links.Stalled = true
	o.forgetEndedOutOfTurn(e)
	for _, id := range e.Links.Followers {
		o.stall(o.edit(id))
	}
	o.releaseNextUndo(e)
}

func (o *Outbox) releaseNextUndo(e *wire.Effect) {
	if id := e.Links.NextUndo; id != 0 {
		e.Links.NextUndo = 0
		o.unblock(o.edit(id))
	}
}

func (o *Outbox) unblock(e *wire.Effect) {
	e.Links.Blockers--
	if e.Links.Blockers == 0 {
		o.ready(e)
	}
}
