package run_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/catalog/placeholder"
	"sluice/internal/transport/wire"
)

func (a *agent) quoteStock() pending[string] {
	a.call("ship", a.call("get", "stock", 0), 1)
	return a.startCommit()
}

func (r *rig) startSale(n int) pending[string] {
	sale := r.begin(fmt.Sprint("sale", n))
	sale.call("put", "stock", n)
	return sale.startCommit()
}

func (r *rig) judge(request *api.Approval, kind api.ApprovalDecision_Kind) *wire.Reply {
	v := &api.ApprovalDecision{Workflow: request.Workflow, Digest: request.Digest, Kind: kind, By: "ann"}
	return <-r.apply(&wire.Command{Body: &wire.Command_ApprovalDecision{ApprovalDecision: v}}, 0)
}

func TestARepeatedRequestHoldsOthersUpForOneIdle(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		end := a.quoteStock()
		r.want("a sale during the first request", r.startSale(1).result(), "COMMITTED")
		r.approve()
		r.want("after the yes", end.result(), "REPAIR")
		a.call("open_order", "ann", 0)
		end = a.quoteStock()
		c := r.begin("c")
		sale, order := r.startSale(2), c.startCall("open_order", "ann", 0)
		r.pass(r.config.Runtime.Idle - 2*time.Second)
		r.reload()
		r.want("the rivals wait", []bool{sale.waits(), order.waits()}, []bool{true, true})
		r.pass(2 * time.Second)
		r.want("the rivals wait", []bool{sale.waits(), order.waits()}, []bool{false, false})
		c.abort()
		r.approve()
		r.want("after a slow yes", end.result(), "REPAIR")
	})
}

// A sale comes every second, and a person takes 20 s over each repeated request. The last workflow waits for far longer than its time-out.
func TestRepeatedRequestsBlockARecordForATenthOfTheTimeAndLoseNothingByWaiting(t *testing.T) {
	const workflows, ponder = 6, 20
	onRig(t, "", func(r *rig) {
		agents, ends := map[string]*agent{}, map[string]pending[string]{}
		for i := range workflows {
			a := &agent{rig: r, run: 1, request: &api.BeginRequest{Workflow: fmt.Sprint("w", i), Attempt: 1, TimeoutMs: 60_000}}
			a.open()
			agents[a.request.Workflow], ends[a.request.Workflow] = a, a.quoteStock()
		}
		sale := r.startSale(0)
		for _, request := range r.approvalRequests() {
			r.judge(request, api.ApprovalDecision_APPROVE)
		}
		blocked, yeses := 0, 0
		for second := 1; len(ends) > 0; second++ {
			for id, end := range ends {
				if end.waits() {
					continue
				}
				if how := end.result(); how == "REPAIR" {
					r.want("it is overdue", agents[id].attempt.Overdue(), false)
					ends[id] = agents[id].quoteStock()
				} else {
					r.want("the end of "+id, how, "COMMITTED")
					delete(ends, id)
				}
			}
			if !sale.waits() {
				r.want("a sale", sale.result(), "COMMITTED")
				sale = r.startSale(second)
			}
			if sale.waits() {
				blocked++
			}
			r.pass(time.Second)
			shown := r.approvalRequests()
			if len(shown) > 1 || blocked > second/10+ponder+1 || second > 12*ponder*workflows {
				r.Fatalf("after %d s, sales have waited for %d s, and %d requests are shown", second, blocked, len(shown))
			}
			if len(shown) == 1 && shown[0].AgeMs >= ponder*1000 {
				r.judge(shown[0], api.ApprovalDecision_APPROVE)
				yeses++
			}
		}
		r.want("the second yeses", yeses, workflows)
	})
}

