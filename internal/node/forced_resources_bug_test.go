package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/lab/knownbug"
	"sluice/internal/replica"
)

func TestAForcedRenameOfResourcesDoesNotHideAPendingHold(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += `
[tools.keep]
service = "shop"
tier = "reversible"
lifetime = "forever"
request = { path = "/sit" }
undo = { path = "/stand", body = { key = "{@result.seat}" } }
[tools.buy]
service = "shop"
hold = "keep"
resources = ["berth/{key}"]
request = { path = "/berths" }
`
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	first := c.begin("first")
	first.call("buy", "{'key':'7'}")
	rename, otherUndo := []string{"berth/{key}", "ship/berth/{key}"}, []string{`path = "/stand", body = { key = "{@result.seat}" }`, `path = "/stand", body = { key = "{key}" }`}
	wantRefusal := func(force bool, changes ...string) {
		t.Helper()
		if err := c.apply(force, changes...); err == nil || !strings.Contains(err.Error(), "resolve what is parked") {
			t.Fatalf("got %v, so another workflow could be refused the berth, and commit on that", err)
		}
	}
	wantRefusal(true, rename...)

	// An undo that an earlier change has parked has the old name too.
	must(t, c.apply(true, otherUndo...))
	first.send("Abort", "")
	c.await("the hold's undo is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	both := append(otherUndo, rename...)
	wantRefusal(false, both...)
	wantRefusal(true, both...)

	c.curl("Resolve", "{'round':1,'action':'RETRY','effect':"+c.curl("ListParked", "{}").Get("parked.0.effect").Raw+"}")
	c.await("the change is taken once the hold is undone", func() bool { return c.apply(false, both...) == nil })
	c.once("second", "buy", "{'key':'7'}")
}

func TestAForcedChangeMayAddAResourceButNotRenameOne(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += `
[tools.keep]
service = "shop"
tier = "reversible"
resources = ["berth/{key}"]
request = { path = "/sit" }
undo = { path = "/stand" }
`
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.begin("w").call("keep", "{'key':'7'}")
	if err := c.apply(true, "berth/{key}", "ship/berth/{key}"); err == nil || !strings.Contains(err.Error(), "tools.keep") {
		t.Fatalf("got %v, want an error naming the tool", err)
	}
	must(t, c.apply(true, `"berth/{key}"`, `"berth/{key}", "ship/berth/{key}"`))
}

func TestAForcedChangeDoesNotLetAnEffectOvertakeOneThatIsOwed(t *testing.T) {
	t.Parallel()
	const add = `
[tools.tally]
service = "shop"
resources = ["counter/{key}"]
order = "tally/{key}"
commutes_with = ["tally"]
may_refuse = true
request = { path = "/tally" }
`
	const rival = "[tools.reset]\nservice = 'shop'\nresources = ['counter/{key}']\nmay_refuse = true\nrequest = { path = '/reset' }\n[tools.tally]"
	for name, change := range map[string][]string{"a rival": {"[tools.tally]", rival}, "another order": {"tally/{key}", "sum/{key}"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := prepare(t)
			c.text += add
			c.configure()
			c.launch(replica.Config{Found: true}, vfs.NewMem())
			arrived, release := c.shop.stall("/tally")
			c.once("first", "tally", "{'key':'7'}")
			<-arrived
			err := c.apply(true, change...)
			release()
			if err == nil || !strings.Contains(err.Error(), "resolve what is parked") {
				t.Fatalf("got %v, so a later effect could overtake the one that is owed", err)
			}
			c.await("the change is taken once the effect is delivered", func() bool { return c.apply(false, change...) == nil })
		})
	}
}

func TestTheSuccessorOfADroppedToolWaitsForItsParkedUndo(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += `
[tools.keep]
service = "shop"
tier = "reversible"
resources = ["berth/{key}"]
request = { path = "/sit" }
undo = { path = "/stand" }
`
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	first := c.begin("first")
	first.call("keep", "{'key':'7'}")
	must(t, c.apply(true, "tools.keep]", "tools.successor]", `"berth/{key}"`, `"ship/berth/{key}", "berth/{key}"`))
	first.send("Abort", "")
	c.await("the undo is parked", func() bool { return c.status().Get("parked").Int() == 1 })

	second := c.named("second")
	second.send("Begin", "'timeout_ms':2000")
	if got := second.call("successor", "{'key':'7'}"); got.Get("answer.kind").Str == "REFUSED" || got.Get("answer.kind").Str == "OK" {
		t.Errorf("got %s while the berth was held for an aborted workflow", got.Raw)
	}
}

func TestAHoldCannotCeaseToExpireWhileItIsPending(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += `
[tools.keep]
service = "shop"
tier = "reversible"
lifetime = "17m"
late_undo = "send"
request = { path = "/sit-with-id" }
undo = { path = "/stand-by-id", body = { hold = "{@result.hold}" } }
[tools.buy]
service = "shop"
hold = "keep"
resources = ["berth/{key}"]
request = { path = "/berths" }
`
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	w := c.begin("w")
	w.call("buy", "{'key':'7'}")
	if err := c.apply(false, "17m", "forever"); err == nil || !strings.Contains(err.Error(), "tools.keep") {
		t.Fatalf("got %v, want an error naming the hold", err)
	}
	must(t, c.apply(false, "17m", "34m"))
	w.send("Abort", "")
	c.await("the change is taken once the hold is undone", func() bool { return c.apply(false, "17m", "forever") == nil })
}

const (
	tallyTool = "[tools.tally]\nservice = 'shop'\nresources = ['counter/{key}']\ncommutes_with = ['tally']\nmay_refuse = true\nrequest = { path = '/tally' }\n"
	resetTool = "[tools.reset]\nservice = 'shop'\nresources = ['counter/{key}']\nmay_refuse = true\nrequest = { path = '/reset' }\n"
)

// oweTally returns a cluster that owes an effect of a tool which commutes with itself, and so has no ordering key.
func oweTally(t *testing.T) *cluster {
	c := prepare(t)
	c.text += "\n" + tallyTool
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.shop.fail("/tally", http.StatusTooManyRequests)
	c.once("first", "tally", "{'key':'7'}")
	return c
}

func TestAToolIsNotReplacedByARivalWhileItsEffectIsOwed(t *testing.T) {
	t.Parallel()
	c := oweTally(t)
	if err := c.apply(true, tallyTool, resetTool); err == nil || !strings.Contains(err.Error(), "resolve what is parked") {
		t.Fatalf("got %v, so a reset could overtake the tally", err)
	}
	c.shop.fail("/tally", 0)
	c.await("the change is taken once the effect is delivered", func() bool { return c.apply(false, tallyTool, resetTool) == nil })
}

func TestALaterRivalDoesNotOvertakeTheEffectOfADroppedTool(t *testing.T) {
	if knownbug.Open(t, "dropped-tools-effect-is-overtaken") {
		return
	}
	c := oweTally(t)
	must(t, c.apply(true, tallyTool, ""))
	c.await("the tally is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	if c.apply(false, tallyTool, resetTool) != nil {
		return
	}
	arrived, release := c.shop.stall("/reset")
	defer release()
	c.once("second", "reset", "{'key':'7'}")
	select {
	case <-arrived:
		t.Error("the reset has overtaken the tally")
	case <-time.After(30 * time.Second):
	}
}
