package run_test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/table"
)

// shop is a service with one order number. It answers the tools of the invoice: paid looks for the order, and add_fee opens it.
type shop struct {
	*company
	declared   bool // its tool has undo_leaves_trace = true
	silent     bool // its tool lacks that key
	glances    bool // its read has isolation = "snapshot"
	keepsTrace bool // a cancelled order is still found, and its number stays taken
	rivalAfter int  // unless 0, another program opens the order after so many have been cancelled
	open       bool
	cancelled  int
	said       []string
}

func (s *shop) Send(_ context.Context, _ time.Time, c *driver.Call) driver.Answer {
	s.lock.Lock()
	defer s.lock.Unlock()
	taken := s.open || s.keepsTrace && s.cancelled > 0
	answer := driver.Answer{Kind: driver.Done, Value: []byte("null")}
	switch {
	case c.Tool.Name == "paid":
		answer.Value = fmt.Append(nil, taken)
	case c.Undo:
		s.cancelled++
		s.open = s.cancelled == s.rivalAfter
	case taken:
		answer = driver.Answer{Kind: driver.Refused, Reason: "duplicate"}
	default:
		s.open = true
	}
	s.said = append(s.said, fmt.Sprint(c.Tool.Name, c.Undo, string(c.Arguments), answer.Kind, string(answer.Value)))
	return answer
}

// The shop refuses a number that is taken, and otherwise opens a new order.
var declaredInvoiceTools = regexp.MustCompile(`(add_fee = .*undo_leaves_trace = )false`).ReplaceAllString(invoiceTools, "${1}true, never_returns_undone = true")

func (s *shop) serve(t *testing.T, story func(*rig)) {
	tools := invoiceTools
	if s.declared {
		tools = declaredInvoiceTools
	} else if s.silent {
		tools = strings.Replace(declaredInvoiceTools, "undo_leaves_trace = true,", "", 1)
	}
	if s.glances {
		tools = strings.Replace(tools, "paid = {", `paid = { isolation = "snapshot",`, 1)
	}
	onRig(t, tools, func(r *rig) {
		s.company = r.company
		r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": s})
		story(r)
	})
}

// orderOnce plays a function that opens its order unless that exists, and is repaired because another workflow changes the price.
// It learns that the order exists from a read or from a refusal.
func orderOnce(t *testing.T, s *shop, looksFirst bool) (end string) {
	s.serve(t, func(r *rig) {
		r.committed("first price", "put", "price", 1)
		a := r.begin("a")
		for end = "REPAIR"; end == "REPAIR"; end = a.commit() {
			price := len(a.call("get", "price", 0))
			if !looksFirst || a.call("paid", "ann", 0) == "false" {
				a.call("add_fee", "ann", price)
			}
			if a.run == 1 {
				r.committed("second price", "put", "price", 10)
			}
		}
	})
	return end
}

func TestNoRunCommitsOnTheTraceOfACallThatARepairHasUndone(t *testing.T) {
	for _, looksFirst := range []bool{false, true} {
		s := &shop{keepsTrace: true, silent: true}
		if end := orderOnce(t, s, looksFirst); end == "COMMITTED" && !s.open {
			t.Errorf("it has committed with no open order, after %q", s.said)
		}
	}
}

func TestARepairCommitsWithItsOrderIfTheUndoLeavesNoTrace(t *testing.T) {
	for _, looksFirst := range []bool{false, true} {
		s := &shop{}
		if end := orderOnce(t, s, looksFirst); end != "COMMITTED" || !s.open {
			t.Errorf("the end is %s, after %q", end, s.said)
		}
	}
}

// Here the undo leaves nothing, and the order that the last run finds is another program's. So that run is right, and must commit.
func TestARepairCommitsOnAnotherProgramsOrderThatLooksLikeATrace(t *testing.T) {
	for _, looksFirst := range []bool{false, true} {
		traced := &shop{keepsTrace: true}
		orderOnce(t, traced, looksFirst)
		s := &shop{rivalAfter: 1}
		if end := orderOnce(t, s, looksFirst); end != "COMMITTED" || !s.open || fmt.Sprint(s.said) != fmt.Sprint(traced.said) {
			t.Errorf("the end is %s, after\n%q, and a service that keeps a trace says\n%q", end, s.said, traced.said)
		}
	}
}

