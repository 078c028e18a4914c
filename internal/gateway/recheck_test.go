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

func TestADeclineDoesNotRestOnAnOpaqueReadThatAnotherProgramHasChanged(t *testing.T) {
	for _, c := range []struct {
		buried, ordersAgain bool
		end                 string
	}{
		{false, false, "ABORTED REQUESTED"},
		{true, true, "ABORTED REQUESTED"},
		{true, false, "ABORTED SERVICE_FAILED"}, // see TestARepairedDeclineWithFewerCallsEndsWithItsOwnError
	} {
		onRig(t, "", func(r *rig) {
			a := r.begin("a")
			a.call("profile", "ann", 0)
			if c.buried {
				a.call("open_order", "ann", 0)
			}
			r.profile++
			r.move("ann", 100)
			r.want("the balance", a.call("balance", "ann", 0), 100)
			r.want("the decline", a.decline(), "REPAIR")
			r.want("the profile", a.call("profile", "ann", 0)[:2], "[1")
			if c.ordersAgain {
				a.call("open_order", "ann", 0)
			}
			a.call("balance", "ann", 0)
			r.want("the next decline", a.decline(), c.end)
		})
	}
}

// Another program changes the profile, so the next run opens no order. Its reason is the same, and is true.
func TestARepairedDeclineWithFewerCallsEndsWithItsOwnError(t *testing.T) {
	if knownbug.Open(t, "decline-guard-fails-a-rightful-run") {
		return
	}
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		a.call("profile", "ann", 0)
		a.call("open_order", "ann", 0)
		r.profile++
		a.call("balance", "ann", 0)
		r.want("the decline", a.decline(), "REPAIR")
		a.call("profile", "ann", 0)
		a.call("balance", "ann", 0)
		r.want("the next decline", a.decline(), "ABORTED REQUESTED")
	})
}

func TestADeclineDoesNotRestOnARefusalThatAnotherProgramHasLifted(t *testing.T) {
	for _, lifted := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			r.dailyLimit = 10
			r.move("ann", 100)
			a := r.begin("a")
			r.want("the charge", a.call("charge", "ann", 50), "REFUSED")
			if lifted {
				r.dailyLimit, r.profile = 100, 1
			}
			a.call("profile", "ann", 0)
			if lifted {
				r.want("the decline", a.decline(), "REPAIR")
				r.want("the charge", a.call("charge", "ann", 50), "null")
				a.call("profile", "ann", 0)
			}
			r.want("the last decline", a.decline(), "ABORTED REQUESTED")
		})
	}
}

func TestADeclineDoesNotRepeatTheRefusalThatCameLast(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.dailyLimit = 10
		r.move("ann", 100)
		a := r.begin("a")
		a.call("profile", "ann", 0)
		a.call("charge", "ann", 50)
		r.want("the decline", a.decline(), "ABORTED REQUESTED")
	})
}

func TestADeclineWhoseReadsNeverSettleSaysThatItWasNotValidated(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		decline := func() string {
			a.call("profile", "ann", 0)
			a.call("profile", "bob", 0)
			a.call("balance", "ann", 0)
			r.profile++
			return a.decline()
		}
		for range maxRechecks {
			r.want("a decline", decline(), "REPAIR")
		}
		r.want("the last", decline(), "ABORTED OVERLOADED")
	})
}

func TestOtherWorkflowsCannotKeepSpoilingADeclinesSecondPass(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		for rival := 0; ; rival++ {
			a.call("profile", "ann", 0)
			a.call("balance", "ann", 0)
			b := r.begin(fmt.Sprint("rival", rival))
			order := b.startCall("open_order", "ann", 0)
			if order.waits() {
				r.want("the decline", a.decline(), "ABORTED REQUESTED")
				order.result()
				return
			}
			order.result()
			r.want("a rival", b.commit(), "COMMITTED")
			r.want("a spoiled decline", a.decline(), "REPAIR")
		}
	})
}

