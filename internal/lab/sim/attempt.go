package sim

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice/api"
	"sluice/internal/catalog"
)

// attempt follows the protocol of api/sluice.proto for one attempt of a workflow. Unlike
// the SDK it never notices by itself that its lease or its time is over, so the
// cluster has to.
type attempt struct {
	*worker
	sessions []*sessions // of the gateways on which it has begun, if the store has old primaries

	flow     *workflow
	number   uint32
	lease    uint64
	deadline time.Duration   // 0 for the default
	ctx      context.Context // ends when its caller loses patience
	hangAt   int             // the step before which it hangs, or -1

	assignment *api.Assignment // nil unless its workflow was submitted
	question   *api.Question   // set once it pauses
	hung       bool
	raises     bool // at its end
	endedWith  api.Error_Code

	incarnations uint32
	on           *stream // where it is open, and
	incarnation  uint32  // under which incarnation
	onResume     func()  // a fault that lies in wait for that to change, or nil
	receipts     [][]byte
	run          *run
	slowest      time.Duration

	thinksUntil time.Duration // set while its first step runs ahead

	// What the promises go by.
	sentAt, begunAt time.Duration // when its Begin was first sent, and first answered
	prefix          string        // of its placeholders
	commitsBefore   int
	stocksBefore    int // how many of the database's states were over when it began
	sealsAtExpiry   int // if it had an intent when its lease expired: how many commit requests had been sent by then
	outsideBefore   [leaves]int
	aborted         bool
	consent         consent
}

// run is one pass of the function, and all that it was told.
type run struct {
	attempt  *attempt
	number   uint32
	calls    []*made
	last     *transcript // nil in the first
	repaired bool

	unfenced  *run // the last that was not fenced, if this one is
	leftFence bool

	committedUnder *catalog.Catalog // the configuration that was in force at its commit

}

type made struct {
	*call
	arguments string
	answer    *api.Answer
	seenOn    *stream
	guessed   bool // by rule 3 of api.Repair
}

func (m *made) stands() bool {
	return m.answer.Kind == api.Answer_OK || m.answer.Kind == api.Answer_HELD
}

func (k *worker) newAttempt(flow *workflow) *attempt {
	w := k.world
	k.awaitStream()
	t := &attempt{
		worker: k, flow: flow, number: uint32(len(w.attempts) + 1), lease: k.lease, ctx: context.Background(), hangAt: -1,
		sentAt: w.now, commitsBefore: len(w.promises.commits), stocksBefore: w.presentStocks(),
		outsideBefore: w.promises.outside.made(),
	}
	w.attempts = append(w.attempts, t)
	switch flow.attempts++; {
	case flow.attempts > wayward:
	case flow.hanging:
		t.hangAt, t.deadline = w.rand.IntN(len(flow.steps)+1), w.now+w.upTo(4*time.Second)
	case flow.impatient && w.chance(0.3):
		t.deadline = w.now + w.upTo(time.Second)
	case flow.impatient:
		ctx, cancel := context.WithCancel(t.ctx)
		t.ctx = ctx
		w.after(k.process, w.upTo(pick(w.dice, 50*ms, 500*ms)), func() {
			cancel()
			w.wakeAll(k.process)
		})
	}
	return t
}

// play sees the attempt to its end, and reports whether the workflow needs no other.
func (t *attempt) play() (final bool) {
	t.run = &run{attempt: t, number: 1}
	r := t.open()
	for r.outcome == nil && r.err == nil {
		if r, final = t.runOnce(); r.repair != nil {
			t.startRepair(r.repair)
		}
	}
	if t.question != nil {
		return false // and it stays open
	}
	if t.hung = r.err == errHung; t.hung {
		t.world.count("worker: an attempt hung")
		return false
	}
	t.endedWith = cmp.Or(r.outcome.GetError(), r.err).GetCode()
	if r.outcome == nil {
		r = t.abort(r.err)
	}
	if r.outcome.Error.GetCode() == api.Error_SUSPENDED {
		t.world.promises.suspended(t)
		return false
	}
	t.world.promises.told(t, r.outcome)
	t.world.allowPreparing(r.outcome.Error)
	final = t.world.promises.cannotGoOn(t, r.outcome.Error) || final || r.outcome.Error.GetCode() == api.Error_REFUSED_AT_COMMIT
	return final || r.outcome.State == api.Outcome_COMMITTED || t.flow.denied
}

var (
	errHung      = api.Errorf(api.Error_REQUESTED, "it hangs")
	errPaused    = api.Errorf(api.Error_SUSPENDED, "it has a question")
	errQuit      = api.Errorf(api.Error_REQUESTED, "it has changed its mind")
	errImpatient = api.Errorf(api.Error_REQUESTED, "its caller has lost patience")
)