const metTrace = "ABORTED SERVICE_FAILED"

func declaredShop() *shop { return &shop{keepsTrace: true, declared: true} }

// reload replaces the state machine with one that is loaded from its checkpoint. It can be called once.
func (r *rig) reload() table.Memory {
	r.pass(time.Second)
	r.mu.Lock()
	defer r.mu.Unlock()
	store := table.Memory{}
	r.machine.StartCheckpoint(store.Put)
	for !r.machine.StepCheckpoint(1000) {
	}
	r.machine = txn.Load(store)
	return store
}

func TestNoRepairCommitsOnADeclaredTrace(t *testing.T) {
	for _, looksFirst := range []bool{false, true} {
		s := declaredShop()
		if end := orderOnce(t, s, looksFirst); end != metTrace {
			t.Errorf("the end is %s, after %q", end, s.said)
		}
	}
}

func TestNoLaterAttemptCommitsOnADeclaredTrace(t *testing.T) {
	for name, end := range map[string]func(*agent){"abort": (*agent).abort, "decline": func(a *agent) { a.decline() }} {
		t.Run(name, func(t *testing.T) {
			declaredShop().serve(t, func(r *rig) {
				a := r.begin("a")
				a.call("add_fee", "ann", 1)
				end(a)
				r.reload()
				r.pass(2 * time.Minute)
				a = a.retry()
				r.want("the next attempt finds the cancelled order", a.call("paid", "ann", 0), "true")
				r.want("its commit", a.commit(), metTrace)
				r.want("retryable", a.attempt.Outcome().Error.Retryable, false)
				r.putAndCommit("b")
			})
		})
	}
}

func TestNoWorkflowCommitsOnADeclaredTraceThatWasLeftWhileItWaited(t *testing.T) {
	for name, pauses := range map[string]bool{"pause": true, "approval": false} {
		t.Run(name, func(t *testing.T) {
			declaredShop().serve(t, func(r *rig) {
				a := r.take()
				r.want("the first look", a.call("paid", "ann", 0), "false")
				a.call("add_fee", "ann", 1)
				a.waitForPerson(pauses, func() { r.committed("reader", "paid", "ann", 0) })
				a = r.take()
				r.want("the second look", a.call("paid", "ann", 0), "true")
				r.want("the end", a.finishAfterWait(pauses), metTrace)
			})
		})
	}
}

func TestADeclaredTraceCostsNothingUntilItsCallIsUndone(t *testing.T) {
	s := declaredShop()
	s.serve(t, func(r *rig) {
		a := r.begin("a")
		for _, end := range []string{"REPAIR", "COMMITTED"} {
			r.want("the look", a.call("paid", "ann", 0), "false")
			a.call("add_fee", "ann", 1)
			a.call("get", "price", 0)
			a.call("put", "total", 1)
			if end == "REPAIR" {
				r.committed("rival", "put", "price", 2)
			}
			r.want("the end of the run", a.commit(), end)
		}
		r.want("the order is open", s.open, true)
	})
}

func TestADeclaredTraceIsForgottenWithItsOutcome(t *testing.T) {
	declaredShop().serve(t, func(r *rig) {
		a := r.begin("a")
		a.call("add_fee", "ann", 1)
		a.abort()
		r.apply(&wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}, r.config.Runtime.OutcomeMemory)
		r.pass(5 * time.Minute)
		a = a.retry()
		a.call("paid", "ann", 0)
		r.want("a new workflow with that id", a.commit(), "COMMITTED")
	})
}

func TestATraceCannotBeDeclaredWhileACallStands(t *testing.T) {
	(&shop{keepsTrace: true}).serve(t, func(r *rig) {
		text := companyConfig + declaredInvoiceTools
		declared, err := catalog.Parse("test", []byte(text))
		r.must(err)
		declare := func() *api.Error {
			change := &wire.Configure{Request: &api.ConfigureRequest{Text: text}, Settings: declared.Settings()}
			declared.MarkRestated(change.Settings.Routes, r.config)
			return (<-r.apply(&wire.Command{Body: &wire.Command_Configure{Configure: change}}, 0)).Error
		}
		a := r.begin("a")
		a.call("add_fee", "ann", 1)
		a.call("ship", "ann", 1)
		commit := a.startCommit()
		r.want("the commit waits", commit.waits(), true)
		r.want("the change while the call stands", declare().GetCode(), api.Error_INVALID)
		r.approve()
		r.want("the end", commit.result(), "COMMITTED")
		r.pass(time.Second)
		r.want("the change afterwards", declare(), (*api.Error)(nil))
	})
}

