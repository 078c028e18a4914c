package outbox

import (
	"cmp"
	"slices"

	"sluice/internal/transport/wire"
)

// A purchase whose hold has been made again can end before its spare holds are gone. Other workflows must wait for those too. Otherwise:
//
//	a hall has two places, and A's purchase is made with its second hold     the undo of the first is slow
//	B is let in, and is refused                                              B commits on "sold out", with one place sold
//
// So such a purchase lingers. It leaves the outbox and lets its followers go, but it still counts as owed, and the owner does not
// hear that it has finished, until its renewals have ended and every hold that they have not undone must have run out.
// Only a follower that awaits spares is kept until then.

func leaveSpare(e *wire.Effect, overByUs int64) {
	e.Links.SparesOverByUs = max(e.Links.SparesOverByUs, overByUs)
}

// noteSpareHold takes a renewal that has just ended. It has left a hold if it failed to undo one, or may have made one in vain.
func (o *Outbox) noteSpareHold(r *wire.Effect, result *wire.Result) {
	mayHaveHeld := result.Kind == wire.Result_IN_DOUBT || r.Links.Loose && r.Grants > 1 // a relay may drop a loose one unsent
	if result.Kind == wire.Result_DONE || !r.Undo && !mayHaveHeld {
		return
	}
	if e := o.purchaseOrLingering(r); e != nil {
		leaveSpare(e, cmp.Or(r.Links.HoldOverByUs, o.newHoldOverByUs(e)))
	}
}

func (o *Outbox) purchaseOrLingering(r *wire.Effect) *wire.Effect {
	if e := o.edit(purchaseID(r)); e != nil {
		return e
	}
	return o.lingering.Edit(r.Id).GetPurchase()
}

// addSpareUndo adds a loose undo, for which others wait until its hold must have run out, and no longer. They wait for a
// third of a lifetime even if that has run out already, since its service may keep it for longer than it has promised.
func (o *Outbox) addSpareUndo(undo, purchase *wire.Effect) {
	o.renewAt(undo, max(undo.Links.HoldOverByUs, o.owner.ClockUs()+2*purchase.Links.Hold.FreshForMs*1000/3))
	o.Add(undo, 0)
}

func (o *Outbox) mayHaveSpares(e *wire.Effect) bool {
	return e.Links.HoldOverByUs != 0 && (e.Links.SparesOverByUs > o.owner.ClockUs() || o.hasRenewal(e))
}

// linger takes an effect that has just left the outbox, and reports whether it lingers.
func (o *Outbox) linger(e *wire.Effect, result *wire.Result) bool {
	o.cancelRenewal(e)
	if o.awaitsRenewal(e) { // a late report has shown that it was made
		o.loosenRenewal(e)
	}
	if e.Links.OldHoldMaybeUsed && result.Kind == wire.Result_DONE && !e.Links.StandIn && !phaseOf(e).HasEnded() {
		leaveSpare(e, e.Links.HoldOverByUs) // the answer does not say which of the two holds was used
	}
	if !o.mayHaveSpares(e) {
		return false
	}
	o.service(e.Service).Owed++
	row := o.lingering.Insert(renewalID(e))
	row.Purchase, row.Result = wire.Copy(e), result.Kind
	row.Purchase.Payload, row.Purchase.References = nil, nil
	awaits := func(id uint64) bool { return o.get(id).GetLinks().GetAwaitsSpares() }
	row.Purchase.Links.Followers = slices.DeleteFunc(slices.Clone(e.Links.Followers), func(id uint64) bool { return !awaits(id) })
	e.Links.Followers = slices.DeleteFunc(e.Links.Followers, awaits)
	o.indexLingering(row.Purchase)
	return true
}

func (o *Outbox) indexLingering(e *wire.Effect) {
	if id := renewalID(e); !o.Has(id) {
		o.leaving.ReplaceOrInsert(dueEffect{e.Links.SparesOverByUs, id})
	}
}

// endLingering finishes the purchase that lingers under the id of its renewals, if there is one and its spare holds are gone.
func (o *Outbox) endLingering(renewal uint64) {
	row := o.lingering.Get(renewal)
	if row == nil {
		return
	}
	e, result := row.Purchase, &wire.Result{Kind: row.Result}
	if o.mayHaveSpares(e) {
		o.indexLingering(e)
		return
	}
	o.leaving.Delete(dueEffect{e.Links.SparesOverByUs, renewal})
	o.lingering.Delete(renewal)
	o.service(e.Service).Owed--
	o.owner.Finished(e, result)
	e.Links.Successor = 0 // which has had its result
	o.releaseFollowers(e, result, 0)
}

// EachLingeringHold visits the hold of each purchase that lingers.
func (o *Outbox) EachLingeringHold(visit func(*wire.PendingCall)) {
	for row := range o.lingering.All() {
		visit(row.Purchase.Links.Hold)
	}
}

func (o *Outbox) sweepLingering() {
	for range maxRenewalsAtOnce {
		first, found := o.leaving.Min()
		if !found || first.us > o.owner.ClockUs() {
			return
		}
		o.endLingering(first.effect)
	}
}

// doubtLingering follows a restore, which moves the log's clock on by more than has passed. So each wait starts again.
func (o *Outbox) doubtLingering() {
	var ids []uint64
	for row := range o.lingering.All() {
		ids = append(ids, renewalID(row.Purchase))
	}
	for _, id := range ids {
		e := o.lingering.Edit(id).Purchase
		o.leaving.Delete(dueEffect{e.Links.SparesOverByUs, id})
		leaveSpare(e, o.newHoldOverByUs(e))
		o.indexLingering(e)
	}
}

// A purchase has one renewal at a time, which cannot be parked, and for which other workflows wait. So if a renewal is an undo
// that needs an operator, or takes too long, the orderer takes it over as an effect of its own, for which nobody waits.

// copyHoldEnd is LimitUndo for the present hold of a purchase or a stand-in.
func (o *Outbox) copyHoldEnd(undo, e *wire.Effect) {
	o.LimitUndo(undo, o.owner.WallMs()+o.holdLeftUs(e)/1000, e.Links.HoldOverByUs)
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
	if !e.Links.HoldUnsent || e.Links.Hold.Result == nil || !e.Links.OldHoldMaybeUsed || !o.renews(e) {
		return
	}
	e.Links.HoldRound++ // the next round may be needed to undo what a renewal is making: see undoUnusedHold
	undo := &wire.Effect{Id: renewalID(e), Service: e.Links.Hold.Service, Links: &wire.Links{}}
	o.describeRenewal(undo, e, true)
	undo.RenewedHold = append([]byte{}, e.Links.HoldMaybeUsed...)
	o.handOver(undo, nil)
}

// newHoldOverByUs returns when a hold that exists now has run out at the latest.
func (o *Outbox) newHoldOverByUs(e *wire.Effect) int64 {
	return o.owner.ClockUs() + max(2*e.Links.Hold.FreshForMs, e.Links.RaisedLifetimeMs)*1000
}
