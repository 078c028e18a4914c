package gateway

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"unicode"

	"sluice/internal/transport/wire"
)

// After a wait for a person, a refused call is made again. The run's later calls on its resources are undone first, since they
// could be the reason for another refusal. But they then get new ids, and a question may quote one:
//
//	an order is refused, so the workflow opens a smaller one, and asks "keep order 1?"     a person says yes
//	order 1 is undone, the large one is refused again, and it asks "keep order 2?"         and so on, for ever
//
// So once an answer or a yes has been wasted in that way, such a **buried** refusal is treated as a buried read is. The call is repeated
// **in place**, with the later calls standing, before the wait and after it. If the service refuses it alike, the run is told
// what it was told before, and nothing is undone. It is never told the words of a repeat, which may show its own later calls.
// After any other answer the repeat is undone with the later calls, and the call is made as usual.
//
// A service may put a request id in each refusal. So a repeat that differs is followed at once by a second, and the words in
// which those two differ are left out of the comparison. Nobody could keep such a word true until the commit.

// buriedRefusal is a refusal from before the wait, on whose resources the run had made a later call.
type buriedRefusal struct {
	told     *wire.Result
	expected *wire.Result // from a repeat in place
	first    *wire.Result // of the repeat just before the pending one, or nil
}

// inPlaceName is the name under which a call is repeated in place, and the other way round. Were that the call's own name,
// a gateway that took over could keep a success that rests on later calls.
func inPlaceName(name callName) callName {
	name[0] = ^name[0]
	return name
}

// takeRefusals takes the reply to the Begin of an attempt that may have been adopted.
func (t *Attempt) takeRefusals(reply *wire.Reply) {
	if len(reply.RefusedBefore) == 0 {
		return
	}
	t.refusedBefore, t.repeatsInPlace = map[callName]bool{}, reply.RepeatsInPlace
	for _, name := range reply.RefusedBefore {
		t.refusedBefore[callName(name)], t.refusedBefore[inPlaceName(callName(name))] = true, true
	}
	if t.repeatsInPlace {
		t.takeBuriedRefusals(slices.DeleteFunc(slices.Clone(reply.BuriedReads), func(kept *wire.BuriedRead) bool {
			return kept.Refusal == nil || !t.refusedBefore[callName(kept.Name)] // it may have been yielded
		}))
	}
}

func (t *Attempt) takeBuriedRefusals(refusals []*wire.BuriedRead) {
	if t.buriedRefusals == nil {
		t.buriedRefusals = map[callName]*buriedRefusal{}
	}
	for _, kept := range refusals {
		t.buriedRefusals[callName(kept.Name)] = &buriedRefusal{told: kept.Result, expected: kept.Refusal}
	}
}

// wasRefusedBefore reports whether the run before the wait made a call too, and was refused.
func (t *Attempt) wasRefusedBefore(c *Call) bool {
	return c.reversible != nil && t.refusedBefore[t.name(c)]
}

// refusedInPlace returns a call's repeat in place, if that has been refused as it was before the wait.
func (t *Attempt) refusedInPlace(c *Call) *wire.PendingCall {
	before := t.buriedRefusals[t.name(c)]
	if before == nil {
		return nil
	}
	if p := t.pendingCalls.byName[inPlaceName(t.name(c))]; p.GetResult() != nil && before.confirmedBy(p.Result) {
		return p
	}
	return nil
}

func (b *buriedRefusal) confirmedBy(repeat *wire.Result) bool {
	if sameResult(b.expected, repeat) {
		return true
	}
	alike := func(r *wire.Result) bool { return r != nil && r.Kind == repeat.Kind && r.Status == repeat.Status }
	if !alike(b.expected) || !alike(b.first) {
		return false
	}
	expected, first, second := wordsOf(b.expected), wordsOf(b.first), wordsOf(repeat)
	if len(expected) != len(second) || len(first) != len(second) {
		return false
	}
	for i, word := range second {
		if word == first[i] && word != expected[i] {
			return false
		}
	}
	return !slices.Equal(first, second) // or only their punctuation differs from what was expected
}

// wordsOf splits a refusal so that an id or a time is one word, and each value of a JSON object or a query is another.
func wordsOf(r *wire.Result) []string {
	return strings.FieldsFunc(r.Reason+" "+string(r.Value), func(c rune) bool {
		return unicode.IsSpace(c) || strings.ContainsRune(`"\{}[]()<>,;&=|`, c)
	})
}