// This service's answers leave a cancelled order out, so the second attempt is right to commit.
func TestASubmissionWithADeclaredTraceOutlivesItsWorker(t *testing.T) {
	s := &shop{declared: true}
	s.serve(t, func(r *rig) {
		r.take().call("add_fee", "ann", 1)
		r.pass(time.Minute) // with no heartbeat from the worker
		r.want("the order is open after the death", s.open, false)
		a := r.take()
		a.call("add_fee", "ann", 1)
		r.want("the next attempt", a.commit(), "COMMITTED")
	})
}

// retry begins the next attempt of an agent's id.
func (a *agent) retry() *agent {
	next := &agent{rig: a.rig, request: &api.BeginRequest{Workflow: a.request.Workflow, Attempt: a.request.Attempt + 1}, run: 1}
	next.open()
	return next
}

func (a *agent) lookAndOrder() {
	if a.call("paid", "ann", 0) == "false" {
		a.call("add_fee", "ann", 1)
	}
}

func TestASubmissionThatLooksFirstOutlivesTwoWorkersUnlessItsAnswerIsNew(t *testing.T) {
	for keepsTrace, want := range map[bool]string{false: "COMMITTED true", true: metTrace + " false"} {
		s := &shop{declared: true, keepsTrace: keepsTrace}
		s.serve(t, func(r *rig) {
			for death := range 2 {
				r.take().lookAndOrder()
				r.sleep(5 * time.Minute)
				if r.sleep(5 * time.Minute); death == 0 {
					r.reload()
				}
			}
			a := r.take()
			a.lookAndOrder()
			r.want("the end, and whether the order is open", fmt.Sprint(a.commit(), " ", s.open), want)
		})
	}
}

// The read finds an order each time. Before the rival's refund that is another's, and afterwards it may be only the trace.
func TestAnAnswerIsNoLongerKnownOnceAnotherWorkflowHasCommittedOnItsResources(t *testing.T) {
	for _, rivalComes := range []string{"never", "before the call", "after the undo", "after a restart", "elsewhere"} {
		onRig(t, declaredInvoiceTools, func(r *rig) {
			r.serveInvoice().paid = true
			refund := func(now, customer string) {
				if now == rivalComes {
					r.committed("rival", "refund", customer, 0)
				}
			}
			a := r.begin("a")
			a.call("paid", "ann", 0)
			refund("before the call", "ann")
			a.call("add_fee", "ann", 1)
			a.abort()
			refund("after the undo", "ann")
			refund("elsewhere", "bob")
			r.reload()
			refund("after a restart", "ann")
			r.pass(90 * time.Second) // which is longer than changes are remembered
			a = a.retry()
			r.want("the read", a.call("paid", "ann", 0), true)
			want := metTrace
			if rivalComes == "never" || rivalComes == "elsewhere" {
				want = "COMMITTED"
			}
			r.want("if a rival comes "+rivalComes, a.commit(), want)
		})
	}
}

func TestAnAnswerFromAfterAnUndoDoesNotBecomeKnownBeneathTheNextCall(t *testing.T) {
	declaredShop().serve(t, func(r *rig) {
		a := r.begin("a")
		for _, found := range []bool{false, true} {
			r.want("the read", a.call("paid", "ann", 0), found)
			a.call("add_fee", "ann", 1)
			a.abort()
			a = a.retry()
		}
		a.call("paid", "ann", 0)
		r.want("the end", a.commit(), metTrace)
	})
}

func TestNoRunDeclinesOrPausesOnATrace(t *testing.T) {
	for _, pauses := range []bool{false, true} {
		declaredShop().serve(t, func(r *rig) {
			r.take().lookAndOrder()
			r.sleep(time.Minute)
			a := r.take()
			if a.lookAndOrder(); !pauses {
				r.want("the decline", a.decline(), metTrace)
				return
			}
			a.pause()
			s := r.submission()
			r.want("it is parked for the trace", []any{s.State, strings.Contains(s.Reason, "undo_leaves_trace")}, []any{api.Submission_PARKED, true})
		})
	}
}

