package run_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
)

// These tests hold that the check of a decline does no harm of its own.

// audited is an invoice that remembers the fees which were undone.
type audited struct {
	*invoice
	once    bool // it refuses a second fee, even if the first was undone
	version int  // rises with each fee and each undo. Unless once is set, the tool paid shows it
}

func (r *rig) serveAudited(once bool) *audited {
	v := &audited{invoice: r.serveInvoice(), once: once}
	r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": v})
	return v
}

func (v *audited) Send(ctx context.Context, deadline time.Time, c *driver.Call) driver.Answer {
	answer := v.invoice.Send(ctx, deadline, c)
	v.lock.Lock()
	defer v.lock.Unlock()
	switch {
	case c.Tool.Name == "add_fee" && v.once && v.version > 0 && !c.Undo:
		return driver.Answer{Kind: driver.Refused, Reason: "that fee exists already"}
	case c.Tool.Name == "add_fee":
		v.version++
	case c.Tool.Name == "paid" && !v.once:
		answer.Value = fmt.Append(nil, v.version)
	}
	return answer
}

// declineOnOneFee plays a function that makes its reads and adds a fee, at a service that takes each fee only once.
func declineOnOneFee(t *testing.T, reads ...string) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(true)
		a, end := r.begin("a"), "REPAIR"
		for ; end == "REPAIR"; end = a.decline() {
			for _, tool := range reads {
				a.call(tool, "ann", 0)
			}
			r.want("the fee is refused", a.call("add_fee", "ann", 0) == "REFUSED", false)
		}
		r.want("the end", end, "ABORTED REQUESTED")
	})
}

func TestAFunctionWithOneReadIsNotRefusedBecauseOfItsDeclinesCheck(t *testing.T) {
	declineOnOneFee(t, "paid")
}

func TestAFunctionWithTwoReadsIsNotRefusedBecauseOfItsDeclinesCheck(t *testing.T) {
	declineOnOneFee(t, "paid", "shipped")
}

func TestAFunctionWithAReadAndARecordIsNotRefusedBecauseOfItsDeclinesCheck(t *testing.T) {
	declineOnOneFee(t, "paid", "get")
}

// The customer's refusal has a request id, so the pass undoes nothing. It is the next run's fee that replaces the first.
func TestNoRunCommitsOnTheTraceOfACallThatTheRepairAfterACheckHasReplaced(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(false)
		a, end := r.begin("a"), "REPAIR"
		for end == "REPAIR" {
			a.call("customer", "ann", 0)
			if hadFee := a.call("paid", "ann", 0) != "0"; hadFee {
				end = a.commit()
				continue
			}
			a.callFresh("add_fee", "ann", 0)
			end = a.decline()
		}
		r.want("it has committed", strings.HasPrefix(end, "COMMITTED"), false)
	})
}

// Another program ships the parcel after the run has read it.
func TestADeclineOnARefusalAndACallOnTopOfItEndsInOneRun(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		v, a := r.serveAudited(false), r.begin("a")
		a.call("shipped", "ann", 0)
		a.call("refund", "ann", 0)
		a.callFresh("add_fee", "ann", 0)
		a.call("paid", "ann", 0)
		v.shipped = true
		a.wantDecline("add_fee", "paid", "refund", "shipped")
	})
}

func TestADeclineOnABusyBalanceAndARecordThatIsNewInEachRunEnds(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a, end := r.begin("a"), "REPAIR"
		for ; end == "REPAIR"; end = a.decline() {
			a.call("profile", "cy", 0)
			a.call("get", a.call("balance", "ann", 0), 0)
			r.move("ann", 1)
		}
		r.want("the end", end, "ABORTED REQUESTED")
		r.want("what is unchecked", a.attempt.Outcome().Unchecked, []string{"balance", "profile"})
	})
}

// The first run's balance moves by itself. In the second, a workflow notes a payment after that has been made.
func TestADeclineDoesNotJoinABalanceThatHasMovedToALaterCommit(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a, told := r.begin("a"), ""
		for end := "REPAIR"; end == "REPAIR"; end = a.decline() {
			a.call("profile", "cy", 0)
			switch told = a.call("balance", "ann", 0); a.run {
			case 1:
				r.move("ann", 1)
				continue
			case 2:
				r.move("ann", 100)
				r.committed("webhook", "put", "note", 1)
			}
			a.call("get", "note", 0)
		}
		r.want("the balance that it declined on", told, 101)
	})
}

// The call's arguments differ in each run, as by a time, but the service knows it for a duplicate.
func TestNoRunCommitsOnSuchARefusalOfACallWithOtherArguments(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(true)
		a, end := r.begin("a"), "REPAIR"
		for run := 0; end == "REPAIR"; run++ {
			a.call("paid", "ann", 0)
			fee := a.call("add_fee", "ann", run)
			a.call("shipped", "ann", 0)
			if fee == "REFUSED" {
				end = a.commit()
			} else {
				end = a.decline()
			}
		}
		r.want("it has committed", strings.HasPrefix(end, "COMMITTED"), false)
	})
}

func TestNoRunCommitsOnAReadThatShowsWhatItsDeclinesCheckHasUndone(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(false)
		a, end := r.begin("a"), "REPAIR"
		for end == "REPAIR" {
			if hadFee := a.call("paid", "ann", 0) != "0"; hadFee {
				end = a.commit()
				continue
			}
			a.call("add_fee", "ann", 0)
			a.call("shipped", "ann", 0)
			end = a.decline()
		}
		r.want("it has committed", strings.HasPrefix(end, "COMMITTED"), false)
	})
}

// Another program pays into the account during every run.
func TestADeclineOnABusyBalanceEnds(t *testing.T) {
	for _, next := range []string{"get", "balance"} {
		onRig(t, "", func(r *rig) {
			a, end := r.begin("a"), "REPAIR"
			for ; end == "REPAIR" && a.run <= 50; end = a.decline() {
				a.call("balance", "ann", 0)
				a.call(next, "bob", 0)
				r.move("ann", 1)
			}
			r.want("the end after "+next, end, "ABORTED REQUESTED")
		})
	}
}

// declineAfterANo plays a function that reads an invoice, adds a fee, does the rest, and asks about that fee's id.
// A run that gets another id would ask again.
func (r *rig) declineAfterANo(rest func(*agent)) {
	run := func(a *agent) string {
		a.call("paid", "ann", 0)
		fee := a.call("add_fee", "ann", 0)
		rest(a)
		return fee
	}
	a := r.take()
	fee := run(a)
	r.must(a.ask(fee, func() {}))
	end := "REPAIR"
	for a = r.take(); end == "REPAIR"; end = a.decline() {
		r.want("the fee", run(a), fee)
	}
	r.want("the end", end, "ABORTED REQUESTED")
}

func TestAPersonWhoSaysNoIsNotAskedAgainThoughTheOneReadHasAVersion(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(false)
		r.declineAfterANo(func(*agent) {})
	})
}

func TestAWorkflowEndsWithItsOwnErrorAfterANoThoughOneOfTwoReadsHasAVersion(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(false)
		r.declineAfterANo(func(a *agent) { a.call("shipped", "ann", 0) })
	})
}

func TestAPersonWhoSaysNoIsNotAskedAgainThoughARecordIsBusy(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveInvoice()
		changes := 0
		r.declineAfterANo(func(a *agent) {
			a.call("get", "x", 0)
			if changes++; changes <= 2 { // once on each side of the wait
				r.commitAside("put", "x", changes)
			}
		})
	})
}
