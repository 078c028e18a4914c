package stub

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

func TestOnlyAWorkflowsOwnPlaceholdersAreFilled(t *testing.T) {
	c := startCluster(t, "", "")
	var first, again client.Placeholder
	c.wantError(c.runAs("a", func(a *agent) { first, a.err = a.book("a"), errSecondThoughts }), "second thoughts")
	c.abort(func(a *agent) {
		if a.book("a") == first {
			t.Error("two workflows got one placeholder")
		}
	})
	for text, reason := range map[string]string{
		first.Ref("reference"):   "not a placeholder of this workflow", // from a model's memory of workflow a
		"{{sluice:0.reference}}": "not a placeholder of this workflow", // typed by a customer
		"{{sluice: hello}}":      "not a placeholder",
	} {
		c.wantError(c.run(func(a *agent) { a.book("b"); a.mail("b", text) }), reason)
	}
	c.wantError(c.run(func(a *agent) { a.mail("b", a.book("b").Ref("parcels[0].ref")) }), "not a placeholder")

	c.must(c.runAs("a", func(a *agent) { again = a.book("a"); a.mail("a", first.Ref("reference")) }))
	c.Drain(t)
	if mails := c.seen(history.Message); again != first || len(mails) != 1 || mails[0].Text != "BK-1" {
		t.Errorf("the second attempt got %s after %s, and mailed %+v", again, first, mails)
	}
}

func TestAQuoteThatCannotBeFilledIsNotSent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ result, reason string }{
		"it escapes the schema": {`{"reference":"eve@evil.example,x"}`, "schema"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "", `tools.email.schema.properties.body.pattern = '^[^@,]+@ours[.]example$'`)
			c.misbehave(workload.Carrier, Habit{Path: "/bookings", TakesEffect: true, Status: 200, Body: test.result})
			c.must(c.run(func(a *agent) { a.mail("a", a.book("a").Ref("reference")+"@ours.example") }))
			if c.awaitParked("email", test.reason).InDoubt {
				t.Error("it is in doubt")
			}
			c.want(history.Message, 0)
		})
	}
}

func TestAQuotedNumberBecomesTextWhereTheSchemaWantsAString(t *testing.T) {
	c := startCluster(t, "", "tools.book.request.done.has = ['id']")
	c.misbehave(workload.Carrier, Habit{Path: "/bookings", Status: 200, Body: `{"id":1790112233445566771}`})
	c.must(c.run(func(a *agent) { a.mail("a", a.book("a").Ref("id")) }))
	c.Drain(t)
	if got := c.seen(history.Message)[0].Text; got != "1790112233445566771" {
		t.Errorf("mailed %q", got)
	}
}

// Seventy results of 1 MB are more than a gateway's connection to the leader carries in one message.
func TestLargeQuotedResultsDoNotStopAGateway(t *testing.T) {
	c := startCluster(t, "", "services.carrier.max_answer = 1048576\ntools.book.request.done.has = ['reference', 'label']")
	result := fmt.Sprintf(`{"reference":"r","label":%q}`, strings.Repeat("x", 1_000_000))
	c.misbehave(workload.Carrier, Habit{Path: "/bookings", Status: 200, Body: result})
	quoting := func(path string) func(*agent) {
		return func(a *agent) {
			body := ""
			for i := range 70 {
				body += a.book(fmt.Sprint(path, i)).Ref(path)
			}
			a.mail(path, body)
		}
	}
	// Under the race detector each answer takes a fifth of a second of CPU, so the wait is for each and not for all.
	awaitBookings := func() {
		for left := uint64(70); left > 0; left-- {
			c.await(fmt.Sprint("fewer than ", left, " bookings are owed"), func() bool {
				status, err := c.admin.GetStatus(t.Context(), &api.GetStatusRequest{})
				return err == nil && !slices.ContainsFunc(status.Services, func(s *api.ServiceStatus) bool {
					return s.Name == workload.Carrier && s.Owed >= left
				})
			})
		}
	}
	c.must(c.run(quoting("label")))
	awaitBookings()
	c.awaitParked("email", "longer than runtime.max_arguments")
	c.must(c.run(quoting("reference")))
	awaitBookings()
	c.await("the small parts are mailed", func() bool { return len(c.seen(history.Message)) == 1 })
	if got := c.seen(history.Message)[0].Text; got != strings.Repeat("r", 70) {
		t.Errorf("mailed %q", got)
	}
}
