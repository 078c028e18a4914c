package node_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"sluice/api"
	"sluice/client"
	"sluice/internal/tools/admin"
)

func (c *cluster) awaitOutput(command func(context.Context, *admin.Operator) error, parts ...string) {
	c.t.Helper()
	for _, part := range parts {
		c.await("an operator is told "+part, func() bool { return strings.Contains(c.operator(command), part) })
	}
}

func why(id string) func(context.Context, *admin.Operator) error {
	return func(ctx context.Context, o *admin.Operator) error { return o.Why(ctx, id) }
}

func TestOperatorsAreToldWhyAnEffectIsLate(t *testing.T) {
	for homes := range uint32(2) {
		t.Run(fmt.Sprint(homes), func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := prepare(t, "[history]\ndetails = ['*']")
				c.startWithHomes(homes)
				c.shop.fail("/mail", http.StatusUnauthorized)
				c.once("first", "mail", "{'key':'1'}")
				c.once("second", "mail", "{'key':'2'}")
				history := func(ctx context.Context, o *admin.Operator) error { return o.ShowHistory(ctx, "first", true) }

				const lastError = "ago: service shop answered 401"
				c.awaitOutput(func(ctx context.Context, o *admin.Operator) error { return o.Status(ctx) }, lastError)
				c.awaitOutput(why("second"), "shop mail following 0 -", lastError)
				c.awaitOutput(why("first"), "shop mail postponed 8 service shop answered 401", lastError)
				c.awaitOutput(history, "shop mail postponed 9 service shop answered 401", lastError)

				c.shop.fail("/mail", 0)
				c.delivered("mail 1", "mail 2")
				c.awaitOutput(history, "after 9 failed tries: service shop answered 401")
				if said := c.operator(why("first")); strings.Contains(said, "401") {
					t.Errorf("after its delivery: %s", said)
				}
			})
		})
	}
}

func TestAQuotaIsShownAndItsBacklogGoesOutByItself(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		c.startWithHomes(1)
		c.shop.fail("/note", http.StatusTooManyRequests)
		var notes []string
		for i := range 20 {
			c.once(fmt.Sprint(i), "note", fmt.Sprintf("{'key':'%d'}", i))
			notes = append(notes, fmt.Sprint("note ", i))
		}
		c.awaitOutput(why("19"), "shop is paused", "answered 429")
		c.shop.fail("/note", 0)
		c.delivered(notes...)
	})
}

func TestAFilterSettlesOnlyWhatMatchesAndDoubtsOnlyAsListed(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := start(t)
		c.shop.fail("/note", http.StatusUnprocessableEntity)
		c.shop.fail("/page", http.StatusInternalServerError)
		for _, id := range []string{"a1", "a2", "b1"} {
			c.once(id, "note", "{'key':'"+id+"'}")
		}
		c.once("a3", "page", "{'key':'a3'}")
		c.await("all are parked", func() bool { return c.status().Get("parked").Int() == 4 })
		c.shop.fail("/note", 0)
		resolve := func(f admin.Filter, action, listed string) error {
			return admin.New(c.connect(c.gateways[0]), io.Discard, false).ResolveMatching(t.Context(), f, action, listed, "")
		}
		digest := func(f admin.Filter) string {
			said := c.operator(func(ctx context.Context, o *admin.Operator) error { return o.ParkedMatching(ctx, f, 0, 1) })
			return said[strings.LastIndex(said, " ")+1:]
		}

		all := admin.Filter{Workflow: "a"}
		earlier := digest(all)
		wantError(t, resolve(all, "retry", ""), "may have taken effect")
		wantError(t, resolve(admin.Filter{Service: "shop", Reason: "409"}, "retry", ""), "no parked effect matches")
		must(t, resolve(admin.Filter{Workflow: "a", State: "refused", Tool: "note", Reason: "422"}, "retry", ""))
		wantError(t, resolve(all, "done", earlier), "no longer those that were listed")
		must(t, resolve(all, "done", digest(all)))
		c.curl("ListParked", "{}").has("parked.#", "1", "parked.0.workflow", "b1")
		must(t, resolve(admin.Filter{Service: "shop"}, "give-up", ""))
		c.delivered("note a1", "note a2")
	})
}

func TestOnlyAnOperatorsChangeStandsInTheWayOfAFileFromGit(t *testing.T) {
	t.Parallel()
	c, app := start(t), new(client.App)
	apply := func(comment string) error {
		return admin.New(c.connect(c.gateways[0]), io.Discard, false).Configure(t.Context(), &api.ConfigureRequest{Text: c.text + comment, By: "ada"}, nil)
	}
	track := func(context.Context, parcel) (int, error) { return 1, nil }
	client.Read(app, client.Tool{Name: "track", Resources: []string{}}, track)
	c.startApp(app)
	must(t, apply("# first"))

	app = new(client.App)
	client.Read(app, client.Tool{Name: "trace", Resources: []string{}}, track)
	c.startApp(app)
	wantError(t, apply("# second"), `version 2, by ":ada"`)
}
