package intents

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// A run that uses databases and makes a deciding call has two parties that may say no, and only the databases can take a yes back.
// So its intent is a **promise**, and passes through its lane twice (I44, models/promise.pml):
//
//	PROMISING   the lane judges the late steps, and reserves what those need
//	PREPARING   a relay makes the early steps in prepared transactions, if there are any (I53)
//	CALLING     the call is in the outbox. Only its answer, or an operator, ends this stage
//	APPLYING    after a yes, the prepared transactions commit, and the lane makes the late steps. This verdict gives the epoch.
//	            With late_first that takes two passes, and the late steps have the first
//	REMAKING    only for a relay of level 6, which has a prepared transaction made again if that is gone
//	RELEASING   after a no, a revocation or a failure to prepare, the lane only ends all that
//
// It keeps its locks throughout, and has more of them than other intents do (phases.go).

const (
	// passRetryUs is how long a second pass stays out of its lane after it has met another program's lock.
	passRetryUs = 20_000
	// passesUs is what a promise is allowed for its two passes, beside its call's time-out, before it is overdue.
	passesUs = 1_000_000
)

func isPromise(seal *wire.Seal) bool { return seal.GetDecider().GetCallMs() != 0 }

func reserves(seal *wire.Seal) bool {
	isReserved := func(a *wire.Access) bool { return a.Reservation != wire.Reservation_UNRESERVED }
	return seal.Decider.Prepares || len(seal.Decider.KeptRoutes) > 0 || slices.ContainsFunc(seal.Records, isReserved)
}

// DecidingCall returns the held call whose answer decides a seal, or nil.
func DecidingCall(seal *wire.Seal) *wire.Held {
	for _, held := range seal.Held {
		if held.Decided && !appliedInLane(seal, held) {
			return held
		}
	}
	return nil
}

// appliedInLane reports whether a held call is a statement among its lane's steps.
func appliedInLane(seal *wire.Seal, held *wire.Held) bool {
	if !held.Decided || laneOf(seal) == "" {
		return false
	}
	return !isPromise(seal) || seal.Decider.Prepares && slices.Contains(databasesOf(seal.Decider), held.Service)
}

// IsOpen reports whether a pass is the first of a promise that has not ended. It looks at every pending intent, so it is only for a replay.
func (in *Table) IsOpen(pass *wire.Pass) bool {
	if pass.GetKind() != wire.Pass_PROMISE {
		return false
	}
	for intent := range in.rows.All() {
		if intent.Promise.GetId() == pass.Promise {
			return true
		}
	}
	return false
}

// passOf returns nil for an ordinary intent.
func (in *Table) passOf(intent *wire.PendingIntent, seal *wire.Seal) *wire.Pass {
	p := intent.Promise
	if p == nil {
		return nil
	}
	pass := &wire.Pass{Kind: wire.Pass_RELEASE, Promise: p.Id, Guarded: p.Guarded, Prepares: seal.GetDecider().GetPrepares()}
	pass.LateFirst, pass.LateMade = seal.GetDecider().GetLateFirst(), p.LateMade
	switch p.Stage {
	case wire.Promise_PROMISING, wire.Promise_PREPARING:
		pass.Kind = wire.Pass_PROMISE
	case wire.Promise_APPLYING, wire.Promise_REMAKING:
		pass.Kind = wire.Pass_APPLY
	default:
		pass.Commits = pass.Prepares && in.checksDone() && p.Verdict != nil && p.Verdict.Kind == wire.Verdict_ACCEPTED
	}
	return pass
}

func (in *Table) startPromise(t *attempts.Attempt, intent *wire.PendingIntent) {
	intent.Promise = &wire.Promise{Id: in.log.Next(), OverdueUs: in.log.ClockUs + t.Seal().Decider.CallMs*1000 + passesUs, Guarded: true}
	in.lockPromise(t, intent.Promise)
	in.LeavePhase(t)
	in.noteProbe(t.Seal())
}

