package scenarios

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sluice/internal/transport/workstream"
)

func TestGo(t *testing.T) { testRunner(t, Build(t, "sluice/sdk/scenarios/gorunner")) }

// The scenarios share a cluster whose lease is so long that a busy machine cannot lose it.
var scenarios = []struct {
	name string
	play func(stage)
}{
	{"commit", commit},
	{"refusal", refusal},
	{"abort-with-compensation", abortWithCompensation},
	{"placeholders", placeholders},
	{"remembered-steps", rememberedSteps},
	{"a-step-after-a-changed-answer", aStepAfterAChangedAnswer},
	{"a-step-after-a-changed-step", aStepAfterAChangedStep},
	{"repair", repair},
	{"repair-that-diverges", repairThatDiverges},
	{"repair-with-a-fresh-request-id", repairWithAFreshRequestID},
	{"a-stale-decline-is-repaired", aStaleDeclineIsRepaired},
	{"a-repair-may-decline-again", aRepairMayDeclineAgain},
	{"parallel-calls", parallelCalls},
	{"scope", scope},
	{"branches", branches},
	{"repeat-of-an-id", repeatOfAnID},
	{"typed-errors", typedErrors},
	{"timeout", timeout},
	{"returning-with-a-call-in-flight", returningWithACallInFlight},
	{"returning-with-a-step-running", returningWithAStepRunning},
	{"changed-input", changedInput},
	{"lossy-values", lossyValues},
	{"a-wrong-guess-is-not-repeated", aWrongGuessIsNotRepeated},
	{"a-read-after-an-operators-abort", aReadAfterAnOperatorsAbort},
	{"another-inputs-commit", anotherInputsCommit},
	{"the-same-inputs-commit", theSameInputsCommit},
	{"resume-after-a-kill", resumeAfterAKill},
	{"resume-asks-nothing-twice", resumeAsksNothingTwice},
	{"resume-after-large-reads", resumeAfterLargeReads},
	{"resume-after-silence", resumeAfterSilence},
}

// testWithADatabase is set under the build tags that come with a PostgreSQL server.
var testWithADatabase func(t *testing.T, binary string, command []string)

// testRunner plays every scenario with the runner that command starts.
func testRunner(t *testing.T, command ...string) {
	t.Parallel()
	binary := Build(t, "sluice/cmd/sluice")
	rig, shop := StartShop(t, binary, time.Minute)
	r := startRunner(t, command, rig.GatewayList())
	for _, scenario := range scenarios {
		passed := t.Run(scenario.name, func(t *testing.T) {
			r.t = t
			scenario.play(stage{r, rig, shop, scenario.name})
		})
		if !passed {
			return // what it left open would stall the rest
		}
	}
	t.Run("approval", func(t *testing.T) { testApproval(t, binary, command) })
	t.Run("submitted", func(t *testing.T) { testSubmitted(t, binary, command) })
	t.Run("bank", func(t *testing.T) { testWithABank(t, binary, command) })
	if testWithADatabase != nil {
		t.Run("database", func(t *testing.T) { testWithADatabase(t, binary, command) })
	}
	t.Run("return-to-a-gateway", func(t *testing.T) {
		rig, shop := StartShop(t, binary, time.Minute)
		returnToAGateway(stage{startRunner(t, command, rig.GatewayList()), rig, shop, "return"})
	})
	t.Run("starved-gateway", func(t *testing.T) {
		rig, shop := StartShop(t, binary, time.Minute)
		leaveAStarvedGateway(stage{startRunner(t, command, rig.GatewayList()), rig, shop, "starved"})
	})
	t.Run("shortcuts", func(t *testing.T) { testShortcuts(t, binary, command) })
	t.Run("lease-loss", func(t *testing.T) {
		rig, shop := StartShop(t, binary, 3*time.Second)
		leaseLoss(stage{startRunner(t, command, rig.GatewayList()), rig, shop, "lease-loss"})
	})
}

// A stage is what a scenario plays on. Its name is also its workflow, its record and its order.
type stage struct {
	*runner
	rig  *Rig
	shop *Shop
	name string
}

func (s stage) begin() (job, fn) {
	s.t.Helper()
	j := s.run(object{"id": s.name})
	return j, j.entered()
}

func (s stage) key() object             { return object{"key": s.name} }
func (s stage) qty(n int) object        { return object{"key": s.name, "qty": n} }
func (s stage) value(n int) object      { return object{"key": s.name, "value": n} }
func (s stage) text(text string) object { return object{"order": s.name, "text": text} }

