package run

import (
	"maps"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/overlap"
)

// pendingCalls is the reversible calls that an attempt has made and not undone, in any of its runs.
type pendingCalls struct {
	list   []*wire.PendingCall // oldest first
	byName map[callName]*wire.PendingCall
	// doubted is the debits that were refused and are not in list, since the balance was loaded instead.
	// The log may not have their results yet, so a seal must say that its gateway has heard of them.
	doubted []uint64
	agings  int // how many seals have been sent back for calls that had aged
}

func (ps *pendingCalls) add(made ...*wire.PendingCall) {
	for _, p := range made {
		if ps.byName == nil {
			ps.byName = map[callName]*wire.PendingCall{}
		}
		ps.list, ps.byName[callName(p.Name)] = append(ps.list, p), p
	}
}

func (ps *pendingCalls) remove(chosen func(*wire.PendingCall) bool) {
	for _, p := range ps.list {
		if chosen(p) {
			delete(ps.byName, callName(p.Name))
		}
	}
	ps.list = slices.DeleteFunc(ps.list, chosen)
}

// pendingCall returns the pending call of a reversible call, or nil if the call has not been made.
func (t *Attempt) pendingCall(c *Call) *wire.PendingCall {
	return t.pendingCalls.byName[t.name(c)]
}

// wanted returns the pending calls of the run's first calls. An entry that
// took effect is not wanted if the workflow has since been told that it is refused.
func (t *Attempt) wanted(calls int) map[*wire.PendingCall]bool {
	wanted := map[*wire.PendingCall]bool{}
	for _, c := range t.calls[:calls] {
		if c.reversible == nil || c.told.kind() == failedTag {
			continue
		}
		if p := t.pendingCall(c); p != nil && (!p.Account || c.stands() || p.Result.GetKind() == wire.Result_REFUSED) {
			wanted[p] = true
		}
	}
	return wanted
}

// undoConflicting compensates the pending calls, left from an earlier run, that c would see or replace.
//
// A call that the last run made too replaces nothing. If it did, two calls of one
// tool could take turns at undoing each other, one repair after another.
func (t *Attempt) undoConflicting(c *Call) error {
	if len(t.pendingCalls.list) == 0 {
		return nil
	}
	repeated := slices.ContainsFunc(t.previous, func(old *Call) bool { return old != nil && old.digest == c.digest }) || t.wasRefusedBefore(c)
	replaces := func(p *wire.PendingCall) bool {
		return c.reversible != nil && !repeated && p.Tool == c.reversible.Tool.Name
	}
	upToC, inRun := t.wanted(c.index+1), t.wanted(t.placed())
	conflicts := func(p *wire.PendingCall) bool {
		return !inRun[p] && replaces(p) || !upToC[p] && overlap.Any(p.Resources, c.touches())
	}
	switch {
	case !slices.ContainsFunc(t.pendingCalls.list, conflicts):
		return nil
	case !t.alone():
		return errNeedsExclusiveLatch
	case slices.ContainsFunc(t.pendingCalls.list, func(p *wire.PendingCall) bool { return inRun[p] && conflicts(p) }):
		return t.withdraw(upToC, conflicts) // the run's later calls may rest on that one
	}
	// Later calls that were made side by side with c may have their answers already. To undo
	// those would cost another run, in which a c with a fresh request id would undo them again.
	return t.withdraw(inRun, conflicts)
}

// placed counts the run's calls before the first one that has not arrived.
func (t *Attempt) placed() int {
	if missing := slices.Index(t.calls, nil); missing >= 0 {
		return missing
	}
	return len(t.calls)
}

// withdraw compensates the chosen pending calls, and all that were made after them, the newest first.
//
// A later call may rest on an earlier one though they share no resource: a line is added under the
// id that opening the order returned, and the service refuses to cancel an order that has lines.
// Only the pending calls in remade stay, if they share no resource with one that goes. The present run has
// asked for those again without the chosen ones, so they do not rest on them.
//
// Nor does a call at another service rest on a held call's hold that expires: the workflow never sees its result, and it may lapse anyway. Otherwise:
//
//	an order authorizes a card, and waits for a venue's rate to hold its seats     the authorization is old by then
//	the seats are given back with it, and are held again                           the order takes twice its share of that rate
func (t *Attempt) withdraw(remade map[*wire.PendingCall]bool, chosen func(*wire.PendingCall) bool) error {
	if t.isFenced() {
		return errFenced
	}
	var effects []uint64
	var touched []string
	var gone undoneCalls
	for _, p := range t.pendingCalls.list {
		mayRestOnThem := overlap.Any(p.Resources, touched) || !remade[p] && gone.mayBear(t, p)
		if !chosen(p) && !mayRestOnThem {
			continue
		}
		effects = append(effects, p.Effect)
		if p.Result.GetKind() != wire.Result_REFUSED {
			touched = append(touched, p.Resources...)
			gone.add(t, p)
			t.noteUndo(p)
		}
	}
	if len(effects) == 0 {
		return nil
	}
	t.pendingCalls.remove(func(p *wire.PendingCall) bool { return slices.Contains(effects, p.Effect) })
	// The undo makes these stale. Were that left to the next seal, repeating one would undo
	// what the run has logged again by then, which makes another stale, and so on for ever.
	maps.DeleteFunc(t.opaqueReads, func(_ callName, l *opaqueRead) bool { return overlap.Any(l.Resources, touched) })
	// These calls are forgotten here, so the log must hear of that before any later call, even if the worker has left.
	_, err := t.log(t.runner.life, &wire.Command{Body: &wire.Command_Undo{Undo: &wire.Undo{Effects: effects}}})
	return err
}

