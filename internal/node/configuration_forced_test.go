package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/replica"
)

func TestAForcedRenameOfResourcesDoesNotHideAPendingHold(t *testing.T) {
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
undo_leaves_trace = false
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
schema.additionalProperties = true
request = { path = "/tally" }
`
	const rival = "[tools.reset]\nservice = 'shop'\nresources = ['counter/{key}']\nmay_refuse = true\nschema.additionalProperties = true\nrequest = { path = '/reset' }\n[tools.tally]"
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
undo_leaves_trace = false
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
undo_leaves_trace = false
lifetime = "17m"
late_undo = "send"
request = { path = "/sit-with-id" }
undo = { path = "/stand-by-id", body = { hold = "{@result.hold}" } }
[tools.buy]
service = "shop"
hold = "keep"
schema.additionalProperties = true
may_refuse = true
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
	tallyTool = "[tools.tally]\nservice = 'shop'\nresources = ['counter/{key}']\ncommutes_with = ['tally']\nmay_refuse = true\nschema.additionalProperties = true\nrequest = { path = '/tally' }\n"
	resetTool = "[tools.reset]\nservice = 'shop'\nresources = ['counter/{key}']\nmay_refuse = true\nschema.additionalProperties = true\nrequest = { path = '/reset' }\n"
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

func TestAToolIsNotReplacedByAnotherThatOnlyCommutesWithItself(t *testing.T) {
	t.Parallel()
	c := oweTally(t)
	wantError(t, c.apply(true, tallyTool, doubleTool), "Keep the tool")
}

var doubleTool = strings.ReplaceAll(tallyTool, "tally", "double")

// dropTally parks the effect that oweTally has left.
func (c *cluster) dropTally() {
	c.t.Helper()
	must(c.t, c.apply(true, tallyTool, ""))
	c.await("the tally is parked", func() bool { return c.status().Get("parked").Int() == 1 })
}

func (c *cluster) resolveTally(action string) {
	c.t.Helper()
	c.shop.fail("/tally", 0)
	c.resolveAfterTimeout(action, c.curl("ListParked", "{}").Get("parked.0"))
}

const overtakesTally = "tools.tally from before it was dropped or changed"

func TestALaterRivalDoesNotOvertakeTheEffectOfADroppedTool(t *testing.T) {
	t.Parallel()
	for name, homes := range map[string]uint32{"in the orderer": 0, "in a home": 1} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := prepare(t)
				c.text += "\n" + tallyTool
				c.configure()
				c.startWithHomes(homes)
				c.shop.fail("/tally", http.StatusTooManyRequests)
				c.once("first", "tally", "{'key':'7'}")
				c.dropTally()
				must(t, c.apply(false, tallyTool, strings.ReplaceAll(resetTool, "counter/", "gauge/"))) // which must not forget the tally
				for _, rival := range []string{resetTool, doubleTool, tallyTool + resetTool, strings.ReplaceAll(tallyTool, "counter/", "sum/")} {
					wantError(t, c.apply(true, tallyTool, rival), overtakesTally)
				}
				must(t, c.apply(false))
				c.resolveTally("RETRY")
				c.await("the rival is taken once the tally is delivered", func() bool { return c.apply(false, tallyTool, resetTool) == nil })
			})
		})
	}
}

func TestADroppedToolIsForgottenOnceItsEffectIsResolved(t *testing.T) {
	t.Parallel()
	c := oweTally(t)
	c.dropTally()
	c.resolveTally("GIVE_UP")
	must(t, c.apply(false, tallyTool, resetTool))
	c.once("second", "reset", "{'key':'7'}")
	c.drain()
}

func TestAWorkerCannotDeclareARivalOfAParkedEffect(t *testing.T) {
	t.Parallel()
	c := oweTally(t)
	c.dropTally()
	declare := func(name, resource string) error {
		_, _, err := c.hosting(client.Tool{Name: name, Resources: []string{resource}}, func() {}, c.gateways...)
		return err
	}
	must(t, declare("post", "box/{key}")) // which must not forget the tally
	wantError(t, declare("reset", "counter/{key}"), overtakesTally)
	must(t, c.apply(false))
	wantError(t, declare("reset", "counter/{key}"), overtakesTally)
}

func TestADroppedToolIsRememberedAfterARestore(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += "\n" + tallyTool
	c.configure()
	stopReplicas := c.launchForBackups()
	c.shop.fail("/tally", http.StatusTooManyRequests)
	c.once("first", "tally", "{'key':'7'}")
	c.dropTally()
	backup := c.backUp()
	stopAll(c.stops, stopReplicas)
	c.launchRestored(backup)
	wantError(t, c.apply(true, tallyTool, resetTool), "resolve what is parked")
}

func TestADroppedToolIsRememberedThoughItsEffectIsOwedToAnotherService(t *testing.T) {
	t.Parallel()
	c := oweTally(t)
	elsewhere := "[services.elsewhere]\nurl = 'http://127.0.0.1:1'\ndedupe = 'key'\nkey_lifetime = '24h'\ndone = '2xx'\n" + strings.Replace(tallyTool, "'shop'", "'elsewhere'", 1)
	must(t, c.apply(true, tallyTool, elsewhere))
	c.dropTally()
	wantError(t, c.apply(true, tallyTool, resetTool), overtakesTally)
}

func TestAToolThatWasMovedByForceKeepsItsResourcesWhileItsEffectIsOwed(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.text += "\n[services.annex]\nurl = 'http://127.0.0.1:1'\ndone = '2xx'\ndedupe = 'key'\nkey_lifetime = '24h'\n" + resetTool
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.shop.fail("/reset", http.StatusTooManyRequests)
	c.once("first", "reset", "{'key':'7'}")
	moved := strings.ReplaceAll(resetTool, "'shop'", "'annex'")
	must(t, c.apply(true, resetTool, moved))
	wantError(t, c.apply(true, resetTool, strings.ReplaceAll(moved, "counter/", "gauge/")), "resolve what is parked")
}

// The change is nearly sure to come while the call pauses between two relays' turns.
func TestAForcedChangeIsNoRefusal(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	const service = "\n[services.venue]\nurl = 'http://127.0.0.1:1'\ndone = '2xx'\ndedupe = 'key'\nkey_lifetime = '24h'\ntimeout = '1s'\nretry_timeout = '1s'\n"
	c.text += service + "[tools.keep]\nservice = 'venue'\ntier = 'reversible'\nundo_leaves_trace = false\nlifetime = 'forever'\nresources = []\nrequest = { path = '/keep' }\nundo = { path = '/free' }\n"
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	first, answered := c.begin("first"), make(chan response, 1)
	go func() { answered <- first.call("keep", "{}") }()
	time.Sleep(8 * time.Second)
	must(t, c.apply(true, "'/keep'", "'/v2/keep'"))
	if r := <-answered; r.Get("answer.kind").Str == "REFUSED" {
		t.Fatalf("got %s, though its service has never answered", r.Raw)
	}
}
