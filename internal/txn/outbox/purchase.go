package outbox

import (
	"cmp"
	"math"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/outbox/hold"
)

// A purchase is a committed effect whose hold expires. Package hold decides what becomes of it. Here it is told the facts,
// and its actions are carried out. A request for a new hold is a rescue: an effect that nobody else hears of, whose id is
// its purchase's with one more bit. The purchase keeps its key throughout, so it is never made twice.

const (
	// PurchasesInARow is how many may pass a service's other effects before one of those has a turn.
	// Otherwise a rush of buyers could keep every refund waiting for as long as it lasted.
	PurchasesInARow = 7
	// maxAlarmsAtOnce bounds the work of one sweep.
	maxAlarmsAtOnce = 1024
	// lostHoldRounds is more rescues than a lost history can have made for one purchase.
	lostHoldRounds = 1 << 20
)

func isPurchase(e *wire.Effect) bool { return lifetimeMs(e) != 0 }

func isRescue(id uint64) bool { return id&wire.RescueBit != 0 }

func phaseOf(e *wire.Effect) hold.Phase { return hold.Phase(e.Links.HoldPhase) }

// goesFirst reports whether an effect waits in its service's line of purchases, and not in the queue behind that.
func goesFirst(e *wire.Effect) bool { return e.Links.Admitted || isRescue(e.Id) }

// isLeading reports whether an effect is a write that a purchase follows.
func isLeading(e *wire.Effect) bool { return e.Links.Admitted && e.HoldExpiresWallMs == 0 }

// joinLine orders the line by the ids of the purchases, and so by their commits.
func (o *Outbox) joinLine(e *wire.Effect) { o.line.put(e.Id, e.Service, int64(e.Id&^wire.RescueBit)) }

func (o *Outbox) firstInLine(service string) uint64 { return o.line.firstDue(service, math.MaxInt64) }

// startHold takes a new effect, and puts the end of its hold in the terms of this log's clock.
// The orderer has dated that end, and a home's time of day may be behind the orderer's.
func (o *Outbox) startHold(e *wire.Effect) {
	if !isPurchase(e) {
		return
	}
	o.countOnHold(e, min(e.HoldExpiresWallMs, o.owner.WallMs()+cmp.Or(e.Links.HoldEndsInMs, lifetimeMs(e))))
	e.Links.HoldOverByUs = o.owner.ClockUs() + cmp.Or(e.Links.HoldOverInUs, longestLifetimeUs(e))
}

func (o *Outbox) countOnHold(e *wire.Effect, untilWallMs int64) {
	e.HoldExpiresWallMs = untilWallMs
	e.Links.HoldEndsUs = o.owner.ClockUs() + min(untilWallMs-o.owner.WallMs(), lifetimeMs(e))*1000
}

func longestLifetimeUs(e *wire.Effect) int64 {
	return (max(lifetimeMs(e), e.Links.RaisedLifetimeMs) + e.Links.ClockErrorMs) * 1000
}

// tell takes a purchase through one transition. For the answer to a rescue, rescue and answer are not nil.
// A purchase that has just been made or given up is left for the caller to finish.
func (o *Outbox) tell(e *wire.Effect, fact hold.Fact, rescue *wire.Effect, answer *wire.Result) hold.Verb {
	l := e.Links
	before := hold.State{Phase: phaseOf(e), OverByUs: l.HoldOverByUs, PatientUntilUs: l.PatientUntilUs, Unanswered: l.OldHoldMaybeUsed}
	after, action := hold.Next(before, hold.Event{
		Fact: fact, NowUs: o.owner.ClockUs(), LifetimeUs: longestLifetimeUs(e), AskedUs: rescue.GetLinks().GetFirstClockUs(),
	})
	l.HoldPhase, l.HoldOverByUs, l.PatientUntilUs, l.OldHoldMaybeUsed = uint32(after.Phase), after.OverByUs, after.PatientUntilUs, after.Unanswered
	if action.Verb != hold.Nothing && !before.Phase.MayGo() {
		o.alarms.remove(e.Id)
		o.dropRescue(e)
	}
	switch action.Verb {
	case hold.Sleep:
		o.alarms.put(e.Id, "", action.UntilUs)
	case hold.Ask:
		o.addRescue(e)
	case hold.Send:
		o.enqueue(e, true)
	case hold.Park:
		o.Park(e, o.lostHold(after, answer))
	}
	return action.Verb
}

