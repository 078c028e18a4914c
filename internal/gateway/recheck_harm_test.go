package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/lab/knownbug"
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

// Another program marks the invoice as paid, so the function must run again after its fee has been undone.
func TestNoRunCommitsOnARefusalThatItsDeclinesCheckHasCaused(t *testing.T) {
	for _, fresh := range []int{0, 1} {
		for name, finish := range map[string]func(*agent) string{"commit": (*agent).commit, "decline": (*agent).declineOtherwise} {
			onRig(t, invoiceTools, func(r *rig) {
				v, a := r.serveAudited(true), r.begin("a")
				run := func(n int) string {
					a.call("paid", "ann", 0)
					a.call("shipped", "ann", 0)
					return a.call("add_fee", "ann", n)
				}
				run(0)
				v.paid = true
				r.want("the decline", a.decline(), "REPAIR")
				r.want("the second fee", run(fresh), "REFUSED")
				r.want("the "+name, finish(a), "ABORTED SERVICE_FAILED")
			})
		}
	}
}

func TestARunThatMakesTheUndoneCallAgainMayCommit(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		v, a := r.serveInvoice(), r.begin("a")
		run := func() {
			a.call("paid", "ann", 0)
			a.call("add_fee", "ann", 0)
			a.call("shipped", "ann", 0)
		}
		run()
		v.paid = true
		r.want("the decline", a.decline(), "REPAIR")
		run()
		r.want("the commit", a.commit(), "COMMITTED")
		r.want("the fees", v.fees, 1)
	})
}

func (a *agent) declineOtherwise() string {
	return a.startEnd(&api.CommitRequest{Decline: "there is a fee already"}).result()
}

// The first run finds no fee, adds one and declines. The next finds the trace of that fee.
func TestNoRunEndsOnTheTraceOfItsDeclinesCheck(t *testing.T) {
	for name, finish := range map[string]func(*agent) string{
		"another reason":                        (*agent).declineOtherwise,
		"a reason that begins as the first did": (*agent).decline,
		"another call of the tool": func(a *agent) string {
			a.call("add_fee", "ann", 2)
			return a.commit()
		},
		"a Begin with no incarnation": func(a *agent) string {
			a.request.Receipts, a.calls, a.reported = nil, nil, 0
			a.open()
			a.call("paid", "ann", 0)
			return a.commit()
		},
		"another gateway": func(a *agent) string {
			a.resume()
			end := a.commit()
			for ; end == "REPAIR"; end = a.commit() {
				a.call("paid", "ann", 0)
			}
			return end
		},
	} {
		onRig(t, invoiceTools, func(r *rig) {
			r.serveAudited(false)
			a := r.begin("a")
			a.call("paid", "ann", 0)
			a.call("add_fee", "ann", 1)
			a.call("shipped", "ann", 0)
			r.want("the decline", a.decline(), "REPAIR")
			r.want("it finds a fee", a.call("paid", "ann", 0) != "0", true)
			r.want("the end with "+name, finish(a), "ABORTED SERVICE_FAILED")
		})
	}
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

// The trace of the fee gives the first read the answer that the second had.
func TestNoRunCommitsOnATraceThatLooksLikeALaterAnswer(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		v, a := r.serveInvoice(), r.begin("a")
		a.call("paid", "ann", 0)
		a.call("add_fee", "ann", 0)
		v.paid = true
		a.call("paid", "ann", 0)
		r.want("the decline", a.decline(), "REPAIR")
		r.want("the first read", a.call("paid", "ann", 0), true)
		r.want("the commit", a.commit(), "ABORTED SERVICE_FAILED")
	})
}

// The parcel's news changes the fee. The refusal is the first run's, and the version is read only when the new fee stands.
func TestARepairedDeclineMayCommitOnWhatItReadsAfterItsNewCall(t *testing.T) {
	if knownbug.Open(t, "decline-guard-fails-a-rightful-run") {
		return
	}
	onRig(t, invoiceTools, func(r *rig) {
		v, a, end := r.serveAudited(false), r.begin("a"), "REPAIR"
		for end == "REPAIR" {
			shipped := a.call("shipped", "ann", 0) == "true"
			a.call("refund", "ann", 0)
			a.callFresh("add_fee", "ann", 0)
			a.call("paid", "ann", 0)
			if v.shipped = true; shipped {
				end = a.commit()
			} else {
				end = a.decline()
			}
		}
		r.want("the end", end, "COMMITTED")
	})
}

// The customer's refusal has a request id, so the fee is replaced. The version then counts the fee that was undone.
func TestNoRunCommitsOnATraceThatItReadsAfterItsNewCall(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(false)
		a, end := r.begin("a"), "REPAIR"
		for end == "REPAIR" {
			a.call("customer", "ann", 0)
			a.callFresh("add_fee", "ann", 0)
			if a.call("paid", "ann", 0) == "1" {
				end = a.decline()
			} else {
				end = a.commit()
			}
		}
		r.want("the end", end, "ABORTED SERVICE_FAILED")
	})
}

func TestADeclineOnBusyBalancesIsFinalIfACallStood(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		for end := "REPAIR"; end == "REPAIR"; end = a.decline() {
			a.call("open_order", "cy", 0)
			a.call("profile", "dee", 0)
			for _, account := range []string{"ann", "bob"} {
				a.call("balance", account, 0)
				r.move(account, 1)
			}
		}
		r.want("it is retryable", a.attempt.outcome.Error.Retryable, false)
	})
}