func TestATraceOutlivesItsPlaceInMemory(t *testing.T) {
	declaredShop().serve(t, func(r *rig) {
		a := r.begin("a")
		a.call("add_fee", "ann", 1)
		a.abort()
		r.pass(time.Hour)
		for key := range r.reload() {
			r.want("a trace is loaded", key[0] == 'V', false)
		}
		a = a.retry()
		r.want("the duplicate", a.call("add_fee", "ann", 1), "REFUSED")
		r.want("the end", a.commit(), metTrace)
	})
}

// The service answers every insurance with the same value, by which its undo names it.
func TestNoRunCommitsOnACallThatItsServiceAnswersWithOneThatWasUndone(t *testing.T) {
	const tool = `insure = { service = "company", tier = "reversible", undo_leaves_trace = true, resources = [], request.path = "/", undo.path = "/{key}/{@result}" }`
	for _, c := range []struct {
		parcel    string
		newResult bool
		end       string
	}{{"ann", false, metTrace}, {"ann", true, "COMMITTED"}, {"bob", false, "COMMITTED"}} {
		onRig(t, tool, func(r *rig) {
			v, a := r.serveInvoice(), r.begin("a")
			a.call("insure", "ann", 1)
			a.abort()
			v.shipped = c.newResult
			a = a.retry()
			a.call("insure", c.parcel, 2)
			r.want(fmt.Sprint(c), a.commit(), c.end)
		})
	}
}

// Other workflows write other records meanwhile, so only its refreshes keep the read from growing too old.
func TestAWorkflowThatThinksForLongCommitsWithoutUndoingACallThatLeavesATrace(t *testing.T) {
	for _, thinks := range []string{"before its order", "after its order", "both times"} {
		s := &shop{declared: true, keepsTrace: true}
		s.serve(t, func(r *rig) {
			a, others := r.begin("a"), 0
			think := func(unless string) {
				for i := 0; i < 4 && thinks != unless; i++ {
					others++
					r.committed(fmt.Sprint("other", others), "put", fmt.Sprint("item", others), 1)
					r.pass(r.gateway.Runner.RefreshEvery())
					a.attempt.Refresh(r.Context())
				}
			}
			r.want("it has an order", a.call("paid", "ann", 0), false)
			think("after its order")
			a.call("add_fee", "ann", 1)
			think("before its order")
			if end := a.commit(); end != "COMMITTED" || s.cancelled != 0 {
				r.Errorf("one that thinks %s gets %s, after %d undos", thinks, end, s.cancelled)
			}
		})
	}
}

func orderTool(more string) string {
	return `order = { service = "company", tier = "reversible", undo_leaves_trace = true, resources = ["po/{key}"], request.path = "/", ` + more + ` }`
}

// The service gives every order the same result.
func TestACallIsKeptOnlyIfItsUndoIsKnownToDifferFromOneThatWasMade(t *testing.T) {
	for _, c := range []struct{ undo, key, end string }{
		{`undo.path = "/{key}/cancel"`, "ann", metTrace},
		{`undo.path = "/{key}/cancel"`, "bob", "COMMITTED"},
		{`undo.path = "/cancel"`, "ann", metTrace},
		{`undo = { path = "/{key}/cancel", body = { units = "{n}" } }`, "ann", metTrace},
		{`undo.path = "/{@key}/cancel"`, "ann", "COMMITTED"},
		{`undo.path = "/{key}/cancel", never_returns_undone = true`, "ann", "COMMITTED"},
	} {
		onRig(t, orderTool(c.undo), func(r *rig) {
			a := r.begin("a")
			a.call("order", "ann", 1)
			a.abort()
			a = a.retry()
			a.call("order", c.key, 2)
			r.want(fmt.Sprint(c), a.commit(), c.end)
		})
	}
}

// supplier answers each order with the next of its ids, and waits for that.
type supplier struct {
	driver.Unsupported
	ids chan string
}

func (s supplier) Send(_ context.Context, _ time.Time, c *driver.Call) driver.Answer {
	if c.Undo {
		return driver.Answer{Kind: driver.Done}
	}
	return driver.Answer{Kind: driver.Done, Value: []byte(<-s.ids)}
}

