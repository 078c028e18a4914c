package run

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/placeholder"
	"sluice/internal/gateway/valid"
	"sluice/internal/transport/wire"
)

const (
	maxSealBytes = 4 << 20
	// maxRepairBytes ends a repair's answers, and also its changes, so that both fit in one message.
	maxRepairBytes = 4 << 20
)

// Commit seals a run, and returns the attempt's outcome or a repair.
func (t *Attempt) Commit(ctx context.Context, r *api.CommitRequest) (*api.CommitResponse, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.outcome != nil || t.repair != nil && (r.Run == 0 || r.Run == t.run) {
		return t.commitResponse(), nil // asked twice
	}
	if t.endsFencedRun(r) {
		if err := t.commitFenced(ctx, r); err != nil {
			return nil, err
		}
		return t.commitResponse(), nil
	}
	before := t.mark()
	if err := t.endRun(r); err != nil {
		t.restore(before)
		return nil, err
	}
	t.sealed = true
	sealedUs := t.runner.View.ClockUs()
	t.learnFromRun(r, sealedUs)
	err := t.decide(ctx, r)
	t.noteLostRace(sealedUs)
	if t.outcome == nil && t.repair == nil {
		// The calls no longer say what the workflow was told, so this run cannot be sealed again.
		if err = t.giveUp(ctx, err); err != nil {
			return nil, err
		}
	}
	if t.sealed = t.outcome != nil; t.absent {
		t.reportAbsence() // nobody will make the repair
	}
	t.noteLongWait()
	return t.commitResponse(), nil
}

func (t *Attempt) commitResponse() *api.CommitResponse {
	if t.outcome != nil {
		return &api.CommitResponse{Outcome: t.outcome}
	}
	return &api.CommitResponse{Repair: t.repair}
}

// recurring is a reason to abort that may pass, or may meet every attempt of the workflow, each of which makes and undoes
// its reversible calls. So a submitted workflow is tried again, but only as often as one that kills its workers.
type recurring struct{ reason *api.Error }

func (r recurring) Error() string { return r.reason.Error() }
func (r recurring) Unwrap() error { return r.reason }

// giveUp aborts the attempt. It returns nil only if the attempt then has its outcome.
func (t *Attempt) giveUp(ctx context.Context, cause error) (err error) {
	var reason *api.Error
	if !errors.As(cause, &reason) || reason.Code == api.Error_UNAVAILABLE {
		return cause
	}
	var outcome *api.Outcome
	abort := &wire.Abort{Reason: reason, Tools: t.tools(), FailedRead: t.readInOutage()}
	_, abort.MayRecur = errors.AsType[recurring](cause)
	t.unlocked(func() { outcome, err = t.runner.abort(ctx, t.id, abort) })
	if err != nil {
		return unavailable(err)
	}
	t.outcome = outcome
	return nil
}

func (t *Attempt) endRun(r *api.CommitRequest) *api.Error {
	if err := valid.JSON(t.runner.View.Catalog(), "result", r.ResultJson); err != nil {
		return err
	}
	if err := t.enterRun(r.Run, r.Made); err != nil {
		return err
	}
	if err := t.checkCount(r); err != nil {
		return err
	}
	if err := t.complete(len(t.calls)); err != nil {
		return err
	}
	if err := t.noCallInFlight(); err != nil {
		return err
	}
	if err := t.checkResult(r.ResultJson); err != nil {
		return err
	}
	if err := t.checkSkipped(r.Skipped); err != nil && r.Decline == "" {
		return err
	}
	if err := t.takeCovered(r); err != nil {
		return err
	}
	return t.takeSubmissions(r.Submissions)
}

// checkCount requires the caller to account for the run's calls, because only the caller knows of them all.
//
// A caller makes a held call through one gateway, which dies. It begins the attempt again here, and commits.
// Nothing has recorded that call, so without a count the caller would be told COMMITTED, and nothing would be sent.
func (t *Attempt) checkCount(r *api.CommitRequest) *api.Error {
	if r.Calls == nil {
		return api.Errorf(api.Error_INVALID, `a commit must say how many calls its run made, as in "calls": 2`)
	}
	known := len(t.calls)
	for _, c := range t.calls {
		if r.Run == 0 && c != nil && (c.told.kind() == failedTag || c.unfit) {
			known-- // its caller got an error, and cannot tell that from a request that was turned away
		}
	}
	if int(*r.Calls) != known {
		return api.Errorf(api.Error_INVALID, "run %d is said to have made %d calls, but has %d on this gateway. "+
			"If a call was lost or made twice, abort the attempt and begin another", t.run, *r.Calls, known)
	}
	return nil
}

