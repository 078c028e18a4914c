package stub

import (
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

func TestAHoldThatHasExpiredNeedsNoUndo(t *testing.T) {
	c := startCluster(t, "", withHold)
	c.abort(func(a *agent) {
		a.charge()
		a.book("a")
		c.control(workload.Carrier, "expire-holds", nil)
	})
	c.Drain(t)
	c.want(history.Reversal, 1)
}

func TestAHoldThatExpiresDuringApprovalIsMadeAgain(t *testing.T) {
	c := startCluster(t, "", withHold+"tools.book.approval = '1h'\ntools.hold.lifetime = '4s'")
	ended := make(chan error, 1)
	go func() { ended <- c.run(func(a *agent) { a.charge(); a.book("a") }) }()
	var question *api.Approval
	c.await("half of the hold's lifetime has passed", func() bool {
		list, err := c.admin.ListApprovals(t.Context(), &api.ListApprovalsRequest{})
		c.must(err)
		if len(list.Pending) > 0 {
			question = list.Pending[0]
		}
		return question.GetAgeMs() > 2100
	})
	c.control(workload.Carrier, "expire-holds", nil)
	_, err := c.admin.Judge(t.Context(), &api.ApprovalDecision{Workflow: question.Workflow, Digest: question.Digest, Kind: api.ApprovalDecision_APPROVE})
	c.must(err)
	c.must(<-ended)
	c.Drain(t)
	c.want(history.Booking, 1)
	c.want(history.Reversal, 0)
}

func TestGivingUpAPurchaseReleasesItsHold(t *testing.T) {
	c := startCluster(t, "", withHold)
	c.misbehave(workload.Carrier, Habit{Path: "/bookings", Status: 422, Body: `{"error":"no"}`})
	c.must(c.run(func(a *agent) { a.book("a") }))
	c.resolve(c.awaitParked("book", "422"), api.ResolveRequest_GIVE_UP)
	c.Drain(t)
	c.want(history.Cancellation, 1)
}

// While one workflow holds a seat, the service would refuse another. That refusal is not true if the first aborts.
func TestAHoldHasTheResourcesOfItsTool(t *testing.T) {
	c := startCluster(t, "", withHold+"tools.hold.resources = 'REMOVE'\ntools.book.commutes_with = 'REMOVE'")
	second := make(chan error, 1)
	c.abort(func(a *agent) {
		a.book("seat")
		c.misbehave(workload.Carrier, Habit{Path: "/holds", Status: 422, Body: `{"error":"taken"}`})
		go func() {
			second <- c.run(func(a *agent) { a.call("book", client.Args{"subject": "seat", "memo": "second"}) })
		}()
		c.await("the second waits or is refused", func() bool {
			status, err := c.admin.GetStatus(t.Context(), &api.GetStatusRequest{})
			return len(second) > 0 || err == nil && status.Waiting > 0
		})
		c.misbehave(workload.Carrier)
	})
	c.must(<-second)
	c.Drain(t)
	c.want(history.Booking, 1)
}

func TestAPurchaseDoesNotWaitForAMailThatWasCalledBeforeIt(t *testing.T) {
	c := startCluster(t, "", withHold)
	c.misbehave(workload.Email, Habit{Status: 503})
	c.must(c.run(func(a *agent) { a.mail("a", "Hello"); a.book("a") }))
	c.await("the purchase is made", func() bool { return len(c.seen(history.Booking)) > 0 })
	c.misbehave(workload.Email)
	c.Drain(t)
	c.want(history.Booking, 1)
	c.want(history.Hold, 1)
	c.want(history.Cancellation, 0)
}

// The carrier takes no booking for longer than the hold lasts, and gives no new hold.
func TestAPurchaseWhoseHoldHasExpiredWaitsForAnOperator(t *testing.T) {
	c := startCluster(t, "", withHold+"tools.hold.lifetime = '4s'")
	closed, taken := Habit{Path: "/bookings", Status: 429}, Habit{Path: "/holds", Status: 422, Body: `{"error":"taken"}`}
	c.misbehave(workload.Carrier, closed)
	c.must(c.run(func(a *agent) { a.book("a") }))
	c.misbehave(workload.Carrier, closed, taken)
	time.Sleep(4 * time.Second)
	c.misbehave(workload.Carrier, taken)
	c.await("the purchase is parked or made", func() bool { return len(c.parked())+len(c.seen(history.Booking)) > 0 })
	if len(c.seen(history.Booking)) > 0 {
		t.Fatal("the purchase was sent after its hold had expired")
	}
	parked := c.awaitParked("book", "hold has expired")
	if !parked.InDoubt {
		t.Error("it is not in doubt, though a proxy may have repeated a request that got a 429")
	}
	c.misbehave(workload.Carrier)
	c.resolve(parked, api.ResolveRequest_RETRY)
	c.Drain(t)
	c.want(history.Booking, 1)
}

func TestARepairGoesOnWithoutTheLateUndoThatItsToolSkips(t *testing.T) {
	c := startCluster(t, "", withHold+"tools.book.approval = '1h'\ntools.hold.lifetime = '6s'\ntools.hold.late_undo = 'skip'")
	ended := make(chan error, 1)
	go func() { ended <- c.run(func(a *agent) { a.book("a") }) }()
	var question *api.Approval
	c.await("the hold's lifetime has passed", func() bool {
		list, err := c.admin.ListApprovals(t.Context(), &api.ListApprovalsRequest{})
		c.must(err)
		if len(list.Pending) > 0 {
			question = list.Pending[0]
		}
		return question.GetAgeMs() > 6000
	})
	_, err := c.admin.Judge(t.Context(), &api.ApprovalDecision{Workflow: question.Workflow, Digest: question.Digest, Kind: api.ApprovalDecision_APPROVE})
	c.must(err)
	c.must(<-ended)
	c.Drain(t)
	c.want(history.Booking, 1)
	c.want(history.Cancellation, 0)
}