func (o *Outbox) lostHold(s hold.State, answer *wire.Result) *wire.Result {
	result := &wire.Result{Kind: wire.Result_REFUSED, HoldExpired: true, Reason: "its hold has expired, and could not be made again; " +
		"a retry asks for another, and only with --without-hold is it sent regardless. The last request for one: " + answer.Reason}
	if s.Unanswered {
		result.Kind, result.Reason = wire.Result_IN_DOUBT, "it was not answered, and "+result.Reason
	}
	return result
}

// believesExpiry takes a relay's report. If a rescue's hold is still young, the relay's clock
// or clock_error is at fault, and the next hold would fare no better.
func (o *Outbox) believesExpiry(e *wire.Effect, result *wire.Result) bool {
	return result.HoldExpired && isPurchase(e) && (e.RenewedHold == nil || o.holdLeftUs(e) < lifetimeMs(e)*1000*9/10)
}

func (o *Outbox) takeExpired(e *wire.Effect, result *wire.Result) {
	o.recall(e.Id)
	inherited := result.Kind != wire.Result_REFUSED && e.InheritedSend != 0
	if inherited && o.tell(e, hold.ExpiredInherited, nil, nil) == hold.Withhold {
		o.Park(e, &wire.Result{
			Kind: wire.Result_IN_DOUBT, RunningUntilWallMs: result.RunningUntilWallMs,
			Reason: "the cluster was restored, and the history that was lost may have made this purchase. " +
				"Its hold has expired, so it cannot be resent: resolve it. A retry asks for another hold",
		})
		return
	}
	if result.Kind != wire.Result_REFUSED {
		o.tell(e, hold.ExpiredUnanswered, nil, nil)
		return
	}
	if e.Grants == 1 {
		e.Grants = 0 // so that a later refusal is final
	}
	o.tell(e, hold.Expired, nil, nil)
}

func (o *Outbox) ringAlarms() {
	for range maxAlarmsAtOnce {
		id := o.alarms.firstDue("", o.owner.ClockUs())
		if id == 0 {
			return
		}
		if e := o.edit(id); o.tell(e, hold.Alarm, nil, nil) == hold.Finish {
			result := &wire.Result{Kind: wire.Result_DONE, Value: e.Links.Answer}
			if phaseOf(e) == hold.Abandoned {
				result.Kind = wire.Result_REFUSED
			}
			o.remove(e, result, 0)
		}
	}
}

func (o *Outbox) addRescue(e *wire.Effect) {
	call := e.Links.Hold
	r := o.New(e.Id|wire.RescueBit, call.Service)
	r.Workflow, r.Leadership, r.Detailed, r.Generation = e.Workflow, e.Leadership, e.Detailed, e.Links.HoldRound
	r.Payload, r.ConfigurationVersion = call.Payload, call.ConfigurationVersion
	e.Links.HoldRound++
	o.Add(r, 0)
}

func (o *Outbox) dropRescue(e *wire.Effect) {
	if r := o.edit(e.Id | wire.RescueBit); r != nil {
		o.recall(r.Id)
		o.resume(r)
		o.Withdraw(r.Id)
	}
}

// endRescue takes one that has just left the outbox.
func (o *Outbox) endRescue(r *wire.Effect, answer *wire.Result) {
	e, fact := o.edit(r.Id&^wire.RescueBit), hold.Unknown
	switch answer.Kind {
	case wire.Result_REFUSED:
		fact = hold.Refused
	case wire.Result_DONE:
		// If an operator has changed the lifetime, the hold is counted on for the shortest, and may stand for the longest.
		e.Links.RaisedLifetimeMs = max(e.Links.RaisedLifetimeMs, answer.HoldLifetimeMs, answer.LoweredLifetimeMs)
		e.Links.Hold.FreshForMs = min(e.Links.Hold.FreshForMs, cmp.Or(answer.HoldLifetimeMs/2, math.MaxInt64))
		fact, e.RenewedHold = hold.Granted, append([]byte{}, answer.Value...)
		o.countOnHold(e, o.expiryOfNew(e, r))
	}
	o.tell(e, fact, r, answer)
}

