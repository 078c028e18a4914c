package outbox

import (
	"cmp"
	"slices"

	"sluice/internal/transport/wire"
)

// A call that has no answer may have taken effect, so the older undos of its attempt wait for it (I12). If the service
// fails that one key for ever, they would wait unseen. But if the call were parked, an outage would need an operator.
//
// So an overdue call that holds up an undo is listed among the parked effects, and is still resent under its key.
// An answer takes it off the list. Nothing else treats it as parked: no order lapses, and no workflow is refused.

var overdueReason = &wire.Result{Kind: wire.Result_IN_DOUBT, Reason: "it keeps failing, and older undos of its attempt wait for its answer. " +
	"It is still being resent under its key, so it needs nobody if its service recovers"}

// ListIfOverdue lists a call that is overdue and holds up an older undo. Call it when either may have become true.
func (o *Outbox) ListIfOverdue(call uint64) {
	e := o.get(call)
	if e == nil || !e.Links.Overdue || e.Links.Successor == 0 || o.overdue.has(call) {
		return
	}
	if undo := o.get(e.Links.Successor).GetLinks(); len(undo.GetFollowers()) > 0 || undo.GetNextUndo() != 0 {
		o.overdue.add(call)
	}
}

func (o *Outbox) unlistOverdue(e *wire.Effect) {
	if e.Links.Overdue && o.overdue.has(e.Id) {
		o.overdue.remove(e.Id)
	}
	e.Links.Overdue = false
}

// Overdue returns a call if it is listed and still being resent, and otherwise nil.
func (o *Outbox) Overdue(id uint64) *wire.Effect {
	if !o.overdue.has(id) {
		return nil
	}
	return o.get(id)
}

// StopResending parks a listed call, in a new round. That it had no effect must be found out after its last copy has left:
//
//	an operator finds no hold, and gives the call up     a resend makes the hold meanwhile, and nothing undoes it
func (o *Outbox) StopResending(id uint64, runningUntilMs int64) {
	e := o.edit(id)
	o.resume(e)
	o.Park(e, &wire.Result{
		Kind: wire.Result_IN_DOUBT, RunningUntilWallMs: runningUntilMs, Reason: "it kept failing, and an operator has stopped its resends",
	})
}

// CountListed counts the effects that are parked or overdue.
func (o *Outbox) CountListed() int { return o.parked.count() + o.overdue.count() }

// Listed returns the first of them that come after an id, as an operator sees them.
func (o *Outbox) Listed(after uint64, limit int) []*wire.Effect {
	effects := o.ListParked(after, limit)
	for _, id := range o.overdue.firstAfter(after, limit) {
		e := wire.Copy(o.get(id))
		e.Parked = overdueReason
		effects = append(effects, e)
	}
	slices.SortFunc(effects, func(a, b *wire.Effect) int { return cmp.Compare(a.Id, b.Id) })
	return effects[:min(limit, len(effects))]
}
