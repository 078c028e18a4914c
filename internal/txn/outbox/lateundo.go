package outbox

import "sluice/internal/transport/wire"

// Whether an undo may be sent after its hold has run out depends on what it names, which only its tool can say:
//
//	the undo names the seat     the hold runs out, and the venue gives that seat to B     a late undo releases B's seat
//	the undo names the hold     the venue keeps it for longer than it has promised        without a late undo, a seat stays unsold
//
// So the outbox drops no undo. It tells the relay when the hold ends, and from then on the relay sends the undo, leaves the hold
// to run out, or has the undo parked, as the tool's late_undo says.

// LimitUndo tells an undo from when its hold may have run out, and by when it surely has.
func (o *Outbox) LimitUndo(undo *wire.Effect, expiresWallMs, overByUs int64) {
	undo.HoldExpiresWallMs, undo.Links.HoldOverByUs = max(1, expiresWallMs), overByUs
	undo.Links.HoldEndsUs = o.owner.ClockUs() + (expiresWallMs-o.owner.WallMs())*1000
}

// passHoldEnd takes an effect that has finished. If an undo follows it, only now is it known how long the hold can last.
func (o *Outbox) passHoldEnd(e *wire.Effect, result *wire.Result, successor *wire.Effect) {
	if successor.Links.HoldLifetimeUs != 0 {
		successor.Links.HoldOverByUs = o.owner.ClockUs() + max(successor.Links.HoldLifetimeUs, result.HoldLifetimeMs*1000)
	}
}

func (o *Outbox) overByWallMs(e *wire.Effect) int64 {
	if !e.Undo || e.Links.HoldOverByUs == 0 {
		return 0
	}
	return o.owner.WallMs() + (e.Links.HoldOverByUs-o.owner.ClockUs())/1000
}
