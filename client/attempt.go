package client

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"

	"sluice/api"
)

// attempt is the client's side of one attempt at a workflow. It never blocks. The
// workflow's goroutine records what it wants, the stream's reader records what was
// answered, and after either, or a change of gateway, advance sends whatever the
// present gateway has not been sent. A first send and a resend are the same code.
type attempt struct {
	client   *Client
	workflow *workflow
	info     Attempt
	deadline time.Time // zero if the cluster's default applies
	// ctx is the function's. Once it has ended no commit is accepted, and its
	// cause is why the attempt aborts.
	ctx    context.Context
	cancel context.CancelCauseFunc
	begun  chan struct{} // closed when a Begin is first acknowledged
	ended  chan struct{} // closed when there is nothing more to send or to learn

	mu           sync.Mutex
	ahead        bool   // the function did not wait for begun; fixed by start
	patient      bool   // its last Begin, or the answer to that, may be waiting for company
	lease        uint64 // fixed by the first Begin
	incarnations uint32
	prefix       string      // of its placeholders, once a Begin is acknowledged
	digest       uint64      // of the input, as Begin was told
	details      bool        // the cluster records them, likewise
	stream       *stream     // where the last Begin or Abort went
	phase        phase       // on that stream
	unwatch      func() bool // stops ctx's end from calling advance
	receipts     [][]byte
	receiptBytes int
	run          *run    // the current one
	stepped      bool    // it has begun a model step
	commit       *commit // nil unless a commit is unanswered
	outcome      *api.Outcome

	steps       smallMap[stepKey, []byte]
	slowestStep time.Duration
	covered     []string // by its snapshots, in order

	fenced        atomic.Pointer[run] // the current one, if it is
	thinksOutside bool                // any step, so no fence would hold

	idUndecided bool // as in api.BeginResponse
}

type phase int

const (
	beginning phase = iota
	open
	aborting
)

// A commit is resent until it is answered, because only its answer says what happened. If the attempt's context ends
// meanwhile, an abort follows it. The commit may be waiting for a person, which a worker cannot know, and a yes would
// commit it hours later. The abort's answer says whether the commit came first.
type commit struct {
	result  string
	decline string  // the reason, if the run is only to be validated
	stream  *stream // where it was last sent
	repair  chan *api.Repair
}

var errCommitted = errors.New("another attempt of it has committed")

func closed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (t *attempt) advance() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advanceLocked()
}

func (t *attempt) advanceLocked() {
	if closed(t.ended) {
		return
	}
	l := t.client.link.Load()
	if t.incarnations > 0 && t.lease != l.lease {
		t.cancel(api.Errorf(api.Error_LEASE_LOST, "the worker's lease expired"))
	}
	if t.stream != l.stream && t.stream.alive() { // it stays with a gateway that still serves
		l = &link{stream: t.stream, lease: l.lease}
	}
	doomed := t.phase == aborting || t.ctx.Err() != nil
	switch {
	case t.client.ctx.Err() != nil:
		t.cancel(context.Cause(t.client.ctx))
		t.end(nil)
	case doomed && (t.incarnations == 0 || t.pausing()):
		t.end(nil)
	case l.stream == nil: // wait for a gateway
	case doomed:
		if t.stream != l.stream || t.phase != aborting {
			t.sendAbort(l.stream)
		}
	case t.stream != l.stream:
		// An attempt that is thinking resumes at its next request, which spreads out
		// the work that a failed gateway leaves to the others.
		if t.hasRequest() && (t.incarnations > 0 || l.lease != 0) {
			t.sendBegin(l)
		}
	case t.phase == open:
		t.sendRun()
	case t.run.unanswered > 0:
		t.hurryBeginLocked()
	}
}

func (t *attempt) mayCommit() bool {
	return t.idUndecided || t.commit != nil && t.commit.decline == ""
}

func (t *attempt) hasRequest() bool {
	return !closed(t.begun) || t.commit != nil || t.run.unanswered > 0 || t.workflow.assignment.hasUnsaved()
}

// send handles the answer under the attempt's lock, unless the attempt has moved on.
func (t *attempt) send(request *api.Request, handle func(*api.Response)) {
	s, sentIn := t.stream, t.phase
	err := s.send(request, func(resp *api.Response) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.stream == s && t.phase == sentIn && !closed(t.ended) {
			handle(resp)
			t.advanceLocked()
		}
	})
	if err != nil {
		t.reject(err)
	}
}

// reject gives the attempt up because one of its requests was turned down. The answer
// to the abort will say whether an earlier copy of its commit got through.
func (t *attempt) reject(err *api.Error) {
	if err == nil {
		err = api.Errorf(api.Error_CODE_UNSPECIFIED, "the gateway's response does not fit the request")
	}
	t.cancel(err)
	t.sendAbort(t.stream)
}