const invoiceTools = `
shipped = { service = "company", tier = "read", resources = ["parcel/{key}"], request = { path = "/" } }
paid = { service = "company", tier = "read", resources = ["invoice/{key}"], request = { path = "/" } }
customer = { service = "company", tier = "read", resources = ["customer/{key}"], request = { path = "/" } }
refund = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["invoice/{key}"], request = { path = "/" }, undo = { path = "/" } }
insure = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["parcel/{key}"], request = { path = "/" }, undo = { path = "/" } }
add_fee = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["invoice/{key}"], request = { path = "/" }, undo = { path = "/" } }
`

// invoice is a service at which another program marks an invoice as paid, and only then ships. It knows no customer.
type invoice struct {
	*company
	paid, shipped   bool
	requests, fees  int
	tellsAll        bool // it refuses every refund, and says whether the invoice is paid
	numbersRefusals bool
}

func (r *rig) serveInvoice() *invoice {
	v := &invoice{company: r.company}
	r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": v})
	return v
}

func (v *invoice) Send(ctx context.Context, deadline time.Time, c *driver.Call) driver.Answer {
	answer := v.company.Send(ctx, deadline, c)
	v.lock.Lock()
	defer v.lock.Unlock()
	switch v.requests++; c.Tool.Name {
	case "shipped", "insure":
		answer.Value = fmt.Append(nil, v.shipped)
	case "paid":
		answer.Value = fmt.Append(nil, v.paid)
	case "add_fee":
		answer.Value = fmt.Append(nil, v.requests)
		v.fees += map[bool]int{false: 1, true: -1}[c.Undo]
	case "customer":
		return driver.Answer{Kind: driver.Refused, Reason: fmt.Sprintf("no such customer (request %d)", v.requests)}
	case "refund":
		if v.numbersRefusals {
			return driver.Answer{Kind: driver.Refused, Reason: fmt.Sprintf("no refunds (request %d)", v.requests)}
		}
		if v.tellsAll {
			return driver.Answer{Kind: driver.Refused, Reason: fmt.Sprint("paid: ", v.paid)}
		}
		if !v.paid || v.fees > 0 {
			return driver.Answer{Kind: driver.Refused, Reason: "it is not paid in full"}
		}
	}
	return answer
}

// The workflow gives up if a parcel was shipped and not paid for, which is never so. It learns of the payment from a read or from a refusal.
func TestAnAdoptedRunDoesNotDeclineOnAnAnswerFromBeforeItsWait(t *testing.T) {
	for tool, unpaid := range map[string]string{"paid": "false", "refund": "REFUSED"} {
		onRig(t, invoiceTools, func(r *rig) {
			v := r.serveInvoice()
			for pause := range 3 {
				a := r.take()
				a.call("shipped", "ann", 0)
				a.call(tool, "ann", 0)
				a.call("add_fee", "ann", 0)
				v.paid, v.shipped = pause == 2, pause == 2
				r.must(a.ask(pause, func() {}))
			}
			a := r.take()
			for a.call("shipped", "ann", 0) == "true" && a.call(tool, "ann", 0) == unpaid {
				r.want("the decline on "+tool, a.decline(), "REPAIR")
			}
			r.want("the end", a.commit(), "COMMITTED")
		})
	}
}

// The check undoes the fee in order to repeat the read. A new run would ask about a new fee's id.
func TestAPersonWhoseAnswerEndsAWorkflowIsNotAskedAgain(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveInvoice()
		run := func() (*agent, string) {
			a := r.take()
			a.call("shipped", "ann", 0)
			a.call("paid", "ann", 0)
			return a, a.call("add_fee", "ann", 0)
		}
		a, fee := run()
		r.must(a.ask(fee, func() {}))
		a, kept := run()
		r.want("the fee", kept, fee)
		r.want("the decline", a.decline(), "ABORTED REQUESTED")
	})
}