// interfere commits another workflow that overwrites the record.
func (s stage) interfere(value int) {
	s.t.Helper()
	j := s.run(object{"id": s.name + "/other"})
	f := j.entered()
	f.call("put", s.value(value))
	f.finish(nil)
	j.committed()
}

// expect checks the record, and all of the order's effects, once everything is delivered.
func (s stage) expect(value int, effects ...string) {
	s.t.Helper()
	s.rig.Drain(s.t)
	equal(s.t, "the record", s.shop.Value(s.name), value)
	equal(s.t, "the effects", s.shop.Effects(s.name), append([]string{}, effects...))
}

func commit(s stage) {
	equal(s.t, "tools", s.tools, []string{"book", "charge", "email", "get", "put", "quote", "reserve"})
	j, f := s.begin()
	equal(s.t, "branch, attempt and run", []int{f.Branch, f.Attempt, f.Run}, []int{0, 1, 1})
	f.call("reserve", s.qty(3))
	equal(s.t, "its own write", f.call("get", s.key()), 7)
	f.call("charge", s.text("20 €"))
	f.call("book", s.text(""))
	equal(s.t, "the record before the commit", s.shop.Value(s.name), 10)
	equal(s.t, "effects before the commit", s.shop.Effects(s.name), []string{"charge(20 €)"})
	f.finish(object{"left": "seven"})
	done := j.committed()
	equal(s.t, "result", []any{done.Value, done.Repeat, done.Attempts, done.Repairs}, []any{object{"left": "seven"}, false, 1, 0})
	s.expect(7, "charge(20 €)", "book()")
}

func refusal(s stage) {
	j, f := s.begin()
	equal(s.t, "too many", f.tryCall("reserve", s.qty(11)).Error.Type, "refused")
	f.call("reserve", s.qty(10))
	f.finish(nil)
	j.committed()

	j = s.run(object{"id": s.name + "/2"})
	f = j.entered()
	f.call("book", s.text(""))
	f.tryCall("reserve", s.qty(1))
	f.throw()
	equal(s.t, "a refusal that is thrown", j.done().Error.Type, "refused")
	s.expect(0)
}

func abortWithCompensation(s stage) {
	j, f := s.begin()
	f.call("reserve", s.qty(1))
	f.call("charge", s.text("a"))
	f.call("email", s.text(""))
	f.throw()
	equal(s.t, "error", j.done().Error, failure{Type: "own"})
	s.expect(10, "charge(a)", "refund(a)")
	equal(s.t, "outcome", s.order("outcome", object{"id": s.name}).done().State, "ABORTED")
}

func (s stage) bookAndMail(f fn) {
	s.t.Helper()
	f.start(object{"tool": "book", "arguments": s.text(""), "ref": "reference"})
	reference, _ := f.answers()[0].Value.(string)
	f.call("email", s.text("see "+reference))
}

func placeholders(s stage) {
	j, f := s.begin()
	s.bookAndMail(f)
	f.finish(nil)
	j.committed()
	s.expect(10, "book()", "email(see ref-placeholders)")
}

func rememberedSteps(s stage) {
	j, f := s.begin()
	equal(s.t, "a step", f.step("plan", "x", "first"), "first")
	equal(s.t, "its second occurrence", f.step("plan", "x", "second"), "second")
	f.step("decide", f.call("get", s.key()), "from 10")
	f.call("put", s.value(11))
	s.interfere(20)
	f.finish(nil)

	f = j.entered()
	equal(s.t, "the same step", f.step("plan", "x", "again"), "first")
	equal(s.t, "its second occurrence", f.step("plan", "x", "again"), "second")
	equal(s.t, "a third", f.step("plan", "x", "third"), "third")
	equal(s.t, "a step with new input", f.step("decide", f.call("get", s.key()), "from 20"), "from 20")
	f.finish(nil)
	j.committed()
}

func repair(s stage) {
	var quotes atomic.Int64
	s.shop.OnQuote(func() { quotes.Add(1) })
	play := func(f fn) {
		f.call("quote", s.text(""))
		f.call("charge", s.text("kept"))
		read, _ := f.call("get", s.key()).(float64)
		f.call("put", s.value(int(read)+1))
		f.call("book", s.text(""))
	}
	j, f := s.begin()
	play(f)
	s.interfere(20)
	f.finish(nil)

	f = j.entered()
	equal(s.t, "attempt, run and changes", []int{f.Attempt, f.Run, len(f.Changes)}, []int{1, 2, 1})
	equal(s.t, f.Changes[0], strings.Contains(f.Changes[0], "now returns 20"), true)
	before := quotes.Load()
	play(f)
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 1)
	equal(s.t, "quotes during the repair", quotes.Load(), before)
	s.expect(21, "charge(kept)", "book()")
}