func TestACallThatIsAnsweredAfterItsAbortIsKnownByThatAnswer(t *testing.T) {
	for _, c := range []struct{ more, id, end string }{{"", "1", metTrace}, {"", "2", "COMMITTED"}, {", never_returns_undone = true", "1", "COMMITTED"}} {
		onRig(t, orderTool(`undo.path = "/{@result}/cancel"`+c.more), func(r *rig) {
			s, a := supplier{ids: make(chan string, 1)}, r.begin("a")
			r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": s})
			a.startCall("order", "ann", 1)
			a.abort()
			s.ids <- "1"
			r.pass(time.Second)
			s.ids <- c.id
			a = a.retry()
			r.want("the second order", a.call("order", "ann", 1), c.id)
			r.want(fmt.Sprint(c), a.commit(), c.end)
		})
	}
}

// The supplier answers with the same order, whose version its undo has raised.
func TestOnlyItsPathTellsAnUndoApartIfThatNamesSomething(t *testing.T) {
	for path, end := range map[string]string{"/{key}/cancel": metTrace, "/{@result.id}/cancel": metTrace, "/{@result.version}/cancel": "COMMITTED"} {
		onRig(t, orderTool(`undo = { path = "`+path+`", body = { version = "{@result.version}" } }`), func(r *rig) {
			s := supplier{ids: make(chan string, 2)}
			s.ids <- `{"id":7,"version":1}`
			s.ids <- `{"id":7,"version":2}`
			r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": s})
			a := r.begin("a")
			a.call("order", "ann", 1)
			a.abort()
			a = a.retry()
			a.call("order", "ann", 2)
			r.want(path, a.commit(), end)
		})
	}
}

func TestAVersionInAnUndosBodyDoesNotPassForAnID(t *testing.T) {
	onRig(t, orderTool(`undo = { path = "/cancel", body = { number = "{key}", version = "{@result.version}" } }`), func(r *rig) {
		s := supplier{ids: make(chan string, 2)}
		s.ids <- `{"version":1}`
		s.ids <- `{"version":2}`
		r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": s})
		a := r.begin("a")
		a.call("order", "ann", 1)
		a.abort()
		a = a.retry()
		a.call("order", "ann", 1)
		r.want("the commit on the cancelled order", a.commit(), metTrace)
	})
}

func TestOnlyAnIDTellsApartTwoUndosWithAConstantPath(t *testing.T) {
	for _, c := range []struct{ body, result, end string }{
		{`{ order = "{@result.ref}" }`, `{"ref":#,"units":1}`, "COMMITTED"},
		{`{ customer = "{key}", order = "{@result.id}" }`, `{"id":#}`, "COMMITTED"},
		{`{ customer = "{key}", order = "{@result.data.orderID}" }`, `{"data":{"orderID":#}}`, "COMMITTED"},
		{`{ order = "{@result.id}", version = "{@result.version}" }`, `{"id":#,"version":1}`, "COMMITTED"},
		{`{ order = "{@result.id}", version = "{@result.version}" }`, `{"id":7,"version":#}`, metTrace},
		{`{ order = "{@result.number}", version = "{@result.version_id}" }`, `{"number":7,"version_id":#}`, metTrace},
		{`"{@arguments}", headers.If-Match = "{@result.version}"`, `{"version":#}`, metTrace},
		{`"{@result}"`, `"o#"`, "COMMITTED"},
		{`"{@result}"`, `{"orders":[{"order_id":#,"customer":{"id":7}}]}`, "COMMITTED"},
		{`"{@result}"`, `{"order":{"order_id":7,"request_id":#,"event":{"id":#}}}`, metTrace},
		{`"{@result}"`, `[7,#]`, metTrace},
	} {
		onRig(t, orderTool(`undo = { path = "/cancel", body = `+c.body+` }`), func(r *rig) {
			s := supplier{ids: make(chan string, 2)}
			s.ids <- strings.ReplaceAll(c.result, "#", "1")
			s.ids <- strings.ReplaceAll(c.result, "#", "2")
			r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": s})
			a := r.begin("a")
			a.call("order", "ann", 1)
			a.abort()
			a = a.retry()
			a.call("order", "ann", 1)
			r.want(fmt.Sprint(c), a.commit(), c.end)
		})
	}
}
