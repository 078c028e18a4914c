package outbox

import "sluice/internal/transport/wire"

// Whether an undo may be sent after its hold has run out depends on what it names, which only its tool can say:
//
//	the undo names the seat     the hold runs out, and the venue gives that seat to B     a late undo releases B's seat
//	the undo names the hold     the venue keeps it for longer than it has promised        without a late undo, a seat stays unsold
//
// So the outbox drops no undo. It tells the relay when the hold ends, and from then on the relay sends the undo, leaves the hold
// to run out, or has the undo parked, as the tool's late_undo says.
//
// A purchase has one renewal at a time, which cannot be parked, and for which other workflows wait. So if a renewal is an undo
// that needs an operator, or takes too long, the orderer takes it over as an effect of its own, for which nobody waits.

// LimitUndo tells an undo from when its hold may have run out, and by when it surely has.
func (o *Outbox) LimitUndo(undo *wire.Effect, expiresWallMs, overByUs int64) {
	undo.HoldExpiresWallMs, undo.Links.HoldOverByUs = max(1, expiresWallMs), overByUs
	undo.Links.HoldEndsUs = o.owner.ClockUs() + (expiresWallMs-o.owner.WallMs())*1000
}

// copyHoldEnd is LimitUndo for the present hold of a purchase or a stand-in.
func (o *Outbox) copyHoldEnd(undo, e *wire.Effect) {
	o.LimitUndo(undo, o.owner.WallMs()+o.holdLeftUs(e)/1000, e.Links.HoldOverByUs)
}

// passHoldEnd takes an effect that has finished. If an undo follows it, only now is it known how long the hold can last.
func (o *Outbox) passHoldEnd(e *wire.Effect, result *wire.Result, successor *wire.Effect) {
	switch {
	case successor.Links.HoldLifetimeUs == 0:
	case e.Links.StandIn:
		o.copyHoldEnd(successor, e)
	default:
		successor.Links.HoldOverByUs = o.owner.ClockUs() + max(successor.Links.HoldLifetimeUs, result.HoldLifetimeMs*1000)
	}
}

func (o *Outbox) overByWallMs(e *wire.Effect) int64 {
	if !e.Undo || e.Links.HoldOverByUs == 0 {
		return 0
	}
	return o.owner.WallMs() + (e.Links.HoldOverByUs-o.owner.ClockUs())/1000
}

// stopAwaitingUndo hands over a loose undo that has not been answered. It counts as late, since the purchase's next hold may get its seat.
func (o *Outbox) stopAwaitingUndo(r *wire.Effect) {
	r.HoldExpiresWallMs = 1
	o.handOver(r, nil)
	o.finishJob(r, &wire.Result{Kind: wire.Result_IN_DOUBT})
}

// handOver takes a renewal that is about to end without success, and the reason for which it needs an operator, if it does.
// An undo from before a restore is not kept, since the history that was lost may have made it.
func (o *Outbox) handOver(r *wire.Effect, parked *wire.Result) {
	if !r.Undo || r.Links.Inherited {
		return
	}
	o.correctFirstSend(r)
	o.correctHoldExpiry(r)
	undo := wire.Copy(r)
	undo.Parked, undo.Links = parked, &wire.Links{Purchase: purchaseID(r)}
	o.owner.TakeOver(undo)
}

// Continue fills in a new effect with an undo that has been handed over. It keeps the key and the record of what has
// been sent under that, so the hold is undone once.
func (o *Outbox) Continue(e, handed *wire.Effect) {
	old := wire.Copy(handed)
	e.KeyId, e.KeyGeneration, e.KeyLeadership = old.Id, old.Generation, old.Leadership
	e.Undo, e.Payload, e.ConfigurationVersion, e.Detailed = true, old.Payload, old.ConfigurationVersion, old.Detailed
	e.References, e.RenewedHold = old.References, old.RenewedHold
	e.Grants, e.FirstWallMs, e.Failing = old.Grants, old.FirstWallMs, old.Failing
	e.Sends, e.HarmlessSends, e.DeadlineWallNs = old.Sends, old.HarmlessSends, old.DeadlineWallNs
	o.LimitUndo(e, old.HoldExpiresWallMs, 0)
}

// undoUnsentHold takes an effect that a relay has reported as made. If no request has named its present hold, the report
// is from a relay that had an older one, and slept through its lease.
func (o *Outbox) undoUnsentHold(e *wire.Effect) {
	if !e.Links.HoldUnsent || e.Links.Hold.Result == nil || !e.Links.OldHoldMaybeUsed {
		return
	}
	e.Links.HoldRound++ // the next round may be needed to undo what a renewal is making: see undoUnusedHold
	undo := &wire.Effect{Id: renewalID(e), Service: e.Links.Hold.Service, Links: &wire.Links{}}
	o.describeRenewal(undo, e, true)
	undo.RenewedHold = append([]byte{}, e.Links.HoldMaybeUsed...)
	o.handOver(undo, nil)
}