// The second run drops a charge, so its booking has another index, and so has its placeholder.
func repairThatDiverges(s stage) {
	j, f := s.begin()
	f.call("get", s.key())
	f.call("charge", s.text("dropped"))
	s.bookAndMail(f)
	f.call("get", s.key())
	s.interfere(20)
	f.finish(nil)

	f = j.entered()
	f.call("get", s.key())
	s.bookAndMail(f)
	f.call("reserve", s.qty(5))
	equal(s.t, "a read that its transcript cannot answer", f.call("get", s.key()), 15)
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 1)
	s.rig.Drain(s.t)
	equal(s.t, "the record", s.shop.Value(s.name), 15)
	equal(s.t, "the effects", slices.Sorted(slices.Values(s.shop.Effects(s.name))),
		[]string{"book()", "charge(dropped)", "email(see ref-" + s.name + ")", "refund(dropped)"})
}

// holdQuotes keeps every quote waiting until release, and counts them.
func (s stage) holdQuotes() (waiting *atomic.Int64, release func()) {
	waiting, released := new(atomic.Int64), make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	s.t.Cleanup(release)
	s.shop.OnQuote(func() {
		waiting.Add(1)
		<-released
	})
	return waiting, release
}

func parallelCalls(s stage) {
	waiting, release := s.holdQuotes()
	j, f := s.begin()
	f.start(call("quote", object{"order": "a"}), call("quote", object{"order": "b"}), call("quote", object{"order": "c"}))
	Await(s.t, "three quotes at once", func() bool { return waiting.Load() >= 3 })
	release()
	equal(s.t, "answers", f.answers(), []answer{{Value: "price of a"}, {Value: "price of b"}, {Value: "price of c"}})
	f.finish(nil)
	j.committed()
}

func scope(s stage) {
	older := s.run(object{"id": s.name, "scope": []string{"stock/" + s.name}})
	f := older.entered()
	younger := s.run(object{"id": s.name + "/younger"})
	g := younger.entered()
	g.call("put", s.value(2))
	g.finish(nil)
	Await(s.t, "the younger to wait at the gate", func() bool {
		status, _ := s.rig.Admin.Status(s.t.Context())
		return status.GetWaiting() > 0
	})
	f.call("put", s.value(1))
	f.finish(nil)
	equal(s.t, "the older came first", older.committed().Epoch < younger.committed().Epoch, true)
	s.expect(2)
}

func branches(s stage) {
	j := s.run(object{"id": s.name, "branches": 2})
	fns := []fn{j.entered(), j.entered()}
	slices.SortFunc(fns, func(a, b fn) int { return a.Branch - b.Branch })
	loser, winner := fns[0], fns[1]
	loser.call("charge", s.text("loser"))
	loser.call("reserve", s.qty(1))
	loser.call("book", s.text("loser"))
	winner.call("reserve", s.qty(2))
	winner.finish("won")
	loser.left()
	done := j.committed()
	equal(s.t, "result", []any{done.Value, done.Branch, done.Repeat}, []any{"won", 1, false})
	s.expect(8, "charge(loser)", "refund(loser)")
}

func repeatOfAnID(s stage) {
	j := s.run(object{"id": s.name, "input": 1})
	f := j.entered()
	f.call("book", s.text(""))
	f.finish("booked")
	first := j.committed()

	again := s.run(object{"id": s.name, "input": 1}).committed()
	equal(s.t, "the repeat", []any{again.Value, again.Epoch, again.Repeat}, []any{"booked", first.Epoch, true})
	equal(s.t, "other input", s.run(object{"id": s.name, "input": 2}).done().Error, failure{Type: "aborted", Code: "ID_REUSED"})
	outcome := s.order("outcome", object{"id": s.name}).done()
	equal(s.t, "outcome", []any{outcome.State, outcome.Epoch}, []any{"COMMITTED", first.Epoch})
	equal(s.t, "an unused id", s.order("outcome", object{"id": "unused"}).done().State, "UNKNOWN")
	s.expect(10, "book()")
}

func typedErrors(s stage) {
	j, f := s.begin()
	equal(s.t, "no such tool", f.tryCall("teleport", object{}).Error, failure{Type: "call", Code: "UNKNOWN_TOOL"})
	equal(s.t, "bad arguments", f.tryCall("get", object{"key": 1}).Error, failure{Type: "call", Code: "INVALID"})
	equal(s.t, "carrying on", f.call("get", s.key()), 10)
	f.throw()
	equal(s.t, "a failed call that is thrown", j.done().Error, failure{Type: "call", Code: "INVALID"})
}