// undoneCalls is what later calls could rest on, among those that took effect and are withdrawn.
type undoneCalls struct {
	holdsAt   []string // the services of the held calls' holds that expire
	hasOthers bool
}

// add lets the later calls stay only at every other aging, so that an attempt's holds can get back in step. Otherwise:
//
//	each run takes a third of a lifetime, and only the card's hold is old     the seat's hold stays, and is old after the repair
//	the card's hold stays, and is old after the next                          and so on, until the attempt aborts
func (u *undoneCalls) add(t *Attempt, p *wire.PendingCall) {
	if u.hasOthers || t.pendingCalls.agings%2 == 1 {
		u.hasOthers = true
		return
	}
	if c := t.callOf(p); c != nil && c.Tool.Hold != nil && c.Tool.Hold.Lifetime > 0 && !c.Tool.Draws() {
		u.holdsAt = append(u.holdsAt, c.Tool.Hold.Service.Name)
	} else {
		u.hasOthers = true
	}
}

func (u *undoneCalls) mayBear(t *Attempt, later *wire.PendingCall) bool {
	if u.hasOthers || len(u.holdsAt) == 0 {
		return u.hasOthers
	}
	c := t.callOf(later)
	return c == nil || slices.Contains(u.holdsAt, c.reversible.Tool.Service.Name)
}

// callOf returns the call of the present run that is known to have made a pending call, or nil.
func (t *Attempt) callOf(p *wire.PendingCall) *Call {
	for _, c := range t.calls {
		if c != nil && c.reversible != nil && c.named && c.name == callName(p.Name) {
			return c
		}
	}
	return nil
}

// listDropped tells the log of all the other pending calls that this gateway knows, so that it can notice one that is missing.
func (t *Attempt) listDropped(seal *wire.Seal) {
	seal.ListsDropped = true
	seal.Dropped = append(seal.Dropped, t.pendingCalls.doubted...)
	for _, p := range t.pendingCalls.list {
		if !slices.Contains(seal.PendingCalls, p.Effect) && !slices.Contains(seal.Refusals, p.Effect) {
			seal.Dropped = append(seal.Dropped, p.Effect)
		}
	}
}

// mayHaveSeen takes a call that has just been logged, and the origin that the log has for it. It reports whether another
// Begin of the attempt made that call first, unknown to this one, so that earlier answers may have shown its effect (I7):
//
//	gateway 1 is slow to log a hold, and the caller begins again on gateway 2     the hold is logged, and takes the seat
//	the new run reads that the seat is taken, and then asks for the same hold     the log answers, and the seal lists the hold
func (t *Attempt) mayHaveSeen(made *wire.PendingCall, origin uint64) bool {
	if origin == 0 || origin == t.origin || t.pendingCalls.byName[callName(made.Name)] != nil || made.Result.GetKind() == wire.Result_REFUSED {
		return false
	}
	for _, read := range t.opaqueReads {
		if overlap.Any(read.Resources, made.Resources) {
			return true
		}
	}
	return slices.ContainsFunc(t.pendingCalls.list, func(p *wire.PendingCall) bool { return overlap.Any(p.Resources, made.Resources) })
}

// inTheWay picks the pending calls, left from an earlier run, that must be undone before a seal is sent.
// The commit undoes the others.
//
// The commit would send a held effect and the undo of a pending call on its resource side by side.
// And while a person is asked for approval, nothing may stand that the preview does not show.
func inTheWay(seal *wire.Seal) func(*wire.PendingCall) bool {
	return func(p *wire.PendingCall) bool {
		if slices.Contains(seal.PendingCalls, p.Effect) || slices.Contains(seal.Refusals, p.Effect) {
			return false
		}
		return seal.Ask != nil ||
			slices.ContainsFunc(seal.Held, func(held *wire.Held) bool { return overlap.Any(held.Resources, p.Resources) })
	}
}