// end records the outcome, which is nil if none will be learned.
func (t *attempt) end(outcome *api.Outcome) {
	t.unwatch()
	if digest := outcome.GetInputDigest(); digest != 0 && digest != t.digest {
		reused := api.Errorf(api.Error_ID_REUSED, "its id has committed with other input")
		outcome = &api.Outcome{State: api.Outcome_ABORTED, Attempt: t.info.ID, Error: reused}
	}
	switch {
	case outcome.GetState() == api.Outcome_COMMITTED:
		t.cancel(errCommitted)
	case outcome.GetError().GetCode() == api.Error_REFUSED_AT_COMMIT:
		t.cancel(&CommitRefusedError{Cause: outcome.Error})
	case outcome.GetError() != nil:
		t.cancel(outcome.Error)
	default:
		t.cancel(nil)
	}
	t.outcome = outcome
	close(t.ended)
	t.client.forget(t)
}

func decided(outcome *api.Outcome) bool {
	return outcome.GetState() == api.Outcome_COMMITTED || outcome.GetState() == api.Outcome_ABORTED
}

func (t *attempt) sendBegin(l *link) {
	if t.incarnations == 0 {
		t.lease = l.lease
	}
	begin := &api.BeginRequest{
		Workflow: t.workflow.ID, Attempt: t.info.ID, InputJson: t.workflow.inputJSON, Scope: t.workflow.Scope,
		Lease: t.lease, Incarnation: t.incarnations, Receipts: t.receipts,
		Patient: t.incarnations == 0 && t.ahead && t.client.beginsUnawaited.Load(),
	}
	if t.run.number > 1 {
		begin.Run = t.run.number
	}
	t.patient, begin.AnswerMayWait = begin.Patient, begin.Patient && l.stream.busy()
	if a := t.workflow.assignment; a != nil {
		begin.Name, begin.Grant, begin.Adopts = a.Name, a.Grant, a.Attempt != 0
	}
	if caller := t.workflow.caller; caller != nil {
		begin.Snapshot, begin.Caller, begin.CallerAttempt = true, caller.workflow.ID, caller.info.ID
	}
	if span := trace.SpanContextFromContext(t.ctx); span.IsSampled() {
		begin.Traceparent = "00-" + span.TraceID().String() + "-" + span.SpanID().String() + "-01"
	}
	if !t.deadline.IsZero() {
		begin.TimeoutMs = max(milliseconds(time.Until(t.deadline)), 1)
	}
	t.incarnations++
	t.stream, t.phase = l.stream, beginning
	t.send(&api.Request{Body: &api.Request_Begin{Begin: begin}}, t.handleBegin)
}

func (t *attempt) handleBegin(resp *api.Response) {
	outcome := resp.GetBegin().GetOutcome()
	if resp.GetBegin() != nil && !decided(outcome) {
		t.client.opened.Add(1)
	} else {
		t.client.opened.Store(0)
	}
	switch {
	case decided(outcome):
		t.end(outcome)
	case resp.GetBegin() != nil:
		t.phase, t.prefix, t.digest = open, resp.GetBegin().PlaceholderPrefix, resp.GetBegin().InputDigest
		t.idUndecided = resp.GetBegin().IdUndecided
		t.details = resp.GetBegin().Details
		if !closed(t.begun) {
			t.client.beginsUnawaited.Store(t.ahead && t.run.unanswered == 0 && !t.run.sealed)
			if t.ahead && t.ctx.Err() == nil { // so Run has not returned
				t.observeBegun()
			}
			close(t.begun)
		}
	case t.incarnations == 1 && resp.GetError() != nil: // no gateway holds anything to abort
		t.end(&api.Outcome{State: api.Outcome_ABORTED, Attempt: t.info.ID, Error: resp.GetError()})
	default:
		t.reject(resp.GetError())
	}
}

// sendRun sends the run's unsent calls in index order, or else its commit. The
// first of them carries the answered calls that this gateway has not seen.
func (t *attempt) sendRun() {
	t.workflow.assignment.saveOn(t.stream)
	for _, c := range t.run.fromFirstUnanswered() {
		if t.phase == open && c.answer == nil && c.stream != t.stream {
			t.sendCall(c)
		}
	}
	if t.phase == open && t.commit != nil && t.commit.stream != t.stream {
		t.sendCommit()
	}
}