// Here the other program ships first, so "paid, and not shipped" is never so. It acts after the first run's read.
// Only a refusal's words tell of the payment.
func TestADeclineDoesNotJoinARefusalsWordsToAnAnswerFromAnotherTime(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		v := r.serveInvoice()
		v.tellsAll = true
		a, told := r.begin("a"), ""
		for end := "REPAIR"; end == "REPAIR"; end = a.decline() {
			a.call("refund", "ann", 0)
			told = a.attempt.result(a.attempt.calls[0]).Reason + ", shipped: " + a.call("shipped", "ann", 0)
			v.shipped, v.paid = true, true
		}
		r.want("what it declined on", told, "paid: true, shipped: true")
	})
}

// Each run has other arguments. The first is repaired because of its first read, and the other program pays and ships between the calls of the second.
func TestADeclineDoesNotRestOnWordsThatALaterPassFindsChanged(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		v := r.serveInvoice()
		v.tellsAll = true
		a, told := r.begin("a"), ""
		for end := "REPAIR"; end == "REPAIR"; end = a.decline() {
			a.call("profile", "ann", 0)
			r.profile = 1
			a.callFresh("refund", "ann", 0)
			v.paid, v.shipped = a.run >= 2, a.run >= 2
			told = a.attempt.result(a.attempt.calls[1]).Reason + ", shipped: " + a.callFresh("shipped", "ann", 0)
		}
		r.want("what it declined on", told, "paid: true, shipped: true")
	})
}

func TestAWorkflowMayDeclineOnOneRefusalThatHasARequestID(t *testing.T) {
	constant := func(tool string) scriptedCall { return scriptedCall{tool, "ann", "constant"} }
	fresh := func(tool string) scriptedCall { return scriptedCall{tool, "ann", "fresh"} }
	for _, script := range [][]scriptedCall{
		{constant("refund"), constant("shipped")},
		{constant("refund"), constant("add_fee"), constant("shipped")},
		{constant("paid"), constant("add_fee"), constant("refund"), constant("shipped")},
		{constant("paid"), fresh("add_fee"), fresh("refund")},
		{fresh("charge"), fresh("refund"), constant("shipped")},
	} {
		onRig(t, invoiceTools, func(r *rig) {
			r.serveInvoice().numbersRefusals = true
			r.move("ann", 100)
			p, end := &replayer{agent: r.begin("a")}, "REPAIR"
			for end == "REPAIR" {
				p.play(script)
				end = p.end(true)
			}
			r.want(fmt.Sprint("the end of ", script), end, "ABORTED REQUESTED")
		})
	}
}

// declineOnCustomers plays a workflow that is refused each customer, with a new request id each time, and then reads a parcel.
func (r *rig) declineOnCustomers(meanwhile func(), names ...string) (end, shipped string) {
	a := r.begin("a")
	for end = "REPAIR"; end == "REPAIR"; end = a.decline() {
		for _, name := range names {
			r.want("the customer", a.call("customer", name, 0), "REFUSED")
		}
		if shipped = a.call("shipped", "ann", 0); a.run == 1 {
			meanwhile()
		}
	}
	return end, shipped
}

// The refusal is made anew after the parcel was read, so it is the parcel that must be read again.
func TestAWorkflowMayDeclineOnARefusedReadThatHasARequestID(t *testing.T) {
	for _, ships := range []bool{false, true} {
		onRig(t, invoiceTools, func(r *rig) {
			v := r.serveInvoice()
			end, shipped := r.declineOnCustomers(func() { v.shipped = ships }, "ann")
			r.want("the end, and what the last run read", []any{end, shipped}, []any{"ABORTED REQUESTED", ships})
		})
	}
}

func TestAWorkflowMayDeclineOnTwoRefusedReadsThatHaveRequestIDs(t *testing.T) {
	if knownbug.Open(t, "numbered-reads-never-decline") {
		return
	}
	onRig(t, invoiceTools, func(r *rig) {
		r.serveInvoice()
		end, _ := r.declineOnCustomers(func() {}, "ann", "bob")
		r.want("the end", end, "ABORTED REQUESTED")
	})
}