// staysOwed takes an effect that has its result, and reports whether it is a purchase that must stay for a hold's sake.
// Its followers then go on, apart from those that could miss the seat of that hold. Otherwise:
//
//	a workflow buys one of two places, and hands the rest to an agency     its first request was made, unanswered
//	its resend has a second hold, and gets the first's answer              the agency gets no place
func (o *Outbox) staysOwed(e *wire.Effect, result *wire.Result) bool {
	fact := hold.Made
	if result.Kind != wire.Result_DONE {
		fact = hold.GivenUp
	}
	if !isPurchase(e) || o.tell(e, fact, nil, nil) == hold.Finish {
		return false
	}
	if e.Links.Heard {
		e.Links.Answer = result.HeardValue()
	}
	var waiting, free []uint64
	for _, id := range e.Links.Followers {
		if o.get(id).Links.AwaitsSpares {
			waiting = append(waiting, id)
		} else {
			free = append(free, id)
		}
	}
	e.Parked, e.Links.Followers = nil, free
	o.releaseFollowers(e, result, 0)
	e.Links.Successor, e.Links.Followers = 0, waiting
	return true
}

// describeHold adds to what a relay is told of an effect.
func (o *Outbox) describeHold(told, e *wire.Effect) {
	switch {
	case isRescue(e.Id):
		// A hold is counted on from its rescue's first grant, so a relay that cannot send that must not sit on it.
		purchase := o.get(e.Id &^ wire.RescueBit)
		told.Purchase, told.HandBackWallMs = purchase.Payload, e.FirstWallMs+lifetimeMs(purchase)/4
	case phaseOf(e) != hold.Waived:
		told.HoldExpiresWallMs, told.RenewableLifetimeMs = e.HoldExpiresWallMs, lifetimeMs(e)
	}
	told.Leading = isLeading(e)
}

// lifetimeMs is 0 unless an effect is a purchase whose hold expires.
func lifetimeMs(e *wire.Effect) int64 {
	if e.HoldExpiresWallMs == 0 {
		return 0
	}
	return 2 * e.Links.Hold.GetFreshForMs()
}

// holdLeftUs goes by whichever clock leaves less. The log's stands still while there is no leader, and the time of day can be put back.
func (o *Outbox) holdLeftUs(e *wire.Effect) int64 {
	return min((e.HoldExpiresWallMs-o.owner.WallMs())*1000, e.Links.HoldEndsUs-o.owner.ClockUs())
}

func hasDatedHold(e *wire.Effect) bool {
	return lifetimeMs(e) != 0 || e.Undo && e.HoldExpiresWallMs != 0
}

func (o *Outbox) correctHoldExpiry(e *wire.Effect) {
	if hasDatedHold(e) {
		e.HoldExpiresWallMs = max(1, o.owner.WallMs()+o.holdLeftUs(e)/1000)
	}
}

// expiryOfNew counts from a rescue's first request, which may be the one that made the hold.
func (o *Outbox) expiryOfNew(e, r *wire.Effect) int64 {
	o.correctFirstSend(r)
	return r.FirstWallMs + lifetimeMs(e)
}

// skipHoldRounds follows a restore. Under a key that a lost history has used, a service would answer with a hold that has expired.
// That history may itself have begun with a restore of the same backup, so each restore skips by another number.
func (o *Outbox) skipHoldRounds(e *wire.Effect) {
	if lifetimeMs(e) != 0 {
		e.Links.HoldRound += lostHoldRounds + uint32(o.owner.WallMs()%(1<<31))
	}
}