// It needs a worker after each yes, and its record stays claimed until that comes.
func TestASubmissionWaitsForItsTurnWithNoWorker(t *testing.T) {
	onRig(t, "", func(r *rig) {
		run := func() string {
			a := r.take()
			a.call("ship", a.call("get", "stock", 0), 1)
			return a.startEnd(&api.CommitRequest{NeedsWorker: true}).result()
		}
		b := r.begin("b")
		end := b.quoteStock()
		run()
		r.startSale(1).result()
		for _, request := range r.approvalRequests() {
			r.judge(request, api.ApprovalDecision_APPROVE)
		}
		r.want("b", end.result(), "REPAIR")
		end = b.quoteStock()
		r.want("its second run", run(), "ABORTED SUSPENDED")
		r.approve()
		r.want("b", end.result(), "COMMITTED")
		r.pass(time.Second)
		r.want("its state", r.submission().State, api.Submission_AWAITING_APPROVAL)
		sale := r.startSale(2)
		r.approve()
		r.pass(5 * time.Second)
		r.want("its third run", run(), "COMMITTED")
		r.want("the sale", sale.result(), "COMMITTED")
	})
}

func TestAQuestionThatQuotesTheBookingAfterARefusalCommitsOnlyIfItIsAnsweredPromptly(t *testing.T) {
	for ponder, want := range map[time.Duration]string{time.Second: "COMMITTED after 2", time.Minute: "PARKED after 8"} {
		onRig(t, hotelTools, func(r *rig) {
			r.hotel = &hotel{free: 5, refusal: "full"}
			end, answered := "", map[string]bool{}
			for end == "" {
				a := r.take()
				if _, booking := a.bookTenOrThree(); answered[booking] {
					end = a.commit()
				} else if a.ask(booking, func() { r.pass(ponder) }) == nil {
					answered[booking] = true
				} else {
					end = r.submission().State.String()
					r.want("it says what to change", strings.Contains(r.submission().Reason, "follows a refused one"), true)
				}
			}
			r.want("the end", fmt.Sprint(end, " after ", len(answered)), want)
		})
	}
}

func TestALateYesCountsOnceForTheSameEffectsOfItsID(t *testing.T) {
	for story, commits := range map[string]bool{
		"it comes before the retry": true, "it comes while the retry waits": true,
		"the effects differ": false, "it is too old": false, "a no takes it back": false, "it has been used": false, "the id differs": false,
	} {
		onRig(t, "", func(r *rig) {
			ship := func(a *agent, n int) pending[string] {
				a.call("ship", a.call("profile", "ann", 0), n)
				a.call("ship", placeholder.For(a.attempt.PlaceholderPrefix(), 1), n)
				return a.startCommit()
			}
			a, n := r.begin("a"), 1
			end := ship(a, n)
			expired := r.approvalRequests()[0]
			r.sleep(25 * time.Hour)
			r.want("the first attempt", end.result(), "ABORTED DEADLINE")
			sayYes := func() { r.want("the yes is late", r.judge(expired, api.ApprovalDecision_APPROVE).Late, true) }
			if story != "it comes while the retry waits" {
				sayYes()
			}
			switch r.reload(); story {
			case "the effects differ":
				n++
			case "it is too old":
				r.sleep(25 * time.Hour)
			case "a no takes it back":
				r.want("the no is told so", strings.Contains(r.judge(expired, api.ApprovalDecision_DENY).Error.GetMessage(), "taken back"), true)
			case "the id differs":
				a.request.Workflow = "b"
			case "it has been used":
				a = a.retry()
				a.call("ship", a.call("profile", "ann", 0), n)
				a.call("ship", placeholder.For(a.attempt.PlaceholderPrefix(), 1), n)
				r.profile++
				r.want("a run is validated after the yes", a.commit(), "REPAIR")
				r.profile--
				a.abort()
			}
			a = a.retry()
			if end = ship(a, n); story == "it comes while the retry waits" {
				sayYes()
			}
			if r.want("it commits if "+story, !end.waits(), commits); commits {
				r.want("the end", end.result()+" "+a.attempt.Outcome().ApprovedBy, "COMMITTED ann")
			}
		})
	}
}

