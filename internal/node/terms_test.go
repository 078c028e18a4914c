package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica"
)

func TestARetryThatDoesNotFitItsNewTermsWaitsForAFileThatItFits(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.shop.fail("/mail", http.StatusBadRequest)
	c.once("mailed", "mail", "{'key':'1'}")
	retry := func(round string) {
		c.await("the mail is parked", func() bool { return c.curl("ListParked", "{}").Get("parked.0.round").String() == round })
		c.curl("Resolve", "{'round':"+round+",'action':'RETRY','effect':"+c.curl("ListParked", "{}").Get("parked.0.effect").Raw+"}")
	}
	c.await("the mail is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	must(t, c.apply(true, `"/mail" }`, `"/mail", body = { key = "{recipient}" } }`))
	c.shop.fail("/mail", 0)
	retry("1")
	c.await("the mail is parked again", func() bool {
		return strings.Contains(c.curl("ListParked", "{}").Get("parked.0.reason").Str, "nothing for {recipient}")
	})
	must(t, c.apply(true))
	retry("2")
	c.delivered("mail 1")
}

func TestAHoldKeepsTheResourcesThatItHasFromItsPurchase(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += `
[tools.keep]
service = "shop"
tier = "reversible"
undo_leaves_trace = false
lifetime = "forever"
request = { path = "/sit" }
undo = { path = "/stand", body = { key = "{@result.seat}" } }
[tools.buy]
service = "shop"
hold = "keep"
schema.additionalProperties = true
resources = ["berth/{key}"]
request = { path = "/berths" }
`
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("w")
	w.call("buy", "{'key':'7'}")
	for _, renamed := range []string{"ship/berth/{key}", "berth/{deck}"} {
		if err := c.apply(false, "berth/{key}", renamed); err == nil || !strings.Contains(err.Error(), "tools.keep") {
			t.Fatalf("%s: got %v, want an error naming the hold", renamed, err)
		}
	}
	must(t, c.apply(false, "/berths", "/v2/berths"))
	w.send("Abort", "")
	c.await("the change is taken once the hold is undone", func() bool { return c.apply(false, "berth/{key}", "ship/berth/{key}") == nil })
}
