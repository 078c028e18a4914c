package stub

import (
	"fmt"
	"strings"
	"testing"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

const (
	byLookup    = "carrier.dedupe = 'lookup'"
	quickLookup = "services.carrier.clock_error = '0s'\n"
	withHold    = "tools.book.hold = 'hold'\ntools.book.never_refuses = 'REMOVE'\ntools.book.may_refuse = true\n"
)

func (a *agent) hold(subject string) {
	a.call("hold", client.Args{"subject": subject, "memo": subject})
}

func (a *agent) charge() {
	a.call("charge", client.Args{"account": "customer/1", "amount": 1, "memo": "charge"})
}

func TestAnOddAnswerNeitherRepeatsNorDropsACallThatCanBeLookedUp(t *testing.T) {
	t.Parallel()
	for name, habits := range map[string][]Habit{
		"a proxy's 503 after the effect": {{Path: "/bookings", Times: 1, TakesEffect: true, Status: 503}},
		"an ingress's 404 for the lookup": {
			{Path: "/bookings", Times: 1, TakesEffect: true, Status: 502},
			{Path: "/lookup", Times: 2, Status: 404, Body: "404 page not found"},
		},
		"a lookup's empty list": {
			{Path: "/bookings", Times: 1, Status: 502},
			{Path: "/lookup", Times: 2, Status: 200, Body: `{"data":[]}`},
		},
		"a 200 that says no": {{Path: "/bookings", Times: 1, Status: 200, Body: `{"ok":false}`}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, byLookup, briefTimeout(workload.Carrier)+quickLookup)
			c.misbehave(workload.Carrier, habits...)
			c.must(c.run(func(a *agent) { a.mail("a", a.book("a").Ref("reference")) }))
			c.Drain(t)
			c.want(history.Booking, 1)
			if got := c.seen(history.Message)[0].Text; got != "BK-1" {
				t.Errorf("mailed %q", got)
			}
		})
	}
}

func TestALookupMayAnswerWithAList(t *testing.T) {
	t.Parallel()
	for mailed, list := range map[string]string{"BK-1": `[]`, "listed": `[{"reference":"listed"}]`} {
		t.Run(list, func(t *testing.T) {
			c := startCluster(t, byLookup, briefTimeout(workload.Carrier)+quickLookup+`[services.carrier.lookup]
				found = [{ body."data.#" = 1 }]
				not_seen = [{ body."data.#" = 0 }]
				result_path = "data.0"`)
			c.misbehave(workload.Carrier,
				Habit{Path: "/bookings", Times: 1, TakesEffect: list != `[]`, Status: 502},
				Habit{Path: "/lookup", Status: 200, Body: `{"data":` + list + `}`})
			c.must(c.run(func(a *agent) { a.mail("a", a.book("a").Ref("reference")) }))
			c.Drain(t)
			c.want(history.Booking, 1)
			if got := c.seen(history.Message)[0].Text; got != mailed {
				t.Errorf("mailed %q", got)
			}
		})
	}
}

func TestADeclaredRefusalInA200StopsTheMail(t *testing.T) {
	c := startCluster(t, "", anyAnswerIsDone+"services.carrier.refused = [{ body.ok = false }]")
	c.misbehave(workload.Carrier,
		Habit{Path: "/bookings", Times: 1, Status: 200, Body: `{"ok":fal`}, // cut short, so it shows nothing
		Habit{Path: "/bookings", Status: 200, Body: `{"ok":false}`})
	c.must(c.run(func(a *agent) { a.book("a"); a.mail("a", "It is booked.") }))
	if c.awaitParked("book", `"ok":false`).InDoubt {
		t.Error("it is in doubt")
	}
	c.want(history.Message, 0)
}

func TestAProxys503IsNoProofForAServiceWithoutKeys(t *testing.T) {
	c := startCluster(t, "email.dedupe = 'none'", "services.email.retry_statuses = 'REMOVE'")
	c.misbehave(workload.Email, Habit{Times: 1, TakesEffect: true, Status: 503})
	c.must(c.run(func(a *agent) { a.mail("a", "once") }))
	if !c.awaitParked("email", "503").InDoubt {
		t.Error("it is not in doubt")
	}
	c.want(history.Message, 1)
}

// The hold is made, but its reply is lost, and an ingress answers the resend with 404.
func TestAnIngresss404DoesNotSettleAnUnansweredCall(t *testing.T) {
	t.Parallel()
	habits := []Habit{{Path: "/holds", Times: 1, TakesEffect: true, Status: 502}, {Path: "/holds", Times: 1, Status: 404}}
	t.Run("with a declared refusal it is sent again", func(t *testing.T) {
		c := startCluster(t, "", "")
		c.misbehave(workload.Carrier, habits...)
		c.abort(func(a *agent) { a.hold("a") })
		c.Drain(t)
		c.want(history.Cancellation, 1)
	})
	t.Run("with nothing declared it is sent again", func(t *testing.T) {
		c := startCluster(t, "", "services.carrier.refused = 'REMOVE'")
		c.misbehave(workload.Carrier, habits...)
		c.abort(func(a *agent) { a.hold("a") })
		c.Drain(t)
		c.want(history.Cancellation, 1)
	})
	t.Run("with statuses alone it is in doubt", func(t *testing.T) {
		c := startCluster(t, "", "services.carrier.refused = 'REMOVE'\nservices.carrier.refuse_statuses = [404]")
		c.misbehave(workload.Carrier, habits...)
		c.wantError(c.run(func(a *agent) { a.hold("a") }), "is parked")
		if !c.awaitParked("hold", "404").InDoubt {
			t.Error("it is not in doubt")
		}
	})
}

func TestAnUndoIsNotSentWithoutItsID(t *testing.T) {
	t.Parallel()
	for name, body := range map[string]string{
		"absent": `{}`, "null": `{"hold":null}`, "empty": `{"hold":""}`, "cut short": `{"hold":"H-`,
		"over max_answer": fmt.Sprintf(`{"hold":%q}`, strings.Repeat("x", 300<<10)),
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "", anyAnswerIsDone+"services.carrier.refused = 'REMOVE'")
			c.misbehave(workload.Carrier, Habit{Path: "/holds", TakesEffect: true, Status: 200, Body: body})
			c.abort(func(a *agent) { a.hold("a") })
			c.awaitParked("hold", "needs {@result.hold}")
		})
	}
	t.Run("resolved without a result", func(t *testing.T) {
		c := startCluster(t, "carrier.dedupe = 'none'", "")
		c.misbehave(workload.Carrier, Habit{Path: "/holds", TakesEffect: true, Status: 502})
		c.wantError(c.run(func(a *agent) { a.hold("a") }), "is parked")
		c.resolve(c.awaitParked("hold", "502"), api.ResolveRequest_DONE)
		c.awaitParked("hold", "needs {@result.hold}")
	})
}

func TestAHoldWithoutItsIDFailsTheCall(t *testing.T) {
	c := startCluster(t, "", anyAnswerIsDone+withHold)
	c.misbehave(workload.Carrier, Habit{Path: "/holds", TakesEffect: true, Status: 202, Body: `{}`})
	c.wantError(c.run(func(a *agent) { a.book("a") }), "needs {@hold.hold}")
	c.want(history.Booking, 0)
}