func TestAWorkflowMayDeclineOnTwoRefusedCallsThatHaveRequestIDs(t *testing.T) {
	if knownbug.Open(t, "numbered-reads-never-decline") {
		return
	}
	onRig(t, invoiceTools, func(r *rig) { r.want("the end", r.endOnTwoRefunds((*agent).decline), "ABORTED REQUESTED") })
}

// endOnTwoRefunds plays a workflow that is refused twice, with a new request id each time.
func (r *rig) endOnTwoRefunds(finish func(*agent) string) (end string) {
	r.serveInvoice().numbersRefusals = true
	a := r.begin("a")
	for end = "REPAIR"; end == "REPAIR"; end = finish(a) {
		a.call("refund", "ann", 0)
		a.call("refund", "bob", 0)
	}
	return end
}

// That is what the error of a decline which cannot be validated advises.
func TestAWorkflowMayReturnItsReasonAfterTwoRefusalsThatHaveRequestIDs(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) { r.want("the end", r.endOnTwoRefunds((*agent).commit), "COMMITTED") })
}

// The log validates the item as of the seal, and by then the profile has changed.
func TestADeclineDoesNotJoinAnOpaqueReadToALaterCommit(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		a.call("profile", "ann", 0)
		r.profile++
		r.commitAside("put", "x", 5)
		r.want("the item", a.call("get", "x", 0), 5)
		r.want("the decline", a.decline(), "REPAIR")
		r.want("the profile", a.call("profile", "ann", 0)[:2], "[1")
		a.call("get", "x", 0)
		r.want("the next decline", a.decline(), "ABORTED REQUESTED")
	})
}

// The profile is 1 only while the item is 2.
func TestADeclineDoesNotJoinAnOpaqueReadToARecordThatChangedAndChangedBack(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.committed("first", "put", "x", 1)
		a := r.begin("a")
		r.want("the item", a.call("get", "x", 0), 1)
		r.committed("second", "put", "x", 2)
		r.profile = 1
		a.call("profile", "ann", 0)
		r.profile = 2
		r.committed("third", "put", "x", 1)
		r.want("the decline", a.decline(), "REPAIR")
	})
}

// The workflow learns of the shipment from a reversible call, which says whether the parcel has left.
func TestADeclineDoesNotJoinAReadToALaterReversibleCall(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		v, a := r.serveInvoice(), r.begin("a")
		a.call("paid", "ann", 0)
		v.paid, v.shipped = true, true
		r.want("shipped", a.call("insure", "ann", 0), true)
		r.want("the decline", <-a.startEnd(&api.CommitRequest{Decline: "no"}).done, "REPAIR")
		r.want("paid", a.call("paid", "ann", 0), true)
	})
}

// Here the other program ships first, so "paid, and not shipped" is never so.
func TestADeclineDoesNotJoinAReversibleCallToALaterRead(t *testing.T) {
	if knownbug.Open(t, "decline-on-a-standing-call") {
		return
	}
	onRig(t, invoiceTools, func(r *rig) {
		v, a := r.serveInvoice(), r.begin("a")
		r.want("shipped", a.call("insure", "ann", 0), false)
		v.shipped, v.paid = true, true
		r.want("paid", a.call("paid", "ann", 0), true)
		r.want("the decline", a.decline(), "REPAIR")
	})
}

// A workflow notes a payment only after it has been made. The run reads that note after the balance, or is told of it by a repair.
func TestADeclineDoesNotJoinABalanceToALaterCommit(t *testing.T) {
	for _, byRepair := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			a, told := r.begin("a"), ""
			for end := "REPAIR"; end == "REPAIR"; end = a.decline() {
				if byRepair {
					a.call("get", "note", 0)
				}
				if told = a.call("balance", "ann", 0); a.run == 1 {
					r.move("ann", 100)
					r.committed("webhook", "put", "note", 1)
				}
				if !byRepair {
					a.call("get", "note", 0)
				}
			}
			r.want("the balance that it declined on", told, 100)
		})
	}
}