// runOnce runs the function and commits. If the function ends the workflow itself, that is final.
func (t *attempt) runOnce() (r response, final bool) {
	w, steps := t.world, t.world.stepsOf(t.flow, t.run.number)
	for i := 0; i < len(steps); i = len(t.run.calls) {
		if i == t.hangAt {
			return response{err: errHung}, false
		}
		thinks := steps[i].think > 0 && (t.run.number == 1 || steps[i].derived) // other model steps are remembered
		if t.run.unfenced != nil && (thinks || t.hasQuestion(i)) {
			return t.leaveFence(), false
		}
		if t.pauses(i) {
			return response{err: errPaused}, false
		}
		if thinks {
			t.thinkOrRecall(steps[i])
		}
		if r, answered := t.callAll(t.turn(steps, i)); !answered {
			return r, false
		}
		if t.mustLeaveFence(t.run.calls[i:]) {
			return t.leaveFence(), false
		}
		if t.run.last != nil && t.run.last.sloppy {
			continue // only its commit is promised anything
		}
		for j := i; j < len(t.run.calls); j++ {
			if t.run.calls[j].answer.Kind == api.Answer_REFUSED && t.run.unfenced == nil {
				w.promises.refused(t.run, j)
			}
		}
		for j, m := range t.run.calls[i:] {
			if vital := steps[i+j].vital; vital && m.answer.Kind == api.Answer_REFUSED {
				return t.decline(m.answer.Error)
			} else if vital && !m.stands() && t.run.unfenced == nil {
				code := m.answer.Error.GetCode()
				return response{err: m.answer.Error}, code == api.Error_INVALID || code == api.Error_TOO_LARGE
			}
		}
	}
	switch {
	case t.hangAt == len(steps):
		return response{err: errHung}, false
	case t.flow.quitting || t.raises:
		return t.decline(errQuit)
	}
	return t.commit(""), false
}

// decline ends the workflow for good, unless the run is stale.
func (t *attempt) decline(reason *api.Error) (r response, final bool) {
	r = t.commit(reason.Message)
	return r, r.outcome.GetDeclined()
}

// next works out a step's call from what the run has seen.
func (t *attempt) next(s step) *made {
	c := &call{tool: s.tool, Path: paths[s.path], N: s.n, Memo: t.memo(s)}
	var seen uint64
	for _, m := range t.run.calls {
		if m.answer.Kind != api.Answer_HELD {
			seen += xxhash.Sum64String(m.answer.ValueJson) >> 8
		} else if s.quoting && s.tool.name == "mail" && m.tool.root == "booking" {
			c.Quote = strings.Trim(m.answer.ValueJson, `"}`) + ".ref}}"
		}
	}
	if s.derived {
		c.N = 1 + int64(seen%9)
	}
	if s.steered {
		c.Path = paths[seen%uint64(t.world.plan.Keys)]
	}
	return &made{call: c, arguments: c.arguments()}
}

// callAll makes the calls of one turn, and reports false if the attempt is over.
func (t *attempt) callAll(steps []step) (r response, answered bool) {
	var turn []*made
	for _, s := range steps {
		turn = append(turn, t.next(s))
	}
	if len(turn) > 1 {
		return t.callSideBySide(turn)
	}
	r = t.call(turn[0])
	return r, turn[0].answer != nil
}

// call leaves m without an answer if the attempt is over.
func (t *attempt) call(m *made) (r response) {
	index := len(t.run.calls)
	if m.answer = t.run.last.answer(m, index, t.world.catalog.Tools[m.tool.name]); m.answer != nil {
		t.world.count("worker: answered a call from its transcript")
	} else if !t.takeShortcut(m) {
		r = t.exchange(func(unseen []*api.MadeCall) func(*session) response {
			request := &api.CallRequest{
				Workflow: t.flow.id, Attempt: t.number, Run: t.run.number, Index: uint32(index), Made: unseen,
				Tool: m.tool.name, ArgumentsJson: m.arguments,
			}
			return func(d *session) response { return d.call(request) }
		})
		m.answer, m.seenOn = r.answer, t.on
		t.keepReceipt(r.answer)
	}
	if m.answer != nil {
		t.run.calls = append(t.run.calls, m)
		t.noteAnswer(m)
	}
	return r
}

func (t *attempt) noteAnswer(m *made) {
	t.world.trace(t.host, "run %d: %s %s = %v %s %v", t.run.number, m.tool.name, m.arguments, m.answer.Kind, m.answer.ValueJson, m.answer.Error.GetMessage())
	t.world.promises.checkSnapshotCall(t, m)
	t.world.promises.checkFence(t.run, m)
	if m.answer.Kind == api.Answer_FAILED {
		t.world.count("call failed: " + m.answer.Error.GetCode().String())
	}
}

type commitRequest struct {
	run         *run
	incarnation uint32
	declines    bool
}

