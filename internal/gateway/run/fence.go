package run

import (
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A repair in a chain has a pending value (txn/chain.go), which may never commit. The run that it starts is **fenced** (I55). Otherwise:
//
//	A puts 5, and B's repair is told 5     B charges for 5, or asks a model about it     the database refuses A
//
// The last run that was not fenced is its **original**. A fenced run may do three things, and nothing else:
//
//   - repeat the original's calls, in their order, as far as the facts that are here answer them;
//   - give a buffered or held call other arguments, if its resources and its ordering key stay the same, and it is no irreversible statement;
//   - seal, if that seal reads each pending value exactly, and needs nothing but a lane's verdict.
//
// If the lane accepts the seal, the values were committed ones. In any other case the run is forgotten, and the original is repaired
// again. So what the fenced run was kept from doing waits for a run that has committed values.

// fence is what an attempt keeps from a pending value until the end of the run that was given it.
type fence struct {
	run uint32 // the fenced one

	// The original, as it was sealed. All this is zero if the fence has come here in a receipt, so that the run may do nothing.
	calls  []*Call
	ending ending
	bases  map[string]*base // those in whose places the pending values are
}

var errFenced = api.Errorf(api.Error_INVALID, "this run has a value that is not committed yet, so it may only repeat the run before it")

func (t *Attempt) isFenced() bool { return t.fence != nil && t.fence.run == t.run }

// hasPending reports whether the present run is fenced, or the next one will be. The worker may be in that before it sends anything.
func (t *Attempt) hasPending() bool { return t.fence != nil && t.run <= t.fence.run }

func (t *Attempt) hasOriginal() bool { return t.fence != nil && t.fence.calls != nil }

// HasPending reports whether the worker may have a pending value.
func (t *Attempt) HasPending() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hasPending()
}

func (c *Call) chains() bool { return c.getsRecord() && c.Tool.Records.Chains }

// offerChains marks the reads of a complete seal for which its repair may have pending values.
func (t *Attempt) offerChains(e *ending) {
	if e.request.Fence == api.Fence_FENCE_UNSPECIFIED || t.leftFence || !slices.ContainsFunc(t.calls, (*Call).chains) || !t.needsOnlyALane(e.seal) {
		return
	}
	for _, a := range e.seal.Records {
		a.Chains = a.Decided && record.Exact(a.Ops) && t.firstUse(a.Base.Resource).Tool.Records.Chains
	}
}

// needsOnlyALane reports whether a seal goes straight to a lane, with no person, no deciding call and no other service before that.
// A chosen id must be looked up, and the log may refuse its input. A snapshot's reads may have to be made again (I52).
func (t *Attempt) needsOnlyALane(seal *wire.Seal) bool {
	return seal.Decider != nil && seal.Decider.Kind == wire.Decider_LANE && seal.Decider.CallMs == 0 && seal.Ask == nil && !seal.Snapshot &&
		len(t.balancesToConfirm(seal)) == 0 && !slices.ContainsFunc(t.calls, (*Call).hasFailed) && !slices.ContainsFunc(seal.Submissions, isChosen) &&
		!slices.ContainsFunc(t.calls, t.mayResetAColumn) && !t.followsASnapshot(len(t.calls))
}

func isChosen(s *wire.Submit) bool { return !s.Request.Derived }

// mayResetAColumn reports whether c is a put that only Vet could refuse, which no fenced run has. The lane would apply it:
//
//	A writes a row's note     B's put leaves the note out, which was fine while that was null     B follows A, and erases it
func (t *Attempt) mayResetAColumn(c *Call) bool {
	if !c.writesToDecider() || c.Op.GetKind() != wire.Op_PUT || !c.Tool.Records.Table.OmitsColumns(c.Op.Value) {
		return false
	}
	return len(t.stepToVet(c).Before) > 0
}

func (c *Call) hasFailed() bool { return !c.counts() || c.unfit }

// takePending goes before the bases of a reply are taken. It raises the fence if one is pending, and turns down any that was not asked for.
func (t *Attempt) takePending(e *ending) {
	for i, b := range e.reply.Bases {
		if !b.Pending {
			continue
		}
		if t.leftFence || !slices.ContainsFunc(e.seal.Records, func(a *wire.Access) bool { return a.Chains && a.Base.Resource == b.Resource }) {
			e.reply.Bases[i] = &wire.Base{Resource: b.Resource, State: wire.Base_ASK_SERVICE, Position: b.Position}
			continue
		}
		if !t.hasOriginal() {
			t.fence = &fence{run: t.run + 1, calls: cloneCalls(t.calls), ending: *e, bases: map[string]*base{}}
		}
		t.fence.bases[b.Resource] = t.bases[b.Resource]
		e.mustRepair, t.futileRepairs.disturbed = true, true
	}
}

// keepFenceIfPending ends a review, which may have loaded the rows anew. It reports whether the next run is fenced.
func (t *Attempt) keepFenceIfPending() bool {
	if !t.hasOriginal() {
		return false
	}
	for resource := range t.fence.bases {
		if b := t.bases[resource]; t.isFenced() || b != nil && b.Pending {
			return true
		}
	}
	t.fence = nil
	return false
}

func cloneCalls(calls []*Call) []*Call {
	clones := make([]*Call, len(calls))
	for i, c := range calls {
		clones[i] = new(*c)
	}
	return clones
}

