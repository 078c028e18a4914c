package run_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/run"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// callFresh makes a call that has another request id in each run.
func (a *agent) callFresh(tool, key string, n int) string {
	a.Helper()
	return a.startCallWith(tool, fmt.Sprintf(`{"key":%q,"n":%d,"request":%d}`, key, n, a.run)).result()
}

// A new call undoes the later ones, so a client that answered those itself would be sent back in every run.
func TestNoReversibleCallMayBeAnsweredFromATranscriptAfterAnotherHasChanged(t *testing.T) {
	const tools = `ticket = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = [], request = { path = "/" }, undo = { path = "/" } }`
	onRig(t, tools, func(r *rig) {
		a := r.begin("a")
		a.call("get", "price", 0)
		a.call("credit", "carrier", 5)
		a.call("ticket", "x", 0)
		r.committed("rival", "put", "price", 20)
		response, err := a.attempt.Commit(r.Context(), &api.CommitRequest{Run: 1, Calls: new(uint32(3))})
		r.must(err)
		for i, answer := range response.Repair.Answers {
			r.want(fmt.Sprint("answer ", i, " is order independent"), answer.OrderIndependent, false)
		}
	})
}

func TestRunsThatOutlastTheirHoldAreNotRepairedForEver(t *testing.T) {
	const tools = `
reserve = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["seat/{key}"], lifetime = "2m", late_undo = "send", request = { path = "/" }, undo = { path = "/{@result}" } }
book = { service = "company", hold = "reserve", request = { path = "/" } }
`
	onRig(t, tools, func(r *rig) {
		a, end := r.begin("a"), "REPAIR"
		for end == "REPAIR" && a.run < 50 {
			a.call("book", "7", 0)
			time.Sleep(90 * time.Second)
			end = a.commit()
		}
		r.want("the end", end, "ABORTED OVERLOADED")
		r.want("the holds", r.count("reserve 7 0"), run.MaxFutileRepairs+1)
	})
}

func TestRepairsThatOtherWorkflowsCauseAreNotCounted(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		for i := range 2 * run.MaxFutileRepairs {
			a.call("get", fmt.Sprint("x", i), 0)
			r.committed(fmt.Sprint("rival", i), "put", fmt.Sprint("x", i), 1)
			r.want("the commit", a.commit(), "REPAIR")
		}
	})
}

func TestWhatADeciderStoredIsRememberedThoughThePutHasAFreshRequestID(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.gateway.Catalog().Services["company"].Decides = true
		a := r.begin("a")
		a.callFresh("put", "x", 3)
		a.call("get", "x", 0)
		r.verdict = &wire.Verdict{Kind: wire.Verdict_STALE, Step: 2, Found: record.Integer(2)}
		r.want("the commit", a.commit(), "REPAIR")
		a.callFresh("put", "x", 3)
		r.want("the value as stored", a.call("get", "x", 0), 2)
	})
}

// numbering is a service whose answer to each swap has another id.
type numbering struct {
	*company
	swaps int
}

func (n *numbering) Send(ctx context.Context, deadline time.Time, c *driver.Call) driver.Answer {
	answer := n.company.Send(ctx, deadline, c)
	if c.Tool.Name == "swap" {
		n.swaps++
		answer.Value = fmt.Appendf(nil, `{"id":%d}`, n.swaps)
	}
	return answer
}

// The read can be repeated only once the swap has been undone, and a swap that was made again would have another id.
func TestADeclineEndsThoughItsReadLiesUnderACallWithAFreshRequestID(t *testing.T) {
	const tools = `swap = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["customer/{key}"], request = { path = "/" }, undo = { path = "/" } }`
	for _, limit := range []int64{0, 10} { // under which the charge is accepted, or refused
		onRig(t, tools, func(r *rig) {
			r.gateway.Relay.Reconfigure(r.gateway.Catalog(), map[string]driver.Driver{"company": &numbering{company: r.company}})
			r.dailyLimit = limit
			r.move("ann", 100)
			a, end := r.begin("a"), "REPAIR"
			for end == "REPAIR" {
				a.call("profile", "ann", 0)
				a.callFresh("swap", "ann", 1)
				a.callFresh("charge", "ann", 50)
				end = a.decline()
			}
			r.want("the end", end, "ABORTED REQUESTED")
			r.want("the runs", a.run, 1)
		})
	}
}
