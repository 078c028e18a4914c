package gateway

import (
	"context"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/submissions"
)

// After a wait for a person, a refused call is made again. The run's later calls on its resources are undone first, since they
// could be the reason for another refusal. But they then get new ids, and a question may quote one:
//
//	an order is refused, so the workflow opens a smaller one, and asks "keep order 1?"     a person says yes
//	order 1 is undone, the large one is refused again, and it asks "keep order 2?"         and so on, for ever
//
// So once an answer has been wasted in that way, the attempt's refused calls are first repeated **in place**, with the later
// calls standing, as a buried read is. If the service gives the very same refusal, that is the call's answer and nothing is undone.
// After any other answer the repeat is undone with the later calls, and the call is made as usual.

// refusedCall is a call that was refused in the run before the wait.
type refusedCall struct {
	inPlace bool   // it is to be repeated in place, and
	digest  uint64 // stands as refused if its result has this digest
}

// inPlaceName is the name under which a call is repeated in place, and the other way round. Were that the call's own name,
// a gateway that took over could keep a success that rests on later calls.
func inPlaceName(name callName) callName {
	name[0] = ^name[0]
	return name
}

// takeRefusals takes the reply to the Begin of an attempt that may have been adopted.
func (t *Attempt) takeRefusals(reply *wire.Reply) {
	for i, name := range reply.RefusedBefore {
		if t.refusedBefore == nil {
			t.refusedBefore = map[callName]*refusedCall{}
		}
		before := &refusedCall{inPlace: i < len(reply.RefusalDigests)}
		if before.inPlace {
			before.digest = reply.RefusalDigests[i]
		}
		t.refusedBefore[callName(name)], t.refusedBefore[inPlaceName(callName(name))] = before, before
	}
}

// wasRefusedBefore reports whether the run before the wait made a call too, and was refused.
func (t *Attempt) wasRefusedBefore(c *Call) bool {
	return c.reversible != nil && t.refusedBefore[t.name(c)] != nil
}

// refusedInPlace returns a call's repeat in place, if that has got the refusal from before the wait.
func (t *Attempt) refusedInPlace(c *Call) *wire.PendingCall {
	before := t.refusedBefore[t.name(c)]
	if before == nil || !before.inPlace {
		return nil
	}
	if p := t.pendingCalls.byName[inPlaceName(t.name(c))]; p.GetResult() != nil && submissions.RefusalDigest(p.Result) == before.digest {
		return p
	}
	return nil
}

// makeRoom undoes what is in the way of a reversible call, and returns the name under which to log it.
func (t *Attempt) makeRoom(ctx context.Context, c *Call) (callName, error) {
	name := t.name(c)
	if before := t.refusedBefore[name]; before != nil && before.inPlace && t.pendingCall(c) == nil {
		earlier := t.wanted(c.index)
		later := func(p *wire.PendingCall) bool {
			return !earlier[p] && p.Result.GetKind() != wire.Result_REFUSED && overlap(p.Resources, c.touches())
		}
		if t.pendingCalls.byName[inPlaceName(name)].GetResult() == nil && slices.ContainsFunc(t.pendingCalls.list, later) {
			return inPlaceName(name), nil
		}
	}
	err := t.undoConflicting(ctx, c)
	return t.name(c), err
}