// The customer's refusal has a new request id each time. The check must not undo the fee before a repair, whose new fee would have another id.
func TestAPersonWhoseAnswerEndsAWorkflowIsNotAskedAgainThoughAReadHasARequestID(t *testing.T) {
	for _, first := range [][]string{{"customer"}, {"customer", "shipped"}} {
		onRig(t, invoiceTools, func(r *rig) {
			r.serveInvoice()
			run := func(a *agent) string {
				for _, tool := range append(first, "paid") {
					a.call(tool, "ann", 0)
				}
				return a.call("add_fee", "ann", 0)
			}
			a := r.take()
			fee := run(a)
			r.must(a.ask(fee, func() {}))
			end := "REPAIR"
			for a = r.take(); end == "REPAIR"; end = a.decline() {
				r.want("the fee", run(a), fee)
			}
			r.want("the end", end, "ABORTED REQUESTED")
		})
	}
}

// The read has a fresh id in its arguments, so its answer is new in each run.
func TestAWorkflowMayDeclineOnARefusalThatHasARequestIDAndALaterAnswerThatIsAlwaysNew(t *testing.T) {
	if knownbug.Open(t, "one-numbered-refusal-never-declines") {
		return
	}
	onRig(t, invoiceTools, func(r *rig) {
		r.serveInvoice().numbersRefusals = true
		p, end := &replayer{agent: r.begin("a")}, "REPAIR"
		for end == "REPAIR" {
			p.play([]scriptedCall{{"refund", "ann", "constant"}, {"shipped", "ann", "fresh"}})
			end = p.end(true)
		}
		r.want("the end", end, "ABORTED REQUESTED")
	})
}

// The customer's refusal is the only answer that other programs can change, and it has a request id. Nothing can validate it, and a repair would only repeat the calls.
func TestALastReadThatNeverAnswersAlikeCostsNoRepair(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.serveInvoice()
		a := r.begin("a")
		a.call("customer", "ann", 0)
		a.call("get", "x", 0)
		a.callFresh("add_fee", "ann", 0)
		r.want("the decline", a.decline(), "ABORTED REQUESTED")
	})
}

// The read lies beneath the call that tells of the shipment, so its repeat could show the trace of an undo.
func TestADeclineDoesNotJoinAReadToALaterReversibleCallOnItsResource(t *testing.T) {
	if knownbug.Open(t, "decline-on-one-outside-read") {
		return
	}
	onRig(t, strings.Replace(invoiceTools, `"reversible", resources = ["parcel/`, `"reversible", resources = ["invoice/`, 1), func(r *rig) {
		v, a := r.serveInvoice(), r.begin("a")
		a.call("paid", "ann", 0)
		v.paid, v.shipped = true, true
		r.want("shipped", a.call("insure", "ann", 0), true)
		r.want("the decline", a.decline(), "REPAIR")
	})
}

// clocked is an invoice whose parcel shows the second.
type clocked struct{ *invoice }

func (v clocked) Send(ctx context.Context, deadline time.Time, c *driver.Call) driver.Answer {
	answer := v.invoice.Send(ctx, deadline, c)
	if c.Tool.Name == "shipped" {
		answer.Value = fmt.Append(nil, time.Now().Unix())
	}
	return answer
}

func TestALastReadThatShowsTheSecondCostsNoCall(t *testing.T) {
	onRig(t, invoiceTools, func(r *rig) {
		r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": clocked{r.serveInvoice()}})
		a := r.begin("a")
		a.call("shipped", "ann", 0)
		a.callFresh("add_fee", "ann", 0)
		time.Sleep(time.Second)
		r.want("the decline", <-a.startEnd(&api.CommitRequest{Decline: "no"}).done, "ABORTED REQUESTED")
	})
}