// toldResult returns the result of c's pending call, or the refusal for which that stands if it is a repeat in place.
func (t *Attempt) toldResult(c *Call, p *wire.PendingCall) *wire.Result {
	if name := t.name(c); p != nil && !bytes.Equal(p.Name, name[:]) {
		return t.buriedRefusals[name].told
	}
	return p.GetResult()
}

// makeRoom undoes what is in the way of a reversible call, and returns the name under which to log it.
func (t *Attempt) makeRoom(ctx context.Context, c *Call) (callName, error) {
	name := t.name(c)
	if before := t.buriedRefusals[name]; before != nil && t.pendingCall(c) == nil && t.hasCallOnTop(c) {
		switch repeat := t.pendingCalls.byName[inPlaceName(name)]; {
		case repeat.GetResult() == nil:
			before.first = nil
			return inPlaceName(name), nil
		case repeat.Result.Kind == wire.Result_REFUSED && before.first == nil:
			before.first = repeat.Result
			return inPlaceName(name), t.withdraw(ctx, nil, func(p *wire.PendingCall) bool { return p == repeat })
		}
		delete(t.buriedRefusals, name)
	}
	err := t.undoConflicting(ctx, c)
	return t.name(c), err
}

// hasCallOnTop reports whether making a reversible call anew would undo a later one.
func (t *Attempt) hasCallOnTop(c *Call) bool {
	earlier := t.wanted(c.index)
	return slices.ContainsFunc(t.pendingCalls.list, func(p *wire.PendingCall) bool {
		return !earlier[p] && p.Result.GetKind() != wire.Result_REFUSED && overlap(p.Resources, c.touches())
	})
}

// noteWastedYes takes a repair that follows a seal. onlyForRefusal says that the seal's calls stood,
// and that it was sent back for a refusal from before its yes.
func (t *Attempt) noteWastedYes(onlyForRefusal bool) {
	if onlyForRefusal && t.calls[t.repair.Changes[0].Index].reversible != nil {
		t.repeatsInPlace = true
	}
}

// keepRefusalsOverApproval prepares a seal that needs a yes. A submitted workflow leaves this gateway, so its log keeps them.
func (t *Attempt) keepRefusalsOverApproval(ctx context.Context, seal *wire.Seal) {
	switch {
	case seal.Ask == nil:
	case t.keepsBuriedReads():
		seal.BuriedReads = t.buryRefusals(ctx, seal.BuriedReads, min(maxBuriedBytes, (maxSealBytes-seal.SizeVT())/2))
	case t.repeatsInPlace:
		t.takeBuriedRefusals(t.buryRefusals(ctx, nil, maxBuriedBytes))
	}
}

// buryRefusals adds the run's buried refusals to what is kept over a wait, as far as all that fits in a number of bytes.
func (t *Attempt) buryRefusals(ctx context.Context, kept []*wire.BuriedRead, room int) []*wire.BuriedRead {
	for _, read := range kept {
		room -= read.SizeVT()
	}
	for _, c := range slices.Clone(t.calls[:t.placed()]) {
		if c.done != nil || c.reversible == nil || c.told.kind() != refusedTag {
			continue
		}
		told := t.result(c)
		if told.GetKind() != wire.Result_REFUSED || !t.hasCallOnTop(c) {
			continue
		}
		name := t.name(c)
		refusal := &wire.BuriedRead{Name: name[:], Result: told, Refusal: t.refusalInPlace(ctx, c)}
		if size := refusal.SizeVT(); refusal.Refusal.GetKind() == wire.Result_REFUSED && size <= room {
			kept, room = append(kept, refusal), room-size
		}
	}
	return kept
}

// refusalInPlace returns what a refused call gets with the later calls in place, as far as that is known. Until an answer
// has been wasted it is not worth a request, and the call's own result is taken for it.
func (t *Attempt) refusalInPlace(ctx context.Context, c *Call) *wire.Result {
	p, name := t.pendingCall(c), inPlaceName(t.name(c))
	if !t.repeatsInPlace || t.noCallInFlight() != nil || t.pendingCalls.byName[name] != nil {
		return p.Result
	}
	t.takeLatch(exclusive)
	defer t.latch.release()
	if t.logCallAs(ctx, c, name) != nil {
		return nil
	}
	// A pause does not wait for a repeat that has no answer. If this undo fails, the next run or the abort makes it.
	repeat := t.pendingCalls.byName[name]
	if t.sealed || repeat.GetResult() != nil {
		_ = t.withdraw(ctx, nil, func(p *wire.PendingCall) bool { return p == repeat })
	}
	return repeat.GetResult()
}