// review answers every call again, and returns a repair if any answer differs from what the workflow was told,
// or if the run has relied on an outdated description of a tool.
func (t *Attempt) review(ctx context.Context, reliedOn []*api.Tool) (repair *api.Repair, err error) {
	told := t.toldTags()
	// A fact that is fetched for one call may change an earlier one's answer: a refusal
	// needs a confirmed base, which can be newer than the one that a get was just checked against.
	for fetches := -1; fetches != t.fetches; {
		fetches = t.fetches
		if err := t.reviewSnapshots(ctx); err != nil {
			return nil, err
		}
		if repair, err = t.answerAgain(ctx, told); err != nil {
			return nil, err
		}
		if err := t.undoBeforeRepair(repair.Changes); err != nil {
			return nil, err
		}
	}
	t.correctDescriptions(repair, reliedOn)
	if len(repair.Changes) == 0 && !t.ending.mustRepair {
		return nil, nil
	}
	repair.PlaceholderPrefix, repair.Pending = t.placeholderPrefix(), t.keepFenceIfPending()
	var unsure []*Call
	size := 0
	for i, c := range t.calls {
		if size >= maxRepairBytes {
			repair.Answers[i] = &api.Answer{} // the next run must ask
			continue
		}
		// A call that failed may succeed in the next run, and then those after it see its effect.
		if told[i].kind() == failedTag || !repair.Answers[i].OrderIndependent && slices.ContainsFunc(unsure, c.overlaps) {
			unsure, repair.Answers[i] = append(unsure, c), &api.Answer{}
		}
		repair.Answers[i].Receipt = t.receipt(c)
		size += repair.Answers[i].SizeVT()
	}
	repair.Changes = wire.Cut(repair.Changes, maxRepairBytes)
	return repair, nil
}

func (t *Attempt) toldTags() []tag {
	told := make([]tag, len(t.calls))
	for i, c := range t.calls {
		told[i] = c.told
	}
	return told
}

func (t *Attempt) answerAgain(ctx context.Context, told []tag) (*api.Repair, error) {
	repair := &api.Repair{Answers: make([]*api.Answer, len(t.calls))}
	var unknown []*Call
	for i, c := range t.calls {
		if c.copiesDisagree(told[i]) {
			repair.Changes = append(repair.Changes, c.change(nil))
		}
		if told[i].kind() == failedTag {
			if told[i] == invalidTag && c.invalid == nil { // the configuration has changed
				repair.Changes = append(repair.Changes, c.change(nil))
			}
			repair.Answers[i] = &api.Answer{}
			continue // it changed nothing, and may fare better in another run
		}
		var answer *api.Answer
		if !slices.ContainsFunc(unknown, c.overlaps) {
			var err error
			if answer, err = t.resolveAgain(ctx, c, len(repair.Changes) == 0); err != nil {
				return nil, err
			}
		}
		if answer == nil || tag(answer.Tag) != told[i] {
			repair.Changes = append(repair.Changes, c.change(answer))
			t.noteChange(c, answer)
		}
		if answer == nil {
			unknown, repair.Answers[i] = append(unknown, c), &api.Answer{}
			continue
		}
		t.noteAnswer(c, answer, tag(answer.Tag) == told[i])
		t.tell(c, tag(answer.Tag))
		repair.Answers[i] = answer
	}
	return repair, nil
}

func (c *Call) change(answer *api.Answer) *api.Change {
	if c.invalid != nil {
		return &api.Change{Index: uint32(c.index), Description: fmt.Sprintf("Call %d failed: %v.", c.index, c.invalid)}
	}
	var news string
	switch {
	case answer == nil:
		news = "must be made again, and may get another answer"
	case answer.Error != nil:
		news = fmt.Sprintf("now gets a no (%v)", answer.Error)
	default:
		news = fmt.Sprintf("now returns %.1000s", answer.ValueJson)
	}
	return &api.Change{
		Index: uint32(c.index), Tool: c.Tool.Name, ArgumentsJson: string(c.Arguments),
		Description: fmt.Sprintf("%s(%.200s) %s.", c.Tool.Name, c.Arguments, news),
	}
}

// footprint returns the seal of a run that has just passed its review, and the names of the seal's opaque reads.
func (t *Attempt) footprint() (seal *wire.Seal, opaqueReads []callName) {
	seal = &wire.Seal{Ask: t.approval(), Submissions: t.submissions, Tools: t.tools(), Snapshot: t.snapshot != nil}
	t.addCovers(seal)
	if t.sawOneMoment() {
		return seal, nil
	}
	for _, c := range t.calls {
		if !c.counts() {
			continue
		}
		switch {
		case c.Op != nil:
			t.addAccess(seal, c)
		case c.Search != nil:
		case c.Tool.Tier == catalog.Read && len(c.Resources) > 0:
			name := t.name(c)
			seal.OpaqueReads, opaqueReads = append(seal.OpaqueReads, t.sealedOpaqueRead(c)), append(opaqueReads, name)
		case c.Tool.Held() && c.stands():
			seal.Held = append(seal.Held, t.held(c))
		}
		switch {
		case c.reversible == nil:
		case c.stands():
			seal.PendingCalls = append(seal.PendingCalls, t.pendingCall(c).Effect)
		case c.refusalIsOpaque():
			seal.Refusals = append(seal.Refusals, t.pendingCall(c).Effect)
		}
	}
	t.addUnchangedRecords(seal)
	t.putWritesFirst(seal.Held)
	t.putPurchasesFirst(seal.Held)
	t.timePurchases(seal)
	t.addSearches(seal)
	seal.Told = t.toldAtTheEnd(t.calls)
	return seal, opaqueReads
}