func timeout(s stage) {
	j := s.run(object{"id": s.name, "timeout_ms": 300})
	done := j.next(func(e event) bool { return j.owns(e) && e.Event == "done" })
	equal(s.t, "error", done.Error, failure{Type: "aborted", Code: "DEADLINE"})
}

// Nobody knows which gateway the runner is on, so each of them takes its turn.
func resumeAfterAKill(s stage) {
	j, f := s.begin()
	f.call("charge", s.text("once"))
	f.call("reserve", s.qty(1))
	s.bookAndMail(f)
	waiting, release := s.holdQuotes()
	f.start(call("quote", s.text("")))
	Await(s.t, "a call in flight", func() bool { return waiting.Load() > 0 })
	s.rig.Restart(s.t, s.rig.Gateways[0])
	s.rig.Gateways[1].Kill()
	release()
	equal(s.t, "the call that was in flight", f.answers(), []answer{{Value: "price of " + s.name}})
	equal(s.t, "its own write", f.call("get", s.key()), 9)
	s.rig.Restart(s.t, s.rig.Gateways[1])
	s.rig.Gateways[0].Kill()
	f.finish(nil)
	done := j.committed()
	s.rig.Restart(s.t, s.rig.Gateways[0])
	equal(s.t, "attempts and repairs", []int{done.Attempts, done.Repairs}, []int{1, 0})
	s.expect(9, "charge(once)", "book()", "email(see ref-"+s.name+")")
}

func resumeAsksNothingTwice(s stage) {
	var quotes atomic.Int64
	s.shop.OnQuote(func() { quotes.Add(1) })
	j, f := s.begin()
	f.call("quote", s.text(""))
	before := quotes.Load()
	for _, gateway := range s.rig.Gateways {
		s.rig.Restart(s.t, gateway)
	}
	f.finish(nil)
	equal(s.t, "repairs", j.committed().Repairs, 0)
	equal(s.t, "quotes", quotes.Load(), before)
}

// The receipts of these reads do not all fit in the Begin that resumes the attempt.
func resumeAfterLargeReads(s stage) {
	const size = 250_000
	s.shop.PadQuotes(size)
	defer s.shop.PadQuotes(0)
	j, f := s.begin()
	for range workstream.MaxMessageBytes/size + 1 {
		f.call("quote", s.text(""))
	}
	f.call("reserve", s.qty(1))
	for _, gateway := range s.rig.Gateways {
		s.rig.Restart(s.t, gateway)
	}
	f.finish(nil)
	done := j.committed()
	equal(s.t, "attempts and repairs", []int{done.Attempts, done.Repairs}, []int{1, 0})
	s.expect(9)
}

func resumeAfterSilence(s stage) {
	j, f := s.begin()
	for _, gateway := range s.rig.Gateways {
		gateway.Pause()
		f.call("reserve", s.qty(1))
		gateway.Resume()
	}
	f.finish(nil)
	equal(s.t, "attempts", j.committed().Attempts, 1)
	s.expect(8)
}

// A busy machine can lose this short lease unasked, so any attempt may be cut short.
func leaseLoss(s stage) {
	j := s.run(object{"id": s.name, "max_attempts": 20})
	served := func(f fn, tool string) bool {
		f.start(call(tool, s.text("")))
		e := f.next(f.owns)
		return e.Event == "answered" && e.Answers[0].Error == failure{}
	}
	f := j.entered()
	for !served(f, "book") || !served(f, "charge") {
		f = j.entered()
	}
	must(s.t, s.process.Signal(syscall.SIGSTOP))
	s.rig.Drain(s.t)
	undone := s.shop.Effects(s.name)
	equal(s.t, "refunds while it is paused", 2*strings.Count(strings.Join(undone, ""), "refund"), len(undone))
	must(s.t, s.process.Signal(syscall.SIGCONT))
	f.left()

	e := j.next(j.owns)
	equal(s.t, "what follows", []any{e.Event, e.Attempt, e.Run}, []any{"entered", f.Attempt + 1, 1})
	for ; e.Event == "entered"; e = j.next(j.owns) {
		if f := (fn{s.runner, e}); served(f, "book") {
			f.finish(nil)
		}
	}
	equal(s.t, "error", e.Error, failure{})
	s.expect(10, append(undone, "book()")...)
}