// Advance takes a verdict, or the result of a call, and reports whether that ends its intent. If so, it returns the verdict and
// the result with which the intent ends. Those of an ordinary intent are the ones that it was given.
func (in *Table) Advance(t *attempts.Attempt, v *wire.Verdict, result []byte) (_ *wire.Verdict, _ []byte, ends bool) {
	if in.rows.Get(t.Born).Promise == nil {
		return v, result, true
	}
	intent := in.rows.Edit(t.Born)
	p, stopped := intent.Promise, intent.Number != 0 && intent.Effect != 0
	if intent.SetAside {
		in.unindexAside(t)
	}
	intent.Number, intent.Effect, intent.Held, intent.SetAside = 0, 0, nil, false
	if p.Stage == wire.Promise_CALLING {
		p.Result = bytes.Clone(result)
		in.noteAnswer(t.Seal())
	}

	if p.Stage == wire.Promise_APPLYING && t.Seal().Decider.LateFirst && !p.LateMade && v.Kind == wire.Verdict_ACCEPTED {
		if p.LateMade = true; !in.rejoin(t) {
			in.awaitReturn(t)
		}
		return nil, nil, false
	}
	next, final := transition(p, v, intent.Revoked != nil, stopped, t.Seal().Decider.Prepares && in.checksDone())
	if next == wire.Promise_CALLING && p.Stage == wire.Promise_PROMISING && t.Seal().Decider.Prepares {
		next = wire.Promise_PREPARING
	}
	if final == nil && next != wire.Promise_CALLING && !reserves(t.Seal()) { // it has left nothing for a second pass to end
		final = cmp.Or(p.Verdict, v)
	}
	if final != nil {
		return final, p.Result, true
	}
	if p.Delay = ""; next == p.Stage && in.keepsDelays() {
		p.Delay = strings.Clone(v.Reason)
	}
	if next == p.Stage || p.Stage == wire.Promise_REMAKING {
		p.DueUs = in.log.ClockUs + passRetryUs
	}
	if next == wire.Promise_BROKEN {
		reason := in.whyBroken(t.Seal(), p, v)
		p.Stage = next
		in.outbox.Park(in.Effect(t), &wire.Result{Kind: wire.Result_REFUSED, Reason: reason})
		return nil, nil, false
	}
	p.Stage = next
	switch next {
	case wire.Promise_PREPARING, wire.Promise_REMAKING:
		e, decider := in.Effect(t), t.Seal().Decider
		e.Steps = decider.Steps
		e.Preparation = &wire.Preparation{Pass: in.passOf(intent, t.Seal()), Databases: slices.Clone(databasesOf(decider)), LostPromises: in.lostPromises()}
		in.owner.SendPreparation(t, e)
	case wire.Promise_CALLING:
		p.CalledUs = in.log.ClockUs
		in.noteCall(t.Seal())
		in.owner.SendDecidingCall(t)
	default:
		if !in.rejoin(t) {
			in.awaitReturn(t)
		}
	}
	return nil, nil, false
}

// transition returns a promise's next stage, or else the verdict with which it ends. Before a release it notes that verdict in p.
// stopped says that v is an operator's word on a pass in a stopped lane.
//
// No operator's "done" ends a promise that has early steps. Its release does, once none of its writes is still prepared. Otherwise:
//
//	an operator makes the writes that one database lacks, and says done     the prepared writes in another are rolled back
func transition(p *wire.Promise, v *wire.Verdict, revoked, stopped, prepares bool) (next wire.Promise_Stage, final *wire.Verdict) {
	release := func(then *wire.Verdict) (wire.Promise_Stage, *wire.Verdict) {
		p.Verdict = wire.Copy(then)
		return wire.Promise_RELEASING, nil
	}
	yes, again := v.Kind == wire.Verdict_ACCEPTED, v.Kind == wire.Verdict_BUSY || v.Retryable
	switch p.Stage {
	case wire.Promise_PROMISING:
		switch {
		case stopped && v.Kind == wire.Verdict_REFUSED:
			return release(v)
		case stopped, yes && revoked: // no call may rest on a promise that a database may lack
			return release(&wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "its promise was released"})
		case yes:
			return wire.Promise_CALLING, nil
		}
		return 0, v
	case wire.Promise_PREPARING:
		switch {
		case yes && v.Readiness == wire.Readiness_READY && !revoked:
			return wire.Promise_CALLING, nil
		case yes: // which may be an operator's word
			return release(&wire.Verdict{Kind: wire.Verdict_BUSY, Reason: "its promise was released"})
		}
		return release(v) // another relay may have prepared it, or this one in another database
	case wire.Promise_REMAKING:
		if yes || again {
			return wire.Promise_APPLYING, nil
		}
		return wire.Promise_BROKEN, nil
	case wire.Promise_CALLING:
		if yes {
			return wire.Promise_APPLYING, nil
		}
		return release(v)
	case wire.Promise_APPLYING:
		switch {
		case yes && stopped && prepares:
			return release(v)
		case yes:
			return 0, v
		case v.Readiness == wire.Readiness_GONE:
			return wire.Promise_REMAKING, nil
		case again:
			return wire.Promise_APPLYING, nil
		case stopped:
			return release(v)
		}
		return wire.Promise_BROKEN, nil
	case wire.Promise_RELEASING:
		switch {
		case yes && !(stopped && prepares && p.Verdict.Kind == wire.Verdict_ACCEPTED):
			return 0, p.Verdict
		case again, stopped, v.Kind == wire.Verdict_STALE:
			return wire.Promise_RELEASING, nil
		}
		return wire.Promise_BROKEN, nil
	}
	// An operator's word on a broken pass.
	switch wasApplying := p.Verdict == nil; {
	case wasApplying && again:
		return wire.Promise_APPLYING, nil
	case wasApplying:
		return release(v)
	case again, yes && prepares && p.Verdict.Kind == wire.Verdict_ACCEPTED:
		return wire.Promise_RELEASING, nil
	}
	return 0, p.Verdict
}