func TestAnAttendedSubmissionDoesNotHoldUpTheRivalThatHasTheOnlySlot(t *testing.T) {
	onRig(t, "", func(r *rig) {
		lease, err := r.gateway.Grant(r.Context(), "worker", "")
		r.must(err)
		take := &api.Take{Lease: lease.Id, Names: []string{"job"}, Offers: []*api.Offer{{}}}
		_, err = r.gateway.Take(r.Context(), take, "")
		r.must(err)
		take.Slots = 1
		run := func(id string) *agent {
			_, err := r.gateway.Submit(r.Context(), &api.SubmitRequest{Workflow: id, Name: "job"})
			r.must(err)
			given, err := r.gateway.Take(r.Context(), take, "")
			r.must(err)
			take.After = given[0].Grant
			a := &agent{rig: r, run: 1, request: &api.BeginRequest{
				Workflow: id, Name: "job", Attempt: 1, Lease: lease.Id, Grant: take.After, Adopts: given[0].Attempt != 0,
			}}
			a.open()
			return a
		}
		ask := func() {
			a := run("a")
			a.call("ship", a.call("get", "stock", 0), 1)
			r.want("its run", a.startEnd(&api.CommitRequest{NeedsWorker: true}).result(), "ABORTED SUSPENDED")
		}
		ask()
		r.startSale(1).result()
		r.approve()
		ask()
		rival := run("rival")
		rival.call("put", "stock", 2)
		sale := rival.startCommit()
		r.pass(time.Second)
		r.want("the rival waits for the person", sale.waits(), true)
		r.approve()
		r.pass(time.Second)
		r.want("the rival", sale.result(), "COMMITTED")
	})
}

func TestARepeatedRequestIsShownSoonIfNobodyElseWantsItsRecord(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		end := a.quoteStock()
		r.startSale(1).result()
		r.approve()
		r.want("after the yes", end.result(), "REPAIR")
		end = a.quoteStock()
		sale := r.startSale(2)
		for sale.waits() {
			r.pass(time.Second)
		}
		r.approve()
		r.want("after a slow yes", end.result(), "REPAIR")
		a.quoteStock()
		idle := time.Duration(0)
		for ; len(r.approvalRequests()) == 0 && idle < time.Hour; idle += time.Second {
			r.pass(time.Second)
		}
		if idle > 10*r.config.Runtime.Idle {
			r.Fatalf("the record has rested for %v", idle)
		} else if idle > r.config.Runtime.Idle {
			r.Errorf("the request is not shown until its record has been idle for %v", idle)
		}
	})
}

// Sales come just seldom enough for the record to count as unwanted between them. A person takes 20 s, and answers what they were shown.
func TestEarlyTurnsKeepTheTenthAndCostNoYes(t *testing.T) {
	const workflows, ponder, gap = 3, 20, 13
	onRig(t, "", func(r *rig) {
		agents, ends := map[string]*agent{}, map[string]pending[string]{}
		for i := range workflows {
			a := &agent{rig: r, run: 1, request: &api.BeginRequest{Workflow: fmt.Sprint("w", i), Attempt: 1, TimeoutMs: 60_000}}
			a.open()
			agents[a.request.Workflow], ends[a.request.Workflow] = a, a.quoteStock()
		}
		sale, soldAt := r.startSale(0), -gap
		for _, request := range r.approvalRequests() {
			r.judge(request, api.ApprovalDecision_APPROVE)
		}
		var reading *api.Approval
		blocked, withdrawn, readUntil := 0, 0, 0
		for second := 1; len(ends) > 0; second++ {
			for id, end := range ends {
				if end.waits() {
					continue
				}
				if how := end.result(); how == "REPAIR" {
					ends[id] = agents[id].quoteStock()
				} else {
					r.want("the end of "+id, how, "COMMITTED")
					delete(ends, id)
				}
			}
			if !sale.waits() && second >= soldAt+gap {
				r.want("a sale", sale.result(), "COMMITTED")
				sale, soldAt = r.startSale(second), second
			}
			r.pass(time.Second)
			if sale.waits() {
				blocked, soldAt = blocked+1, second
			}
			shown := r.approvalRequests()
			if len(shown) > 1 || blocked > second/10+ponder+1 || second > 12*ponder*workflows {
				r.Fatalf("after %d s, sales have waited for %d s, and %d requests are shown", second, blocked, len(shown))
			}
			switch {
			case reading == nil && len(shown) == 1:
				reading, readUntil = shown[0], second+ponder
			case reading != nil && len(shown) == 0: // They have just made up their mind.
				withdrawn++
				fallthrough
			case reading != nil && second == readUntil:
				r.judge(reading, api.ApprovalDecision_APPROVE)
				reading = nil
			}
		}
		if withdrawn <= 4 {
			r.Errorf("only %d early turns were lost, which would not have used up an attempt's yeses", withdrawn)
		}
	})
}