// commit leaves each request's number as the result, so that the outcome says which one committed.
func (t *attempt) commit(decline string) response {
	w := t.world
	return t.exchange(func(unseen []*api.MadeCall) func(*session) response {
		raised := slices.ContainsFunc(t.run.calls, func(m *made) bool { return m.answer.Error.GetRaised() || m.foundTooMuch() }) // so it is validated as a decline
		w.sealed = append(w.sealed, commitRequest{t.run, t.incarnation, decline != "" || raised})
		if decline == "" {
			t.consent.since = cmp.Or(t.consent.since, w.now)
		}
		result := strconv.Itoa(len(w.sealed) - 1)
		w.trace(t.host, "%s.%d commits run %d as %s", t.flow.id, t.number, t.run.number, result)
		request := &api.CommitRequest{
			Workflow: t.flow.id, Attempt: t.number, Run: t.run.number, Calls: new(uint32(len(t.run.calls))), Made: unseen,
			ResultJson: result, Decline: decline, SlowestStepMs: uint32(t.slowest.Milliseconds()), Submissions: t.flow.submissions(),
		}
		request.SawRefusal, request.Fence = t.flow.readsRefusals(), t.fence()
		if t.flow.snapshot {
			request.ResultJson = ""
		}
		return func(d *session) response { return d.commit(request) }
	})
}

func (t *attempt) startRepair(repair *api.Repair) {
	t.world.promises.repaired(t.run)
	for _, answer := range repair.Answers {
		t.keepReceipt(answer)
	}
	if repair.Pending && t.fence() == api.Fence_FENCE_UNSPECIFIED {
		t.world.fail("%v has offered no fence, and is given a pending value", t.run)
	}
	before := cmp.Or(t.run.unfenced, t.run)
	if before != t.run {
		t.world.count("chain: a fenced run was discarded")
	}
	last := &transcript{calls: before.calls, answers: repair.Answers, prefix: repair.PlaceholderPrefix, matched: make([]bool, len(before.calls))}
	last.sloppy = t.flow.sloppy && t.run.number == 1
	if t.world.plan.Parallel.Fresh > 0 {
		wasGuessed := func(c *api.Change) bool { return before.calls[c.Index].guessed }
		last.misguessed = before.last != nil && before.last.misguessed || slices.ContainsFunc(repair.Changes, wasGuessed)
	}
	t.run = &run{attempt: t, number: t.run.number + 1, last: last}
	if repair.Pending {
		t.run.unfenced = before
		t.mayMoveInTheFence()
	}
}

func (t *attempt) keepReceipt(answer *api.Answer) {
	if len(answer.GetReceipt()) > 0 {
		t.receipts = append(t.receipts, answer.Receipt)
	}
}

// exchange gets a request answered, resuming the attempt on as many gateways as that takes. Without one it only begins.
func (t *attempt) exchange(prepare func(unseen []*api.MadeCall) func(*session) response) response {
	for t.ctx.Err() == nil {
		switch s := t.awaitStream(); {
		case t.on != s:
			if r := t.begin(s); r != nil && t.on != s {
				return *r
			}
		case prepare == nil:
			return response{}
		default:
			if r := t.ask(t.ctx, s, prepare(t.unseenBy(s))); r != nil {
				return *r
			}
		}
	}
	return response{err: errImpatient}
}

func (t *attempt) begin(s *stream) *response {
	w := t.world
	request := &api.BeginRequest{
		Workflow: t.flow.id, Attempt: t.number, Scope: t.flow.scope, Lease: t.lease, Incarnation: t.incarnations, Receipts: slices.Clone(t.receipts),
		Name: t.assignment.GetName(), Grant: t.assignment.GetGrant(), Adopts: t.assignment.GetAttempt() != 0, Snapshot: t.flow.snapshot,
	}
	if t.deadline != 0 {
		request.TimeoutMs = uint32(max((t.deadline - w.now).Milliseconds(), 1))
	}
	if used := s.session.sessions; used != nil {
		t.sessions = append(t.sessions, used)
	}
	if t.incarnations++; len(t.run.calls) > 0 {
		w.count("worker: resumed an attempt on another stream")
	}
	if t.run.unfenced != nil {
		w.count("chain: a fenced run moved")
	}
	w.trace(t.host, "%s.%d begins on %s, incarnation %d, scope %v", t.flow.id, t.number, s.session.name, request.Incarnation, request.Scope)
	r := t.ask(t.ctx, s, func(d *session) response { return d.begin(request) })
	if r != nil && r.outcome == nil && r.err == nil {
		t.on, t.incarnation, t.prefix = s, request.Incarnation, r.prefix
		if t.begunAt == 0 {
			t.begunAt = w.now
		}
		if t.onResume != nil {
			t.onResume()
		}
	}
	return r
}

func (t *attempt) unseenBy(s *stream) (unseen []*api.MadeCall) {
	for i, m := range t.run.calls {
		if m.answer != nil && m.seenOn != s {
			m.seenOn = s
			unseen = append(unseen, &api.MadeCall{Index: uint32(i), Tool: m.tool.name, ArgumentsJson: m.arguments, Tag: m.answer.Tag})
		}
	}
	return unseen
}

func (t *attempt) abort(reason *api.Error) response {
	t.world.trace(t.host, "%s.%d aborts: %v", t.flow.id, t.number, reason)
	request := &api.AbortRequest{Workflow: t.flow.id, Attempt: t.number, Reason: reason.GetMessage(), Grant: t.assignment.GetGrant()}
	for {
		r := t.ask(context.Background(), t.awaitStream(), func(d *session) response { return d.abort(request) })
		if r != nil && r.outcome != nil {
			return *r
		}
	}
}