func TestADeclineOnABusyBalanceAndARecordThatIsNewInEachRunEnds(t *testing.T) {
	if knownbug.Open(t, "busy-balance-and-a-new-record-never-decline") {
		return
	}
	onRig(t, "", func(r *rig) {
		a, end := r.begin("a"), "REPAIR"
		for ; end == "REPAIR"; end = a.decline() {
			a.call("profile", "cy", 0)
			a.call("get", a.call("balance", "ann", 0), 0)
			r.move("ann", 1)
		}
		r.want("the end", end, "ABORTED REQUESTED")
	})
}

func TestADeclineThatCannotBeValidatedIsFinalIfACallStood(t *testing.T) {
	for _, withFee := range []bool{false, true} {
		onRig(t, invoiceTools, func(r *rig) {
			r.serveInvoice()
			a := r.begin("a")
			for end := "REPAIR"; end == "REPAIR"; end = a.decline() {
				if withFee {
					a.call("add_fee", "ann", 0)
				}
				a.call("customer", "ann", 0)
				a.call("customer", "bob", 0)
			}
			r.want("it is retryable", a.attempt.outcome.Error.Retryable, !withFee)
		})
	}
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

// Nothing that the second run reads could show the first fee.
func TestARepairedDeclineMayCommitWithAnotherCall(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		v, a := r.serveInvoice(), r.begin("a")
		run := func(fee int) {
			a.call("shipped", "ann", 0)
			a.call("paid", "ann", 0)
			a.call("add_fee", "ann", fee)
		}
		run(1)
		v.shipped = true
		r.want("the decline", a.decline(), "REPAIR")
		end := "REPAIR"
		for ; end == "REPAIR"; end = a.commit() {
			run(2)
		}
		r.want("the end", end, "COMMITTED")
		r.want("the fees", v.fees, 1)
	})
}

func TestNoRunPausesOnWhatItsDeclinesCheckHasUndone(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(false)
		a := r.take()
		a.call("paid", "ann", 0)
		a.call("add_fee", "ann", 0)
		a.call("shipped", "ann", 0)
		r.want("the decline", a.decline(), "REPAIR")
		r.want("it finds a fee", a.call("paid", "ann", 0) != "0", true)
		a.pause()
		r.wantFailedForItsCheck()
	})
}

func (r *rig) wantFailedForItsCheck() {
	status, err := r.gateway.Submission(r.Context(), &api.GetSubmissionRequest{Workflow: "a"})
	r.must(err)
	r.want("its error says what to do", strings.Contains(status.GetOutcome().GetError().GetMessage(), "return its reason as a result"), true)
}

// The record is validated before the fee is undone, and not again.
func TestABusyRecordCausesNoRepairOnceADeclinesCheckHasUndoneACall(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(true)
		a, undone := r.begin("a"), make(chan struct{})
		a.call("paid", "ann", 0)
		a.call("add_fee", "ann", 0)
		a.call("get", "x", 0)
		a.call("shipped", "ann", 0)
		r.slow["paid ann 0"] = undone
		declining := a.startEnd(&api.CommitRequest{Decline: "no"})
		r.want("it waits for the read", declining.waits(), true)
		r.committed("rival", "put", "x", 1)
		close(undone)
		r.want("the decline", declining.result(), "ABORTED REQUESTED")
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

// Another program pays in during every run.
func TestADeclineOnAReadAndBusyBalancesEnds(t *testing.T) {
	for want, accounts := range map[string][]string{"ABORTED REQUESTED": {"ann"}, "ABORTED OVERLOADED": {"ann", "bob"}} {
		onRig(t, "", func(r *rig) {
			a, end := r.begin("a"), "REPAIR"
			for ; end == "REPAIR" && a.run <= 50; end = a.decline() {
				a.call("profile", "cy", 0)
				for _, account := range accounts {
					a.call("balance", account, 0)
					r.move(account, 1)
				}
			}
			r.want("the end", end, want)
		})
	}
}

// The item is written again as soon as it is free, and its new value would come after the refusal that must be spared.
func TestALaterPassKeepsItsClaimsOnRecords(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveInvoice()
		a, answered := r.begin("a"), make(chan struct{})
		run := func() {
			a.call("customer", "ann", 0)
			a.call("get", "x", 0)
			a.call("shipped", "ann", 0)
		}
		run()
		r.want("the first decline", a.decline(), "REPAIR")
		run()
		r.slow["shipped ann 0"] = answered
		declining := a.startEnd(&api.CommitRequest{Decline: "no"})
		r.want("it waits for the read", declining.waits(), true)
		b := r.begin("b")
		b.call("put", "x", 1)
		rival := b.startCommit()
		r.want("the rival waits", rival.waits(), true)
		close(answered)
		r.want("the ends", []string{declining.result(), rival.result()}, []string{"ABORTED REQUESTED", "COMMITTED"})
	})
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

func TestAPersonWhoSaysNoIsNotAskedAgainThoughOneOfTwoReadsHasAVersion(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveAudited(false)
		run := func(a *agent) {
			a.call("paid", "ann", 0)
			a.call("add_fee", "ann", 0)
			a.call("shipped", "ann", 0)
		}
		a := r.take()
		run(a)
		r.must(a.ask("keep the fee?", func() {}))
		a = r.take()
		run(a)
		r.want("the decline", a.decline(), "REPAIR")
		run(a)
		a.pause()
		r.wantFailedForItsCheck()
	})
}

func TestAWorkflowEndsWithItsOwnErrorAfterANoThoughOneOfTwoReadsHasAVersion(t *testing.T) {
	if knownbug.Open(t, "decline-sees-its-own-undos") {
		return
	}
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