// addAccess adds everything that the run did to c's record, unless that is there already.
func (t *Attempt) addAccess(seal *wire.Seal, c *Call) {
	resource, records := c.Resources[0], c.Tool.Records
	if slices.ContainsFunc(seal.Records, func(a *wire.Access) bool { return a.Base.Resource == resource }) {
		return
	}
	a := &wire.Access{Base: &wire.Base{Resource: resource}, Ops: t.opsOn(resource), Account: records.Account}
	if b := t.bases[resource]; b != nil {
		a.Base = b.Base
	}
	if !records.Account {
		a.Service, a.Decided, a.Refusable = records.Service.Name, records.Service.Decides, c.Tool.Refusable()
	}
	if records.Documents {
		a.Embedded, a.IndexKeys = records.Embedded(), indexKeys(records, a)
	}
	seal.Records = append(seal.Records, a)
}

// payload takes the parts of the call's result that later calls use.
func (t *Attempt) payload(c *Call, referenced ...string) []byte {
	payload := &wire.Payload{Tool: c.Tool.Name, Arguments: c.Arguments, Strings: t.runner.Relay.StringsFor(c.Tool)}
	payload.KeyForm = t.runner.Relay.KeyFormFor(c.Tool.Service)
	if c.reversible != nil {
		payload.Hold = t.pendingCall(c).GetResult().GetValue()
	} else if c.completed != nil {
		payload.Arguments = c.completed
	}
	if len(referenced) > 0 {
		payload.ReferencedPaths = referenced
	}
	if c.Tool.Decides && c.isSQL() {
		payload.Spares = t.tablesToSpare(c)
	}
	return encode(payload)
}

func (t *Attempt) held(c *Call) *wire.Held {
	held := &wire.Held{
		Service: c.Tool.Service.Name, Resources: t.heldResources(c), Index: uint32(c.index),
		OrderingKey: c.OrderingKey, Ordered: c.Tool.Ordered, Irreversible: c.Tool.Tier == catalog.Irreversible,
		Decided: c.Tool.Decider() != "", Refusable: c.Tool.Refusable(), TouchesRecords: c.Tool.TouchesPromises(),
	}
	if c.reversible != nil {
		held.Hold = t.pendingCall(c).Effect
	}
	held.ReferencedPaths = t.referencedPaths(c)
	held.Payload = t.payload(c, held.ReferencedPaths...)
	held.Referenced = len(held.ReferencedPaths) > 0
	held.Chained = c.Tool.Tier == catalog.Irreversible || held.Referenced || len(c.References) > 0 || t.entangled(c)
	t.describePurchase(held, c)
	return held
}

// putWritesFirst moves each chained bufferable call ahead of the irreversible ones that it need not follow, if the run
// has one that may be refused. Chained effects go out in the seal's order, and an irreversible one can wait only for those before it (I27):
//
//	A mails "your notes are saved", and makes two notes on one seat     the notes overlap, so they are chained
//	the service refuses the first note                                  the mail would have gone already
func (t *Attempt) putWritesFirst(all []*wire.Held) {
	if !slices.ContainsFunc(all, func(held *wire.Held) bool { return held.Chained && held.Refusable }) {
		return
	}
	for i, held := range all {
		if held.Irreversible || held.IsPurchase() || !held.Chained {
			continue
		}
		place := i
		for j := i - 1; j >= 0 && !t.mustFollow(t.calls[held.Index], t.calls[all[j].Index]); j-- {
			if all[j].Irreversible || all[j].IsPurchase() {
				place = j
			}
		}
		copy(all[place+1:], all[place:i])
		all[place] = held
	}
}

// mustFollow reports whether a held call must reach its service after an earlier one has reached its own.
func (t *Attempt) mustFollow(c, earlier *Call) bool {
	return c.ordersWith(earlier) || c.meetsHoldOf(earlier) ||
		slices.ContainsFunc(c.References, func(p placeholder.Placeholder) bool { return int(p.Call) == earlier.index })
}

// entangled reports whether another held call of the run overlaps c, or has its ordering key. No ordering key orders an
// effect on a prefix with one on a name below it, and only chained effects enter the outbox in the order of their calls.
func (t *Attempt) entangled(c *Call) bool {
	return slices.ContainsFunc(t.calls, func(other *Call) bool {
		return other != c && other.stands() && other.Tool.Held() && (c.ordersWith(other) || c.meetsHoldOf(other) || other.meetsHoldOf(c))
	})
}
