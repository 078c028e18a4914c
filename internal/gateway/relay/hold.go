package relay

import (
	"cmp"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// If an outage outlasts a purchase's hold, the service might sell a seat that it has given to somebody else, or at another price.
// So no request for the purchase leaves from then on. The relay only reports that, and package txn/outbox/hold decides what follows.

// isRescue reports whether an effect is one that the outbox has made for the sake of a purchase's hold.
func isRescue(effect *wire.Effect) bool { return effect.Id&wire.RescueBit != 0 }

// holdExpired ends a delivery whose hold may have expired, and no request of which has taken effect.
type holdExpired struct{}

func (holdExpired) Error() string {
	return "its hold has expired, and could not be made again; a retry asks for another, and giving it up undoes the hold"
}

// sendUntil returns when an effect's hold may have expired by its service's clock, or zero if it never does, or that is no obstacle.
func (d *delivery) sendUntil(effect *wire.Effect) time.Time {
	if effect.HoldExpiresWallMs == 0 || effect.Undo && d.call.Tool.LateUndo == catalog.LateUndoSend {
		return time.Time{}
	}
	return time.UnixMilli(effect.HoldExpiresWallMs).Add(-d.service.ClockError)
}

func (d *delivery) holdExpiresBy(then time.Time) bool {
	return !d.holdEnds.IsZero() && !d.agingTime(then).Before(d.holdEnds)
}

// isTooLateToSend reports whether a request must not leave then, for its hold's sake. An undo needs its whole time-out. Otherwise:
//
//	the release of a seat leaves just before its hold ends     the hold ends, and the seat is given to B
//	the release takes effect, within its time-out              B's hold is gone
func (d *delivery) isTooLateToSend(then time.Time) bool {
	if d.call.Undo {
		then = then.Add(d.service.Timeout)
	}
	return d.holdExpiresBy(then)
}

// needsNewHold reports whether a purchase, no request of which may have taken effect, has too little time left to leave then.
// A request is cut short at its hold's end, so it needs its whole time-out before that. Otherwise:
//
//	a purchase leaves just before its hold ends, and is made     the relay hangs up before the answer
//	the next hold is refused, since the seat is sold             the purchase cannot be resent, and is parked in doubt
//
// At most a sixth of the lifetime is given up for this, so that a long time-out cannot make every hold useless.
// A lookup settles a request that was cut short, so a purchase that has one uses its hold to the end.
func (d *delivery) needsNewHold(then time.Time) bool {
	lifetime := time.Duration(d.job.Effects[0].RenewableLifetimeMs) * time.Millisecond
	return lifetime > 0 && d.call.Tool.Dedupe != catalog.DedupeLookup && d.holdExpiresBy(then.Add(min(d.service.Timeout, lifetime/6)))
}

// isWantedBack reports whether a job that cannot be delivered now must go back to the outbox, which has a hold to see to. Otherwise:
//
//	a thousand intents wait for the probes of a decider that is down     each stays here for minutes
//	no intent is withdrawn while a relay has it                          they commit on holds that have expired
func (e *retryLoop) isWantedBack() bool {
	if e.waiter != pooled {
		return false
	}
	from := e.job.Effects[0].HandBackWallMs
	return from != 0 && e.agingTime(e.now()).UnixMilli() >= from
}

// parkWithoutHold returns the result of an effect whose hold has expired.
func parkWithoutHold(mayHaveLanded bool) *wire.Result {
	result := ended(wire.Result_REFUSED, "%v", holdExpired{})
	if mayHaveLanded {
		result = ended(wire.Result_IN_DOUBT, "it was not answered, and %v", holdExpired{})
	}
	result.HoldExpired = true
	return result
}

// withholdLateUndo takes the result of an undo that is not sent, because its hold may have expired: see outbox/lateundo.go.
// Others wait for the undo of a pending call, so that ends only once the hold has surely run out.
func (d *delivery) withholdLateUndo(undo *wire.Effect, result *wire.Result) (*wire.Result, error) {
	if d.call.Tool.LateUndo != catalog.LateUndoSkip {
		result.Reason = "its hold may expire within the service's timeout, or may have expired, and a late undo could release what has been given to somebody else since. " +
			"Retry it only if the service still has this hold, and otherwise give it up. See the tool's late_undo"
		return result, nil
	}
	overBy := time.UnixMilli(undo.HoldOverByWallMs).Add(d.service.ClockError)
	if left := overBy.Sub(d.TimeOfDay(d.now())); left > 0 {
		return nil, postponed(left + time.Millisecond)
	}
	return leaveHold("it is too late for its undo"), nil
}

func leaveHold(because string) *wire.Result {
	result := ended(wire.Result_REFUSED, "the hold is left to expire, since %s", because)
	result.HoldLeft = true
	return result
}

// checkRescue takes the answer to a hold that has been made again. One that its purchase cannot use counts as no hold,
// and is left to expire. Otherwise a 202 with no id would have the purchase sent with no hold.
func (c *Relay) checkRescue(rescue *wire.Effect, hold *catalog.Tool, result *wire.Result) *wire.Result {
	tools := c.Catalog().Tools
	var purchase wire.Payload
	if purchase.UnmarshalVT(rescue.Purchase) == nil && tools[purchase.Tool] != nil && tools[purchase.Tool].Request != nil {
		call := catalog.Call{Tool: tools[purchase.Tool], Arguments: purchase.Arguments}
		if err := call.CheckHold(result.Value); err != nil {
			return ended(wire.Result_IN_DOUBT, "its hold was made again, but %v", err)
		}
	}
	result.HoldLifetimeMs, result.LoweredLifetimeMs = c.lifetimesMs(rescue, hold)
	return result
}

// lifetimesMs are told with every hold that has been made, since an operator may have raised its lifetime after the call was logged,
// and even lowered it again. The answer may repeat one that the service gave at any time in between.
func (c *Relay) lifetimesMs(effect *wire.Effect, hold *catalog.Tool) (present, lowered int64) {
	tools := c.Catalog()
	return cmp.Or(tools.Tools[hold.Name], hold).Lifetime.Milliseconds(), tools.LoweredLifetimeMs(hold.Name, effect.ConfigurationVersion)
}

// withholdSpareUndo returns the result of an undo that must not be sent, or nil. 0.2.0 made a hold again before it undid the old one, and may have left that undo.
func withholdSpareUndo(effect *wire.Effect, call *driver.Call) *wire.Result {
	if effect.Undo && effect.RenewedHold != nil && !call.Tool.UndoTellsApart(call.Result, effect.RenewedHold) {
		return leaveHold("its undo might release the new one too")
	}
	return nil
}
