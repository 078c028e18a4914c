package stub

import (
	"fmt"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

func (c *cluster) mailTo(subjects string, count int) {
	for i := range count {
		c.must(c.run(func(a *agent) { a.mail(fmt.Sprint(subjects, i), "Hello") }))
	}
}

func (c *cluster) awaitCount(kind history.Kind, count int) {
	c.t.Helper()
	c.await(fmt.Sprint("there are ", count, " of ", kind), func() bool { return len(c.seen(kind)) == count })
}

func TestEffectsThatAlwaysFailDoNotFillAServicesSlots(t *testing.T) {
	t.Parallel()
	for _, status := range []int{409, 500, 0} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			c := startCluster(t, "", briefTimeout(workload.Email)+"services.email.concurrency = 4")
			c.misbehave(workload.Email, Habit{Contains: "bad", Status: status})
			c.mailTo("bad", 8)
			c.mailTo("sound", 1)
			c.awaitCount(history.Message, 1)
			c.misbehave(workload.Email)
			c.Drain(t)
			c.want(history.Message, 9)
		})
	}
}

func TestAnEffectThatItsServiceKeepsTurningAwayIsParked(t *testing.T) {
	c := startCluster(t, "", defaultMailTimeout+"services.email.retry_for = '1s'")
	c.misbehave(workload.Email, Habit{Status: 409, Body: "taken"})
	c.mailTo("bad", 1)
	parked := c.awaitParked("email", "retry_for")
	c.misbehave(workload.Email)
	c.resolve(parked, api.ResolveRequest_RETRY)
	c.Drain(t)
	c.want(history.Message, 1)
}

func TestAStored500IsParkedOnceOtherRequestsAreAnswered(t *testing.T) {
	c := startCluster(t, "", "services.email.retry_for = '1s'")
	c.misbehave(workload.Email, Habit{Contains: "bad", Status: 500})
	c.mailTo("bad", 1)
	c.await("it is parked", func() bool {
		c.mailTo("sound", 1)
		return len(c.parked()) > 0
	})
	if !c.awaitParked("email", "500").InDoubt {
		t.Error("it is not in doubt")
	}
}

func TestAnOutageParksNothing(t *testing.T) {
	t.Parallel()
	for dedupe, statuses := range map[string][]int{"key": {0, 500, 503}, "lookup": {0, 503}, "none": {401}} {
		for _, status := range statuses {
			t.Run(fmt.Sprint(dedupe, " ", status), func(t *testing.T) {
				changes := "services.email.retry_for = '1s'\nservices.email.concurrency = 4\nservices.email.clock_error = '0s'\n"
				if dedupe != "none" { // where a call that has timed out is rightly parked
					changes += briefTimeout(workload.Email)
				}
				c := startCluster(t, fmt.Sprintf("email.dedupe = %q", dedupe), changes)
				c.mailTo("before", 1)
				c.Drain(t)
				c.misbehave(workload.Email, Habit{Status: status})
				c.mailTo("during", 8)
				time.Sleep(4 * time.Second)
				c.misbehave(workload.Email)
				c.Drain(t)
				c.want(history.Message, 9)
			})
		}
	}
}

// The mail is sent, but its reply is lost, and every resend gets a 503 until its job has been handed back.
func TestAJobThatIsHandedBackRemembersThatItMayHaveBeenSent(t *testing.T) {
	c := startCluster(t, "", "services.email = { remembers_refusals = false }")
	c.misbehave(workload.Email,
		Habit{Times: 1, TakesEffect: true, Status: 502}, Habit{Times: 3, Status: 503}, Habit{Status: 422, Body: `{"error":"no"}`})
	c.mailTo("a", 1)
	if !c.awaitParked("email", "422").InDoubt {
		t.Error("it is parked as refused, though it took effect")
	}
}

func TestARefundDoesNotWaitForAHoldThatIsStuck(t *testing.T) {
	t.Parallel()
	t.Run("its undo is refused", func(t *testing.T) {
		c := startCluster(t, "", "")
		c.misbehave(workload.Carrier, Habit{Path: "/cancellations", Status: 422, Body: `{"error":"no"}`})
		c.abort(func(a *agent) { a.charge(); a.hold("a") })
		c.awaitParked("hold", "422")
		c.awaitCount(history.Reversal, 1)
	})
	t.Run("it is never answered", func(t *testing.T) {
		c := startCluster(t, "", briefTimeout(workload.Carrier)+"runtime.timeout = '2s'\nservices.carrier.retry_timeout = '0s'")
		c.misbehave(workload.Carrier, Habit{Path: "/holds", TakesEffect: true, Status: 500})
		c.wantError(c.run(func(a *agent) { a.charge(); a.hold("a") }), "deadline")
		c.awaitCount(history.Reversal, 1)
		c.misbehave(workload.Carrier)
		// If the refund has waited for it at all, the hold is listed until its next resend is answered (I12). A parked one would stay.
		c.await("nothing is listed as parked", func() bool { return len(c.parked()) == 0 })
		c.Drain(t)
		c.want(history.Cancellation, len(c.seen(history.Hold)))
	})
}

func TestAnOutcomeIsKeptWhileItsEffectIsOwed(t *testing.T) {
	c := startCluster(t, "", "runtime = { outcome_memory = '3s', id_memory = '3s', timeout = '3s', max_timeout = '3s' }")
	c.misbehave(workload.Carrier, Habit{Status: 503})
	c.must(c.runAs("owed", func(a *agent) { a.book("a") }))
	c.must(c.runAs("later", func(a *agent) { a.mail("a", "Hello") }))
	c.await("a later outcome is forgotten", func() bool {
		ran := false
		_ = c.runAs("later", func(a *agent) { ran, a.err = true, errSecondThoughts })
		return ran
	})
	c.must(c.runAs("owed", func(a *agent) { a.book("a") }))
	c.misbehave(workload.Carrier)
	c.Drain(t)
	c.want(history.Booking, 1)
}

func TestAnOutageThatTurnsEveryRequestAwayParksNothing(t *testing.T) {
	c := startCluster(t, "", "services.email.retry_for = '1s'")
	c.misbehave(workload.Email, Habit{Status: 423, Body: `{"error":"maintenance"}`})
	c.mailTo("during", 8)
	time.Sleep(4 * time.Second)
	if parked := c.parked(); len(parked) > 0 {
		t.Fatalf("%d were parked", len(parked))
	}
	c.misbehave(workload.Email)
	c.Drain(t)
	c.want(history.Message, 8)
}
