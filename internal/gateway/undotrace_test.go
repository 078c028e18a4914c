package gateway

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
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/table"
)

// shop is a service with one order number. It answers the tools of the invoice: paid looks for the order, and add_fee opens it.
type shop struct {
	*company
	declared   bool // its tool has undo_leaves_trace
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

var declaredInvoiceTools = regexp.MustCompile(`(add_fee = .*undo_leaves_trace = )false`).ReplaceAllString(invoiceTools, "${1}true")

func (s *shop) serve(t *testing.T, story func(*rig)) {
	tools := invoiceTools
	if s.declared {
		tools = declaredInvoiceTools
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
	if knownbug.Open(t, "repair-commits-on-its-own-undo") {
		return
	}
	for _, looksFirst := range []bool{false, true} {
		s := &shop{keepsTrace: true}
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
func (r *rig) reload() {
	r.pass(time.Second)
	r.mu.Lock()
	defer r.mu.Unlock()
	store := table.Memory{}
	r.machine.StartCheckpoint(store.Put)
	for !r.machine.StepCheckpoint(1000) {
	}
	r.machine = txn.Load(store)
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
				a = &agent{rig: r, request: a.request, run: 1}
				a.request.Attempt++
				a.open()
				r.want("the next attempt finds the cancelled order", a.call("paid", "ann", 0), "true")
				r.want("its commit", a.commit(), metTrace)
				r.want("retryable", a.attempt.outcome.Error.Retryable, false)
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

func TestADeclineWhoseCheckLeavesADeclaredTraceEndsWithItsOwnReason(t *testing.T) {
	s := &shop{declared: true}
	s.serve(t, func(r *rig) {
		a := r.begin("a")
		a.call("paid", "ann", 0)
		a.call("add_fee", "ann", 1)
		a.call("paid", "bob", 0)
		r.want("the end", a.decline(), "ABORTED REQUESTED")
		r.want("the requests", strings.HasPrefix(s.said[len(s.said)-1], "paid"), true) // the check has undone the call
	})
}

func TestADeclaredTraceIsForgottenWithItsOutcome(t *testing.T) {
	declaredShop().serve(t, func(r *rig) {
		a := r.begin("a")
		a.call("add_fee", "ann", 1)
		a.abort()
		r.apply(&wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}, r.config.Runtime.OutcomeMemory)
		r.pass(2 * time.Minute)
		a = &agent{rig: r, request: a.request, run: 1}
		a.request.Attempt++
		a.open()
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
	if knownbug.Open(t, "declared-trace-fails-a-submission-for-good") {
		return
	}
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