// allows reports whether a call of the fenced run stands for the original's call in its place.
func (f *fence) allows(c *Call) bool {
	if c.invalid != nil || c.version != f.ending.version || c.index >= len(f.calls) {
		return false
	}
	original := f.calls[c.index]
	buffered := c.Tool.Tier == catalog.Bufferable || c.Tool.Tier == catalog.Irreversible
	buffered = buffered && !c.Tool.IsIrreversibleStatement() // whose parameters only Vet judges before the commit
	return c.asked == original.asked ||
		buffered && c.asked.tool == original.asked.tool && slices.Equal(c.Resources, original.Resources) && c.OrderingKey == original.OrderingKey
}

// repeatsUnloadedWrite reports whether the original was sealed with the very same call, and with no value of its row. It then needs
// none now, even if the table's description has just expired. A load would hold up the whole chain, and a fenced run may make none.
func (t *Attempt) repeatsUnloadedWrite(c *Call) bool {
	if !t.hasOriginal() || c.index >= len(t.fence.calls) || c.asked != t.fence.calls[c.index].asked || c.version != t.fence.ending.version {
		return false
	}
	return record.Blind(c.Op) && slices.ContainsFunc(t.fence.ending.seal.Records, func(a *wire.Access) bool {
		return a.Base.Resource == c.Resources[0] && t.isUnloaded(a.Base)
	})
}

// makeFenced is make for a fenced run, in which resolve fetches nothing.
func (t *Attempt) makeFenced(ctx context.Context, c *Call) (*api.Answer, error) {
	if !t.fence.allows(c) {
		c.Call, c.reversible, c.invalid = nil, nil, errFenced // so that no trace shows its resources
		return nil, errFenced
	}
	t.awaitEarlierCalls(c)
	return t.resolveAndVet(ctx, c, false)
}

// endsFencedRun goes by the worker's word too, since a receipt may have been left out.
func (t *Attempt) endsFencedRun(r *api.CommitRequest) bool {
	return r.Fence == api.Fence_FENCE_KEPT || r.Fence == api.Fence_FENCE_LEFT || t.fence != nil && r.Run == t.fence.run
}

// commitFenced is Commit for a fenced run.
func (t *Attempt) commitFenced(ctx context.Context, r *api.CommitRequest) error {
	if err := t.enterRun(r.Run, nil); err != nil {
		return err
	}
	if err := t.noCallInFlight(); err != nil {
		return err
	}
	if !t.isFenced() || !t.hasOriginal() {
		t.fence, t.calls, t.describedRuns = nil, nil, t.run+1
		t.repair = &api.Repair{PlaceholderPrefix: t.placeholderPrefix()} // with no answers, since the original was on another gateway
		return nil
	}
	e, kept := &t.ending, r.Fence == api.Fence_FENCE_KEPT && t.endRun(r) == nil
	defer func() { *e = ending{} }()
	t.sealed = true
	var err error
	if kept = kept && t.prepareFenced(ctx, r); kept {
		_, err = t.sendSeal(ctx, e)
	}
	if t.outcome.GetAttempt() == t.id.Attempt && (t.outcome.State == api.Outcome_COMMITTED || t.outcome.Declined) {
		t.fence = nil
		return nil
	}
	reply := e.reply
	t.forgetFencedRun()
	if !kept {
		reply, err = t.awaitCommittedValues(ctx, e.seal)
	}
	if err == nil {
		t.leftFence = !kept || reply.Stale.Verdict != nil
		reply.Stale.Verdict = nil // which is about the steps of the forgotten run
		e.phase, e.reply, e.mustRepair, t.futileRepairs.disturbed = refreshing, reply, true, true
		err = t.runPhases(ctx, e)
	}
	if t.outcome == nil && t.repair == nil {
		if err = t.giveUp(ctx, err); err != nil {
			return err
		}
	}
	if t.sealed = t.outcome != nil; !t.sealed {
		t.describedRuns = t.run + 1
	}
	return nil
}

// prepareFenced takes a fenced run through the phases that precede any seal, and reports whether it has kept to the fence.
// So it has if each phase simply passes. What would fetch a fact or undo a call returns errFenced instead.
func (t *Attempt) prepareFenced(ctx context.Context, r *api.CommitRequest) bool {
	f, e := t.fence, &t.ending
	if slices.ContainsFunc(t.calls, func(c *Call) bool { return !f.allows(c) }) || slices.ContainsFunc(t.submissions, isChosen) ||
		t.followsASnapshot(len(t.calls)) || t.startEnding(ctx, r) != nil {
		return false
	}
	for ; e.phase != confirmingBalances; e.phase = e.phase.next(passed) {
		if happened, err := t.runPhase(ctx, e); err != nil || happened != passed || e.version != f.ending.version {
			t.repair = nil
			return false
		}
	}
	for resource := range f.bases { // the run may have had the value from the repair's changes alone
		isRead := func(a *wire.Access) bool { return a.Chains && a.Base.Resource == resource }
		if !slices.ContainsFunc(e.seal.Records, isRead) {
			return false
		}
	}
	return true
}

// forgetFencedRun puts the original in its place.
func (t *Attempt) forgetFencedRun() {
	f := t.fence
	t.fence, t.calls, t.ending, t.submissions = nil, f.calls, f.ending, f.ending.seal.Submissions
	for resource, committed := range f.bases {
		if b := t.bases[resource]; b != nil && b.Pending {
			t.bases[resource] = committed
		}
	}
}

// awaitCommittedValues has the original wait for the intents before it, and come back with what they have left.
func (t *Attempt) awaitCommittedValues(ctx context.Context, original *wire.Seal) (*wire.Reply, error) {
	seal := wire.Copy(original)
	t.seals++
	seal.Number, seal.NeedsRepair = t.seals, true
	for _, a := range seal.Records {
		a.Chains = false
	}
	return t.submit(ctx, seal)
}