const earlyWritesMayStand = "those of its early writes that have committed stay, whatever you say, and you must end any that are still prepared before you say done"

const lateWritesStand = "; its late writes have been made, and stay whatever you say"

func (in *Table) whyBroken(seal *wire.Seal, p *wire.Promise, v *wire.Verdict) string {
	reason := cmp.Or(v.Reason, "the configuration of its records has changed")
	if p.Verdict != nil {
		return fmt.Sprintf("the rows that were reserved for it cannot be released: %s. Remove the cause, and retry", reason)
	}
	if p.LateMade {
		reason += lateWritesStand
	}
	reason += in.warningForBroken(seal.Decider, p)
	return fmt.Sprintf("service %s has accepted its call, but the promised writes cannot be made: %s. Remove the cause and retry, "+
		"or make the writes yourself and say done, or cancel the call yourself and give up", DecidingCall(seal).Service, reason)
}

// mayReturn reports whether a second pass needs no more than its lane's turn. It needs no room in the window, since it frees its rows.
func (in *Table) mayReturn(l *lane, t *attempts.Attempt) bool {
	for _, service := range databasesOf(t.Seal().Decider) {
		if own := in.lanes.Get(service); own != nil && own.Stopped || l.awaited(service) != nil {
			return false
		}
	}
	if late, _ := in.lateIntent(t.Seal().Decider); late != nil || in.wouldSpread(l, databasesOf(t.Seal().Decider)) {
		return false
	}
	return l.bytes < laneBytes && l.aside == 0 && in.rows.Get(t.Born).Promise.DueUs <= in.log.ClockUs
}

// rejoin puts a second pass in its lane if it can, and reports whether it did.
func (in *Table) rejoin(t *attempts.Attempt) bool {
	decider := t.Seal().Decider
	l := in.lane(decider.Service)
	if !in.mayReturn(l, t) {
		return false
	}
	if !in.hasTurn(l, databasesOf(decider)) {
		in.askForTurn(l, decider, l.TurnAsked == 0)
		return false
	}
	in.rows.Edit(t.Born).SinceUs = in.log.ClockUs
	in.joinLane(t, decider.Service)
	return true
}

func (in *Table) awaitReturn(t *attempts.Attempt) {
	service := t.Seal().Decider.Service
	i, _ := slices.BinarySearchFunc(in.returning[service], t, attempts.ByBirth)
	in.returning[in.lanes.Get(service).Service] = slices.Insert(in.returning[service], i, t)
}

// returnToLanes follows whatever may let a second pass into its lane.
func (in *Table) returnToLanes() {
	if len(in.returning) == 0 {
		return
	}
	for _, service := range slices.Sorted(maps.Keys(in.returning)) {
		in.returning[service] = slices.DeleteFunc(in.returning[service], in.rejoin)
		if len(in.returning[service]) == 0 {
			delete(in.returning, service)
		}
	}
}

// tendPromises marks those that have become overdue, and goes on with all that waits for time to pass.
func (in *Table) tendPromises() {
	var overdue []*attempts.Attempt
	for born, t := range in.promises {
		if us := in.rows.Get(born).Promise.OverdueUs; us != 0 && us <= in.log.ClockUs {
			in.rows.Edit(born).Promise.OverdueUs = 0
			addAll(&in.overdue, promiseUses(t.Age(), t.Seal()))
			overdue = append(overdue, t)
		}
	}
	if in.queuesForHeldUnits() {
		slices.SortFunc(overdue, attempts.ByBirth)
		for _, t := range overdue {
			in.claims.WakeWaitersFor(t) // see appendHeld
		}
	}
	in.tendPhases()
	in.returnToLanes()
	for _, l := range in.allLanes() {
		in.markOrphans(l)
	}
}

