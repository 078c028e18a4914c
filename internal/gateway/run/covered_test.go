package run_test

import (
	"fmt"
	"testing"
	"time"

	"sluice/api"
)

const glanceTool = `glance = { service = "company", tier = "read", resources = ["invoice"], isolation = "snapshot", request.path = "/" }
invoices = { service = "company", tier = "read", resources = ["invoice"], isolation = "claim", request.path = "/" }
`

// snapshot makes one read in a snapshot of the agent's, and returns how that ends. The agent's own gateway is not told.
func (a *agent) snapshot(tool, key string) string {
	s := &agent{rig: a.rig, run: 1, request: &api.BeginRequest{
		Workflow: fmt.Sprint("snapshot ", a.request.Attempt), Attempt: 1, Snapshot: true, Caller: a.request.Workflow, CallerAttempt: a.request.Attempt,
	}}
	s.open()
	s.call(tool, key, 0)
	return s.commit()
}

func TestAnOpaqueWriteCommitsOnASnapshotOnlyIfNobodyElseHasCommittedThere(t *testing.T) {
	for _, c := range []struct {
		rival  string
		others int
		reads  bool
		end    string
	}{
		{"ann", 0, false, "REPAIR"}, {"ann", 100, false, "REPAIR"}, {"ann", 0, true, "COMMITTED"},
		{"bob", 0, false, "COMMITTED"}, {"bob", 100, false, "COMMITTED"},
	} {
		for _, byItself := range []bool{false, true} {
			onRig(t, invoiceTools+glanceTool, func(r *rig) {
				r.serveInvoice()
				a := r.begin("a")
				if byItself {
					a.call("glance", "", 0)
				} else {
					r.want("the snapshot", a.snapshot("invoices", ""), "COMMITTED")
				}
				r.reload()
				r.committed("rival", "add_fee", c.rival, 50)
				for i := range c.others {
					r.committed(fmt.Sprint("other", i), "add_fee", fmt.Sprint(i), 1)
				}
				if c.reads {
					a.call("paid", "ann", 0)
				}
				a.call("add_fee", "ann", 10)
				r.want(fmt.Sprint(c, byItself), a.commit(), c.end)
			})
		}
	}
}

func TestAWorkflowsOwnUndoDoesNotOvertakeItsSnapshot(t *testing.T) {
	onRig(t, invoiceTools+glanceTool, func(r *rig) {
		r.serveInvoice()
		a := r.begin("a")
		a.snapshot("invoices", "")
		for fee, end := range []string{"REPAIR", "COMMITTED"} {
			a.call("get", "price", 0)
			a.call("add_fee", "ann", fee)
			if end == "REPAIR" {
				r.committed("rival", "put", "price", 2)
			}
			r.want("the end of the run", a.commit(), end)
		}
	})
}

func TestNoSnapshotShowsItsCallerATrace(t *testing.T) {
	for _, keepsTrace := range []bool{false, true} {
		for _, byItself := range []bool{false, true} {
			(&shop{declared: true, keepsTrace: keepsTrace, glances: byItself}).serve(t, func(r *rig) {
				look := func(a *agent) string {
					if byItself {
						return a.call("paid", "ann", 0)
					}
					return a.snapshot("paid", "ann")
				}
				a := r.begin("a")
				look(a)
				a.call("add_fee", "ann", 1)
				a.abort()
				r.pass(time.Second)
				r.want(fmt.Sprint("it meets the trace ", byItself), look(a.retry()) == metTrace, keepsTrace)
			})
		}
	}
}

func TestAReversibleCallWaitsForAnEarlierCallThatIsASnapshot(t *testing.T) {
	onRig(t, invoiceTools+glanceTool, func(r *rig) {
		r.slow["glance all 0"] = make(chan struct{})
		a := r.begin("a")
		a.startCall("glance", "all", 0)
		fee := a.startCall("add_fee", "ann", 1)
		early := r.count("add_fee ann 1")
		close(r.slow["glance all 0"])
		r.want("fees during the read, and the answer after it", []any{early, fee.result()}, []any{0, "null"})
	})
}
