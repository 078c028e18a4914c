package relay

import (
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// These take the jobs with which an outbox of level 3 renews a hold: see outbox/level3_renewals.go.

func isRenewal(effect *wire.Effect) bool { return effect.Id&wire.RenewalBit != 0 }

// withholdRenewal returns the result of a renewal that must not be sent, or nil.
func withholdRenewal(effect *wire.Effect, call *driver.Call) *wire.Result {
	if effect.Undo && effect.RenewedHold != nil && !call.Tool.UndoTellsApart(call.Result, effect.RenewedHold) {
		return leaveHold("its undo might release the new one too")
	}
	if effect.RenewedHold != nil && !call.Tool.Held() && !call.Tool.UndoNamesResult() {
		return ended(wire.Result_REFUSED, "the purchase has gone on without this hold, which could not be undone apart from its own")
	}
	return nil
}

// noteUseOfHold takes the answer to any request.
func (d *delivery) noteUseOfHold(answer driver.Answer) {
	harmless := answer.NotSent || answer.Kind == driver.Retry && d.call.Tool.Dedupe != catalog.DedupeLookup // see withLookup
	d.holdUsed = d.holdUsed || !harmless
}

// retriesWithItsHold reports whether a purchase that is wanted back first gets a retry, after a pause. It always gets the one
// that goes at once, and others while they leave time to make its hold again. Otherwise:
//
//	a purchase is made, and its one answer is lost     it is handed back, and gets a new hold
//	it is resent under its key, with another body      the service refuses that, and it is parked in doubt
func (e *retryLoop) retriesWithItsHold(pause time.Duration) bool {
	ends := e.job.Effects[0].HoldExpiresWallMs
	return ends != 0 && (pause == 0 || e.agingTime(e.deadline().Add(pause+e.service.ClockError)).UnixMilli() < ends)
}
