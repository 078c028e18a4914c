package outbox

import (
	"cmp"

	"github.com/google/btree"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// This file and its neighbours are how level 3 keeps a hold alive. Once level 4 is in force no purchase starts a renewal. One that
// has a renewal keeps these rules until that has ended, and is then Held like any other: see renews.
//
// A committed purchase may wait for longer than its hold lasts: behind a mail, in a backlog, or for its own service.
// So the outbox makes the hold again for as long as the purchase is owed (I28). Otherwise:
//
//	a workflow charges, mails and buys, and commits     the mail service is down, and the hold expires
//	the mail goes out                                    the purchase is never sent
//
// Each request for that is a renewal: an effect that the purchase waits for, and that nobody else hears of.
//
//   - After two thirds of its lifetime the hold is made again, so that what it reserves is never free. The old hold is then
//     undone. The relay leaves it to expire instead if its undo names only the seat, and so might release the new hold too.
//   - A service may refuse that, because the old hold has the seat. The purchase then keeps the old hold. When that
//     expires it is undone, if its undo is safe by then (see spare.go), and at once made again.
//   - A hold that the purchase may have used is never undone. Its service may keep it for longer than the log counts on, so a
//     refusal proves nothing until then, and the new hold is asked for again. The same goes for a hold whose undo has failed.
//   - If that is refused too, the hold is tried once more at the purchase's turn. Only then is the purchase parked.
//
// The purchase keeps its key throughout, so it is never made twice.
//
// A renewal is loose if the purchase does not wait for it: the undo of an old hold, or a request for a hold that went unanswered
// while the old one was good. A hold that the purchase cannot use is undone, in the same way as an old one.

const (
	renewalBit = wire.RenewalBit
	// expiryMarginUs is how long before its end a hold counts as expired, which allows for the time between sweeps.
	expiryMarginUs = 250_000
	// maxRenewalsAtOnce bounds the work of one sweep.
	maxRenewalsAtOnce = 1024
	// maxLingerUs is how long after its end a hold may still be in the way of the next, by its service's clock and a slow first request.
	maxLingerUs = 120_000_000
)

func isRenewal(id uint64) bool { return id&renewalBit != 0 }

func renewalID(purchase *wire.Effect) uint64 {
	return cmp.Or(purchase.Links.Renewal, purchase.Id|renewalBit)
}

func purchaseID(renewal *wire.Effect) uint64 {
	return cmp.Or(renewal.Links.Purchase, renewal.Id&^renewalBit)
}

func (o *Outbox) renewsEveryHold() bool { return o.owner.Level() < 4 }

// renews reports whether a purchase is under these rules.
func (o *Outbox) renews(e *wire.Effect) bool {
	return o.renewsEveryHold() || e.Links.StandIn || o.hasRenewal(e)
}

func (o *Outbox) hasRenewal(e *wire.Effect) bool {
	return e.Links.HoldRound != 0 && o.Has(renewalID(e))
}

// OwesRenewals reports whether anything is left that needs these rules. From level 4 on, once nothing is, nothing ever is again.
func (o *Outbox) OwesRenewals() bool {
	switch {
	case o.renewalsAreOver || o.owner.Level() == 0:
		return false
	case o.renewsEveryHold() || o.holds.Len()+o.lingering.Len() > 0: // which covers the loose renewals
		return true
	}
	for job := range o.jobs.All() {
		if isRenewal(job.Effect) {
			return true
		}
	}
	for row := range o.postponed.All() {
		if isRenewal(row.Effect) {
			return true
		}
	}
	o.renewalsAreOver = true
	return false
}

// stopRenewing takes a sweep's share of the purchases that have left these rules off the list of those to renew.
func (o *Outbox) stopRenewing() {
	var first []uint64
	o.aging.Ascend(func(due dueEffect) bool {
		first = append(first, due.effect)
		return len(first) < maxRenewalsAtOnce
	})
	for _, id := range first {
		if e := o.get(id); !isRenewal(id) && !o.renews(e) && !o.mayHaveSpares(e) {
			o.cancelRenewal(e)
		}
	}
}

func (o *Outbox) awaitsRenewal(e *wire.Effect) bool {
	if lifetimeMs(e) == 0 || e.Links.HoldRound == 0 {
		return false
	}
	r := o.get(renewalID(e))
	return r != nil && !r.Links.Loose
}

// watchHold takes a purchase whose hold is new.
func (o *Outbox) watchHold(e *wire.Effect) {
	if lifetime := lifetimeMs(e); lifetime != 0 {
		left := min(e.HoldExpiresWallMs-o.owner.WallMs(), lifetime)
		e.Links.HoldEndsUs = o.owner.ClockUs() + left*1000
		e.Links.HoldOverByUs = o.newHoldOverByUs(e)
		o.renewAt(e, firstDueUs(e))
	}
}

// firstDueUs returns when two thirds of the lifetime of a purchase's hold are over.
func firstDueUs(e *wire.Effect) int64 { return e.Links.HoldEndsUs - lifetimeMs(e)*1000/3 }

func (o *Outbox) renewAt(e *wire.Effect, us int64) {
	o.cancelRenewal(e)
	*o.holds.Insert(e.Id) = wire.PostponedRow{Effect: e.Id, DueUs: us}
	o.aging.ReplaceOrInsert(dueEffect{us, e.Id})
}

func (o *Outbox) cancelRenewal(e *wire.Effect) {
	if e.Links.Hold == nil && !isRenewal(e.Id) {
		return
	}
	if row := o.holds.Get(e.Id); row != nil {
		o.aging.Delete(dueEffect{row.DueUs, e.Id})
		o.holds.Delete(e.Id)
	}
}

// renewHolds starts the renewals that are due. A purchase that is parked may have been made, and one that is
// withheld may be a copy's, so neither reserves anything more until it is let go.
func (o *Outbox) renewHolds() {
	if !o.renewsEveryHold() {
		o.stopRenewing()
	}
	now := o.owner.ClockUs()
	for range maxRenewalsAtOnce {
		first, found := o.aging.Min()
		if !found || first.us > now {
			return
		}
		switch e := o.edit(first.effect); {
		case isRenewal(e.Id): // see addSpareUndo
			o.stopAwaitingUndo(e)
		case lifetimeMs(e) == 0:
			o.cancelRenewal(e)
		case e.Parked != nil || o.withholds(e) || !o.renews(e):
			o.renewAt(e, now+lifetimeMs(e)*1000/6)
		case o.jobs.Get(e.Id) != nil || o.awaitsRenewal(e): // until a relay hands that back
			o.renewAt(e, now+expiryMarginUs)
		default:
			o.renew(e)
		}
	}
}

// renewals is what an outbox keeps for these rules.
type renewals struct {
	holds     *table.Table[uint64, wire.PostponedRow, *wire.PostponedRow] // when each purchase's hold is to be made again, and each spare hold's undo handed over
	lingering *table.Table[uint64, wire.LingeringRow, *wire.LingeringRow] // by the id of their renewals
	aging     *btree.BTreeG[dueEffect]                                    // the rows of holds
	leaving   *btree.BTreeG[dueEffect]                                    // the rows of lingering that have no renewal left

	renewalsAreOver bool
}

func (o *Outbox) loadRenewals(set *table.Set) {
	o.holds, o.lingering = table.Resident[uint64, wire.PostponedRow](set, 'H'), table.Resident[uint64, wire.LingeringRow](set, 'Y')
	o.aging, o.leaving = btree.NewG(16, dueEffect.before), btree.NewG(16, dueEffect.before)
	for row := range o.holds.All() {
		o.aging.ReplaceOrInsert(dueEffect{row.DueUs, row.Effect})
	}
	for row := range o.lingering.All() {
		o.indexLingering(row.Purchase)
	}
}

// describeForRenewal adds to what a relay is told of an effect.
func (o *Outbox) describeForRenewal(told, e *wire.Effect) {
	told.HandBackWallMs = cmp.Or(told.HandBackWallMs, o.handBackTime(e))
	if isRenewal(e.Id) && !e.Undo {
		told.Purchase = o.get(purchaseID(e)).GetPayload()
	}
}

// endRenewal takes one that has just left the outbox.
func (o *Outbox) endRenewal(r *wire.Effect, result *wire.Result) {
	o.cancelRenewal(r)
	o.noteSpareHold(r, result)
	o.finishRenewal(r, result)
	o.endLingering(r.Id)
}

// doubtRenewals follows a restore.
func (o *Outbox) doubtRenewals(e *wire.Effect) {
	e.Links.HoldUnsent, e.Links.HoldWasUnsent = false, false
	if o.renews(e) {
		e.Links.HoldInherited = lifetimeMs(e) != 0
		o.doubtHold(e)
	}
}

// doubtHold has a purchase's hold count as expired if a lost history may have made it again, and so undone it. If that history
// has not, the hold is in the way of the next until its real end.
func (o *Outbox) doubtHold(e *wire.Effect) {
	const clocksDifferUs = 1_000_000
	if lifetime := lifetimeMs(e); lifetime != 0 && o.holdLeftUs(e) <= lifetime*1000/3+clocksDifferUs {
		e.Links.HoldLastsUs = max(e.Links.HoldLastsUs, o.owner.ClockUs()+o.holdLeftUs(e))
		e.HoldExpiresWallMs = min(e.HoldExpiresWallMs, max(1, o.owner.WallMs()))
	}
}

// handBackTime returns from when a relay should not keep a job that it cannot deliver, or 0. A hold is not made again while a relay
// has its purchase, nor is the purchase sent while one has the renewal. And a relay may keep a job for as long as its service is down.
func (o *Outbox) handBackTime(e *wire.Effect) (wallMs int64) {
	switch {
	case isRenewal(e.Id) && !e.Links.Loose:
		if left := o.holdLeftUs(o.get(purchaseID(e))); left > expiryMarginUs {
			return o.owner.WallMs() + left/2000
		}
	case lifetimeMs(e) != 0:
		if row := o.holds.Get(e.Id); row != nil {
			return max(1, o.owner.WallMs()+(row.DueUs-o.owner.ClockUs())/1000)
		}
	}
	return 0
}

// renewIfDue takes an effect that has just been handed back, and might be given out again before the next sweep.
func (o *Outbox) renewIfDue(e *wire.Effect) {
	if row := o.holds.Get(e.Id); row != nil && row.DueUs <= o.owner.ClockUs()+expiryMarginUs && lifetimeMs(e) != 0 && o.renews(e) && !o.awaitsRenewal(e) {
		o.renew(e)
	}
}

// mayRenew reports whether a purchase whose relay has found its hold expired gets another. If a renewed hold
// is still young, the relay's clock or clock_error is at fault, and the next hold would fare no better.
func (o *Outbox) mayRenew(e *wire.Effect) bool {
	lifetime := lifetimeMs(e)
	return lifetime != 0 && o.renews(e) && !e.Links.HoldRefused && (e.RenewedHold == nil || o.holdLeftUs(e) < lifetime*1000*9/10)
}

// renewExpired takes such a purchase back from its relay.
func (o *Outbox) renewExpired(e *wire.Effect, result *wire.Result) {
	o.recall(e.Id)
	e.Links.HoldUnsent = result.HoldUnused && e.Links.HoldWasUnsent
	if result.Kind == wire.Result_REFUSED && e.Grants == 1 {
		e.Grants = 0 // none of its requests took effect
	}
	if !o.mayRenew(e) { // it has been waived
		e.HoldExpiresWallMs = 0
		o.enqueue(e, true)
		return
	}
	e.Links.HoldEndsUs = min(e.Links.HoldEndsUs, o.owner.ClockUs())
	o.renew(e)
}

// waiveHold takes an operator's retry of a purchase whose hold has expired. It gets one more try at a hold, and then goes all the same.
func waiveHold(e *wire.Effect) {
	e.Links.HoldRefused, e.Links.HoldWaived = false, true
}

// renew has a purchase wait while its hold is made again. An expired hold is undone first, since its service may keep it for
// longer than it has promised.
func (o *Outbox) renew(e *wire.Effect) {
	o.cancelRenewal(e)
	e.Links.Blockers++
	if loose := o.edit(renewalID(e)); loose != nil && !loose.Undo {
		loose.RenewedHold, loose.Links.Loose = nil, false
		return
	} else if loose != nil { // an undo that keeps failing must not cost the purchase its seat
		o.stopAwaitingUndo(loose)
	}
	o.addRenewal(e, o.holdLeftUs(e) <= expiryMarginUs && mayUndoHold(e))
}

func (o *Outbox) addRenewal(e *wire.Effect, undo bool) {
	r := o.newRenewal(e, undo)
	if undo {
		e.Links.Hold.Result, e.Links.HoldEndsUs = nil, min(e.Links.HoldEndsUs, o.owner.ClockUs())
	}
	o.Add(r, 0)
}

func (o *Outbox) newRenewal(e *wire.Effect, undo bool) *wire.Effect {
	r := o.New(renewalID(e), e.Links.Hold.Service)
	o.describeRenewal(r, e, undo)
	return r
}

func (o *Outbox) describeRenewal(r, e *wire.Effect, undo bool) {
	hold := e.Links.Hold
	r.Workflow, r.Leadership, r.Detailed, r.Generation = e.Workflow, e.Leadership, e.Detailed, e.Links.HoldRound
	r.Payload, r.ConfigurationVersion, r.Undo = hold.Payload, hold.ConfigurationVersion, undo
	e.Links.HoldRound++
	if e.Links.Renewal != 0 {
		r.Links.Purchase = e.Id
	}
	if undo {
		r.References = []*wire.Reference{{Result: hold.Result.Value}}
		o.copyHoldEnd(r, e)
	}
}

// takeHold gives a purchase the hold that a renewal has made, and undoes its old one. It does so even if the purchase may have
// been made with a still older hold, as in a lost history, since the relay sends this undo only if it names the one hold.
func (o *Outbox) takeHold(e, r *wire.Effect, result []byte) {
	e.RenewedHold = append([]byte{}, result...)
	e.Links.HoldLingers = false
	if mayUndoHold(e) || e.Links.HoldUnsent && e.Links.Hold.Result != nil {
		undo := o.newRenewal(e, true)
		undo.RenewedHold, undo.Links.Loose = e.RenewedHold, true
		o.addSpareUndo(undo, e)
	} else if e.Links.Hold.Result != nil {
		e.Links.OldHoldMaybeUsed, e.Links.HoldMaybeUsed = true, sparedHold(e)
		leaveSpare(e, e.Links.HoldOverByUs)
	}
	e.HoldExpiresWallMs = o.expiryOfNew(e, r)
	o.watchHold(e)
	e.Links.Hold.Result, e.Links.HoldUnsent = &wire.Result{Value: e.RenewedHold}, true
	e.Links.HoldInherited = false
}

// mayUndoHold is false once the purchase may have been made, which the undo of its hold could cancel.
// An inherited hold is left to expire even after an operator's retry, since a lost history may have undone it under another key.
func mayUndoHold(e *wire.Effect) bool {
	return e.Links.Hold.Result != nil && e.Grants == 0 && !e.Links.HoldInherited
}

// yieldToPurchase takes a renewal that has just been handed back. It stops holding up a purchase whose hold is still good.
func (o *Outbox) yieldToPurchase(r *wire.Effect) {
	if !isRenewal(r.Id) || r.Links.Loose {
		return
	}
	if e := o.edit(purchaseID(r)); e.Links.Blockers == 1 && o.holdLeftUs(e) > expiryMarginUs {
		o.loosenRenewal(e)
		if o.Has(renewalID(e)) {
			o.renewAtExpiry(e)
		} else { // it has ended, and the purchase may fail too
			o.renewAt(e, o.owner.ClockUs()+o.holdLeftUs(e)/2)
		}
		o.stopWaiting(e)
	}
}

// yieldIfPaused takes an effect that may have nothing left to wait for but a renewal which was handed back earlier. Otherwise:
//
//	a purchase waits for a mail, and its renewal is told to retry in an hour     the mail goes out
//	the purchase waits for the renewal, though its hold is good                  the hold expires
func (o *Outbox) yieldIfPaused(e *wire.Effect) {
	if e.Links.Blockers != 1 || e.Links.StandIn || e.Links.Inherited || !o.awaitsRenewal(e) {
		return
	}
	if row := o.postponed.Get(renewalID(e)); row != nil && row.DueUs > o.owner.ClockUs() {
		o.yieldToPurchase(o.get(row.Effect))
	}
}

// queueRenewal has a renewal take turns with its service's queue. At the tail of a backlog it would come too late.
// At the head, enough renewals could keep out for ever the very effects that their purchases must follow.
func (o *Outbox) queueRenewal(r *wire.Effect) {
	r.Failing = cmp.Or(r.Failing, &wire.Failing{})
	dueUs := o.owner.ClockUs()
	switch e := o.get(purchaseID(r)); {
	case r.Undo:
	case e.Links.Hold.Result == nil:
		dueUs = 0 // the old hold has been undone, and the seat is free
	case o.holdLeftUs(e) > expiryMarginUs: // it keeps its place ahead of younger holds, even if its purchase has had a try since
		dueUs = min(dueUs, firstDueUs(e))
	}
	o.postponed.put(r.Id, r.Service, dueUs)
}

// preferPurchase takes the effect whose turn has come, which may be nil, and returns the one that should have that turn.
// A purchase that has yet to be tried takes its own turn or its renewal's, if its hold is good and nothing else is in its way.
// Otherwise a backlog of purchases would need three requests for each, and outlast holds that it would have been in time for.
func (o *Outbox) preferPurchase(next *wire.Effect) *wire.Effect {
	e := next
	if next != nil && isRenewal(next.Id) {
		e = o.edit(purchaseID(next))
	}
	if e == nil || !o.awaitsRenewal(e) || e.Service != next.Service || e.Failing != nil {
		return next
	}
	free := e.Links.Blockers == 1 && !e.Links.Orphaned && !e.Links.Inherited && !e.Links.StandIn
	if r := o.get(renewalID(e)); !free || r.Undo || r.Grants > 0 || o.holdLeftUs(e) <= expiryMarginUs {
		return next
	}
	o.loosenRenewal(e)
	o.renewAt(e, o.owner.ClockUs())
	e.Links.Blockers--
	return e
}

// loosenRenewal lets the renewal that a purchase waits for go on by itself, if it may have made a hold, and otherwise ends it.
func (o *Outbox) loosenRenewal(e *wire.Effect) {
	r := o.edit(renewalID(e))
	r.RenewedHold, r.Links.Loose = sparedHold(e), true
	if r.Grants == 0 {
		o.finishJob(r, &wire.Result{Kind: wire.Result_REFUSED})
	}
}

func sparedHold(e *wire.Effect) []byte { return append([]byte{}, e.Links.Hold.Result.GetValue()...) }

func (o *Outbox) renewAtExpiry(e *wire.Effect) {
	o.renewAt(e, o.owner.ClockUs()+o.holdLeftUs(e)-expiryMarginUs)
}

func (o *Outbox) finishRenewal(r *wire.Effect, result *wire.Result) {
	e := o.edit(purchaseID(r))
	if now := result.HoldLifetimeMs; e != nil && now > 0 && now < lifetimeMs(e) { // an operator has lowered it since the workflow's own hold
		e.Links.Hold.FreshForMs = max(1, now/2)
	}
	// A raised one may not hold for this answer, so the hold is not counted on for longer. But it may be in the way for longer.
	longest := max(result.HoldLifetimeMs, result.LoweredLifetimeMs)
	if p := o.purchaseOrLingering(r); p != nil && longest > 2*p.Links.Hold.GetFreshForMs()+1 {
		p.Links.RaisedLifetimeMs = max(p.Links.RaisedLifetimeMs, longest)
	}
	if r.Links.Loose {
		o.finishLoose(e, r, result)
		return
	}
	if result.Kind == wire.Result_DONE {
		o.noteLatestEnd(e, r)
	}
	overdueUs := r.Links.FirstClockUs - max(e.Links.HoldEndsUs, e.Links.HoldLastsUs) // a service may repeat what it said to the first request
	switch {
	case r.Links.Inherited: // a restore has ended it, and says nothing of the hold
		o.resume(e)
		o.renewAt(e, o.owner.ClockUs())
	case e.Links.Noop && (r.Undo || result.Kind != wire.Result_DONE): // a stand-in that has been dismissed needs no hold
	case r.Undo:
		e.Links.HoldLingers = e.Links.HoldLingers || result.Kind != wire.Result_DONE
		o.addRenewal(e, false)
		return
	case result.Kind == wire.Result_DONE && e.Grants > 0 && o.expiryOfNew(e, r)-o.owner.WallMs() < lifetimeMs(e)/10:
		// It is too old to use, and may be young enough to be in the way of the next. Once the purchase had it, it could not be undone.
		r.RenewedHold = sparedHold(e)
		o.undoUnusedHold(e, r, result.Value)
		return
	case result.Kind == wire.Result_DONE:
		o.takeHold(e, r, result.Value)
	case o.holdLeftUs(e) > expiryMarginUs:
		o.renewAtExpiry(e)
	case mayUndoHold(e): // it expired meanwhile, and has not been undone
		o.addRenewal(e, true)
		return
	case result.Kind == wire.Result_REFUSED && (patienceUs(e) > 0 && overdueUs < patienceUs(e) || mayHaveMetOwnHold(e, r)):
		again := o.newRenewal(e, false)
		again.Detach()
		o.postpone(again, &wire.Postponement{PauseUs: max(expiryMarginUs, overdueUs/8, -overdueUs/8), Failing: &wire.Failing{}})
		return
	default:
		e.Links.HoldRefused = e.Links.Blockers == 1
	}
	o.stopWaiting(e)
}

// patienceUs returns for how long after the end of a purchase's hold a refusal of the next proves nothing, because
// that hold may still have the seat, or a neighbour's spare hold may. Neighbours are purchases whose holds share a resource:
//
//	a hall has two places, which A and B hold     A's second hold is refused, so its first is undone at its expiry
//	B asks for a second hold, and gets one        A's next hold is refused, until B's first is undone or has run out
func patienceUs(e *wire.Effect) int64 {
	lifetimeUs := lifetimeMs(e) * 1000
	switch {
	case e.Links.Hold.HasNeighbours && !e.Links.HoldWaived:
		return lifetimeUs + min(lifetimeUs, maxLingerUs)
	case e.Links.Hold.Result != nil || e.Links.HoldLingers:
		return min(lifetimeUs, maxLingerUs)
	}
	return 0
}

// mayHaveMetOwnHold reports whether a renewal was sent while a hold that has not been undone could still have the seat.
// A hold is counted on from its first request, but after an outage its service may have made it much later.
func mayHaveMetOwnHold(e, r *wire.Effect) bool {
	return (e.Links.Hold.Result != nil || e.Links.HoldLingers) && r.Links.FirstClockUs-e.Links.HoldOverByUs < min(lifetimeMs(e)*1000, maxLingerUs)
}

// noteLatestEnd takes a renewal that has just made a hold, or undone one.
func (o *Outbox) noteLatestEnd(e, r *wire.Effect) {
	if e.Links.HoldLastsUs = 0; !r.Undo {
		e.Links.HoldLastsUs = o.owner.ClockUs() + max(lifetimeMs(e), e.Links.RaisedLifetimeMs)*1000
	}
}

// stopWaiting puts a purchase ahead of its queue. In a backlog that is longer than a hold's lifetime, one that queued again
// would never have a good hold at its turn.
func (o *Outbox) stopWaiting(e *wire.Effect) {
	if e.Links.Blockers--; e.Links.Blockers == 0 && o.postponed.Get(e.Id) == nil {
		o.enqueue(e, true)
	}
}

// finishLoose undoes a hold that a loose renewal has made, if the purchase, which may be nil, is past using it.
func (o *Outbox) finishLoose(e, r *wire.Effect, result *wire.Result) {
	switch {
	case r.Undo || result.Kind != wire.Result_DONE:
	case e != nil && lifetimeMs(e) != 0 && e.Parked == nil && o.jobs.Get(e.Id) == nil:
		o.noteLatestEnd(e, r)
		o.takeHold(e, r, result.Value)
	default:
		o.undoUnusedHold(e, r, result.Value)
	}
}

// undoUnusedHold follows a renewal with the undo of the hold that it has made.
func (o *Outbox) undoUnusedHold(e, r *wire.Effect, result []byte) {
	undo := o.New(r.Id, r.Service)
	undo.Workflow, undo.Leadership, undo.Detailed, undo.Generation = r.Workflow, r.Leadership, r.Detailed, r.Generation+1
	undo.Payload, undo.ConfigurationVersion, undo.Undo, undo.RenewedHold = r.Payload, r.ConfigurationVersion, true, r.RenewedHold
	undo.References, undo.Links.Loose = []*wire.Reference{{Result: append([]byte{}, result...)}}, r.Links.Loose
	undo.Links.Purchase = r.Links.Purchase
	if e != nil {
		e.Links.HoldRound++
	}
	purchase := o.purchaseOrLingering(r)
	if purchase == nil {
		o.LimitUndo(undo, 1, 0)
	} else {
		o.LimitUndo(undo, o.expiryOfNew(purchase, r), o.newHoldOverByUs(purchase))
	}
	if r.Links.Loose && purchase != nil {
		o.addSpareUndo(undo, purchase)
	} else {
		o.Add(undo, 0)
	}
}