// markOrphans tells a lane's relay which reservations no open promise owns (I47). A restore leaves those, and so may
// an operator's word in a stopped lane. Either starts a new lane. A later promise may yet be replayed, so its reservation stays.
func (in *Table) markOrphans(l *lane) {
	if l.OrphansBefore == l.Incarnation {
		return
	}
	oldest := l.Incarnation
	for born := range in.promises {
		oldest = min(oldest, in.rows.Get(born).Promise.Id)
	}
	in.lanes.Edit(l.Service).OrphansBefore = oldest
}

// ExplainParked tells an operator what rests on a promise's call that has been parked, or on its apply in a stopped lane.
func (in *Table) ExplainParked(e *wire.Effect) {
	t := in.promises[e.Links.Intent]
	if t == nil {
		return
	}
	switch p := in.rows.Get(t.Born).Promise; p.Stage {
	case wire.Promise_CALLING:
		e.Parked.Reason += fmt.Sprintf("; its rows in %s stay reserved until you say done, which makes its writes, or give up, which releases them",
			strings.Join(databasesOf(t.Seal().Decider), " and "))
	case wire.Promise_APPLYING:
		e.Parked.Reason += fmt.Sprintf("; service %s has accepted its call, so cancel that yourself if you give up", DecidingCall(t.Seal()).Service)
		if p.LateMade {
			e.Parked.Reason += lateWritesStand
		} else if t.Seal().Decider.LateFirst {
			e.Parked.Reason += "; done speaks only of its late writes, since Sluice then commits the prepared ones"
			return
		}
		if t.Seal().Decider.Prepares {
			e.Parked.Reason += in.warningForParked()
		}
	}
}

// EndedPromises says which of a database's prepared transactions may be rolled back (I54). It does not say that
// of a promise that a restore has cut off, whose call may stand, nor of those whose applies await a replay. It also names those whose calls are out.
func (in *Table) EndedPromises(asked *wire.PromiseList, lostApplies []uint64) *wire.PromiseList {
	open, calling := map[uint64]bool{}, map[uint64]bool{}
	for _, id := range lostApplies {
		open[id] = true
	}
	lost := wire.Intents{OrphansBefore: in.log.Position, LostPromises: in.log.LostPromises}
	ended := &wire.PromiseList{}
	ended.EndedBefore, _ = lost.Orphans(asked.Database)
	for born := range in.promises {
		p := in.rows.Get(born).Promise
		isGivenUp := p.Verdict != nil && p.Verdict.Kind != wire.Verdict_ACCEPTED // though a barred lane cannot take its release
		open[p.Id], calling[p.Id], ended.EndedBefore = !isGivenUp, p.Stage == wire.Promise_CALLING, min(ended.EndedBefore, p.Id)
	}
	for _, id := range asked.Ids {
		if calling[id] {
			ended.Calling = append(ended.Calling, id)
		}
		isLost := func(lost *wire.LostPromises) bool { return lost.Has(asked.Database, id) }
		if !open[id] && id <= in.log.Position && !slices.ContainsFunc(in.log.LostPromises, isLost) {
			ended.Ids = append(ended.Ids, id)
		}
	}
	return ended
}

// Delay says why an attempt's second pass was last busy, or returns nil.
func (in *Table) Delay(t *attempts.Attempt) *string {
	if delay := in.rows.Get(t.Born).GetPromise().GetDelay(); delay != "" {
		return new(strings.ToValidUTF8(strings.Clone(delay), "?"))
	}
	return nil
}

// DescribePromises counts those whose calls have left, and names the oldest.
func (in *Table) DescribePromises(s *api.Status) {
	var first uint64
	for born, t := range in.promises {
		p := in.rows.Get(born).Promise
		if p.CalledUs == 0 {
			continue
		}
		s.OpenPromises++
		if ageMs := (in.log.ClockUs - p.CalledUs) / 1000; first == 0 || cmp.Or(cmp.Compare(ageMs, s.OldestPromiseMs), cmp.Compare(first, born)) > 0 {
			first, s.OldestPromise, s.OldestPromiseMs = born, t.Id.Workflow, ageMs
		}
	}
}