func (t *attempt) sendCall(c *call) {
	c.stream = t.stream
	request := &api.CallRequest{
		Workflow: t.workflow.ID, Attempt: t.info.ID, Run: t.run.number, Index: c.index,
		Tool: c.tool, ArgumentsJson: c.arguments, Made: t.run.unseenBy(t.stream),
	}
	t.send(&api.Request{Body: &api.Request_Call{Call: request}}, func(resp *api.Response) {
		switch r := resp.GetCall(); {
		case decided(r.GetOutcome()):
			t.end(r.Outcome)
		case r.GetAnswer() != nil:
			t.keepReceipt(r.Answer)
			c.stream.keepOffer(c.tool, r.Answer.Shortcut)
			t.run.answer(c, r.Answer)
		default:
			t.reject(resp.GetError())
		}
	})
}

func (t *attempt) sendCommit() {
	t.commit.stream = t.stream
	request := &api.CommitRequest{
		Workflow: t.workflow.ID, Attempt: t.info.ID, Run: t.run.number, Calls: new(uint32(len(t.run.calls))),
		ResultJson: t.commit.result, Made: t.run.unseenBy(t.stream), SlowestStepMs: milliseconds(t.slowestStep),
		Decline: t.commit.decline, Submissions: t.run.layer.submissions, ReliedOn: t.run.reliedOn(), Steps: t.stepsForHistory(),
		Covered: t.covered, Unseen: t.run.unseen, Skipped: t.run.skipped,
		SawRefusal: t.run.sawRefusal, Fence: t.fence(),
	}
	if request.Fence == api.Fence_FENCE_LEFT {
		request = &api.CommitRequest{Workflow: request.Workflow, Attempt: request.Attempt, Run: request.Run, Fence: request.Fence}
	}
	t.send(&api.Request{Body: &api.Request_Commit{Commit: request}}, t.handleCommit)
}

func (t *attempt) handleCommit(resp *api.Response) {
	switch r := resp.GetCommit(); {
	case decided(r.GetOutcome()):
		t.end(r.Outcome)
	case r.GetRepair() != nil:
		for _, answer := range r.Repair.Answers {
			t.keepReceipt(answer)
		}
		t.commit.repair <- r.Repair
		t.commit = nil
	default:
		t.reject(resp.GetError())
	}
}

// maxReceiptBytes keeps the Begin that resumes an attempt within one message. The next gateway repeats the reads that lack a receipt.
const maxReceiptBytes = 8 << 20

func (t *attempt) keepReceipt(answer *api.Answer) {
	if size := len(answer.Receipt); size > 0 && t.receiptBytes+size <= maxReceiptBytes {
		t.receipts = append(t.receipts, answer.Receipt)
		t.receiptBytes += size
	}
}

// maxReasonBytes keeps a long error, such as a panic's stack, out of the log.
const maxReasonBytes = 200

func reasonOf(cause error) string { return cutText(cause.Error(), maxReasonBytes) }

func cutText(text string, bytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), bytes)], "")
}

func (t *attempt) sendAbort(s *stream) {
	cause := context.Cause(t.ctx)
	reason := reasonOf(cause)
	request := &api.AbortRequest{
		Workflow: t.workflow.ID, Attempt: t.info.ID,
		Reason: reason, Stepless: t.details && !t.stepped,
	}
	if a := t.workflow.assignment; a != nil {
		request.Grant = a.Grant
	}
	t.stream, t.phase = s, aborting
	t.send(&api.Request{Body: &api.Request_Abort{Abort: request}}, func(resp *api.Response) {
		outcome, refusal := resp.GetAbort(), resp.GetError()
		switch {
		case refusal.GetRetryable():
			time.AfterFunc(jitter(heartbeatInterval), t.abortAgain)
		case !decided(outcome), outcome.State == api.Outcome_COMMITTED && !t.inputAccepted(cause):
			t.end(nil)
		default:
			t.end(outcome)
		}
	})
}

// operatorsAbort returns the outcome's error if somebody else has aborted the attempt, which a cause of its own may hide.
// The log keeps the reason of the first Abort that it gets, so that is somebody else's unless it is ours.
func (t *attempt) operatorsAbort() *api.Error {
	e := t.outcome.GetError()
	if t.outcome.GetDeclined() || e.GetCode() != api.Error_REQUESTED || !strings.HasPrefix(e.Message, "aborted on request") ||
		strings.HasSuffix(e.Message, ": "+reasonOf(context.Cause(t.ctx))) {
		return nil
	}
	return e
}

func (t *attempt) abortAgain() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stream = nil
	t.advanceLocked()
}

// inputAccepted reports whether a commit under this id is a commit of this input.
// An abort does not compare inputs, so it may tell of some other workflow's commit.
func (t *attempt) inputAccepted(cause error) bool {
	e, _ := errors.AsType[*api.Error](cause)
	return closed(t.begun) && e.GetCode() != api.Error_ID_REUSED
}

func milliseconds(d time.Duration) uint32 {
	return uint32(min(max(d.Milliseconds(), 0), math.MaxUint32))
}
