package run_test

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// In these tests the profile tool stands for a function that raises until its customer has an order.
const failedRead = "FAILED SERVICE_FAILED"

const wentOnFromFailedRead = "ABORTED SERVICE_FAILED"

func TestNoRunCommitsAfterAReadHasFailed(t *testing.T) {
	for _, moves := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			r.raises = true
			a, b := r.begin("a"), r.begin("b")
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			b.call("open_order", "ann", 0)
			b.call("put", "welcomed", 1)
			r.raises = false
			r.want("b", b.commit(), "COMMITTED")
			if moves {
				a.resume()
			}
			r.want("what b wrote", a.call("get", "welcomed", 0), "1")
			a.call("put", "welcomed without an order", 1)
			r.want("a, which came both before b and after it", a.commit(), wentOnFromFailedRead)
			outcome := a.attempt.Outcome()
			r.want("it names the read, is retryable, or has declined",
				[]bool{strings.Contains(outcome.Error.Message, "its read profile"), outcome.Error.Retryable, outcome.Declined}, []bool{true, false, false})
		})
	}
}

func TestARunWhoseReadHasFailedOrdersNothingAndAsksNobody(t *testing.T) {
	for _, moves := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			r.raises = true
			a := r.begin("a")
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			if moves {
				a.resume()
			}
			r.want("the order", a.call("open_order", "ann", 0), failedRead)
			a.call("ship", "ann", 1)
			r.want("the end, the orders and the requests", []any{a.commit(), r.orders, len(r.approvalRequests())}, []any{wentOnFromFailedRead, 0, 0})
		})
	}
}

func TestARunWhoseReadFailedOnAStaleRecordIsRepaired(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises = true
		a := r.begin("a")
		a.call("profile", a.call("get", "customer", 0), 0)
		r.committed("b", "put", "customer", 7)
		r.raises = false
		r.want("the first run", a.commit(), "REPAIR")
		a.call("profile", a.call("get", "customer", 0), 0)
		r.want("the second", a.commit(), "COMMITTED")
	})
}

func TestARunMayGoOnFromAnOutageAnInvalidCallAndAReadWithNoResources(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.down = true
		a := r.begin("a")
		r.want("the read", <-a.startCall("profile", "ann", 0).done, failedRead)
		r.want("one with no key", a.startCallWith("profile", "{}").result(), "FAILED INVALID")
		r.want("the end", a.commit(), "COMMITTED")
	})
	onRigWith(t, strings.Replace(companyConfig, `["customer/{key}"]`, "[]", 1), func(r *rig) {
		r.raises = true
		a := r.begin("a")
		r.want("the read", a.call("profile", "ann", 0), failedRead)
		r.want("the end", a.commit(), "COMMITTED")
	})
}

// submission describes the one submitted workflow.
func (r *rig) submission() *api.Submission {
	synctest.Wait()
	return r.query(&wire.Query{Body: &wire.Query_Submissions{Submissions: &api.ListSubmissionsRequest{}}}).Submissions[0]
}

// sleep lets both the time of day and the log's time go by.
func (r *rig) sleep(d time.Duration) {
	synctest.Wait()
	time.Sleep(d)
	r.apply(&wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}, d)
	r.pass(10 * time.Second)
}

func TestASubmissionThatGoesOnFromAFailedReadLosesItsAttemptsAndIsParked(t *testing.T) {
	for name, goOn := range map[string]func(*agent){
		"commits":  func(a *agent) { a.want("the end", a.commit(), wentOnFromFailedRead) },
		"declines": func(a *agent) { a.want("the end", a.decline(), wentOnFromFailedRead) },
		"orders":   func(a *agent) { a.want("the end", a.call("open_order", "ann", 0), wentOnFromFailedRead) },
		"pauses":   (*agent).pause,
	} {
		t.Run(name, func(t *testing.T) {
			onRig(t, "", func(r *rig) {
				r.raises = true
				for range 5 {
					a := r.take()
					r.want("the read", a.call("profile", "ann", 0), failedRead)
					goOn(a)
					r.sleep(time.Hour)
				}
				r.want("its state, and the orders", []any{r.submission().State, r.orders}, []any{api.Submission_PARKED, 0})
			})
		})
	}
}

func TestAnAdoptedRunKeepsItsOrderIfTheReadBeneathItRaises(t *testing.T) {
	forBothWaits(t, func(r *rig, pauses bool) {
		a := r.take()
		r.want("the read", a.call("profile", "ann", 0), "[0,0]")
		a.call("open_order", "ann", 0)
		a.waitForPerson(pauses, func() { r.raises = true })
		a = r.take()
		r.want("the read after the wait", a.call("profile", "ann", 0), failedRead)
		r.want("undos", r.count("undo open_order ann 0"), 0)
	})
}

func TestAWorkflowThatGivesUpAfterThreeFailedReadsEndsInOneRun(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises, r.raisedIDs = true, 1
		a := r.begin("a")
		for range 3 {
			r.want("a try", a.call("profile", "ann", 0), failedRead)
		}
		a.wantDecline("profile")
	})
}

func TestASearchThatHasFoundTooMuchIsValidated(t *testing.T) {
	for name, shrink := range map[string]func(*agent, string){
		"deleted":   func(b *agent, key string) { b.startCallWith("orders.delete", `{"key":"`+key+`"}`).result() },
		"shortened": func(b *agent, key string) { b.put(key, "x") },
	} {
		onOrdersRig(t, func(r *rig) {
			a, b := r.begin("a"), r.begin("b")
			for key := range 25 {
				r.commitOrders(strconv.Itoa(key), strconv.Itoa(key)+"="+strings.Repeat("x", 50_000))
				shrink(b, strconv.Itoa(key))
			}
			r.want("the search", a.find("{}"), "FAILED TOO_LARGE")
			r.want("b", b.commit(), "COMMITTED")
			r.want("a, after the records were "+name, a.commit(), "REPAIR")
		})
	}
}

func TestAReadThatFailsOnlyInItsReviewHasItsRunRepaired(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		a.call("profile", "ann", 0)
		r.committed("b", "open_order", "ann", 0)
		r.raises = true
		r.want("the end", a.commit(), "REPAIR")
	})
}
