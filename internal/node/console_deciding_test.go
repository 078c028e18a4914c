//go:build integration

package node_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/replica"
)

// longID is as long as the ids that SDKs derive.
func longID(end string) string { return strings.Repeat("0123456789", 6) + "-" + end }

func (c *cluster) browseOnALaptop() browser {
	b := c.browse()
	b.do(chromedp.EmulateViewport(1280, 800))
	return b
}

func (b browser) holds(what, expression string) {
	b.t.Helper()
	if b.evaluate(expression) != "true" {
		b.t.Fatalf("it is not true that %s. The page is:\n%s", what, b.evaluate("document.body.innerText"))
	}
}

// showsWhole checks that some elements are within the window, and have nothing cut off.
func (b browser) showsWhole(selector string) {
	b.t.Helper()
	b.holds("all of "+selector+" can be seen", fmt.Sprintf(`(all => all.length > 0 && all.every(e => (r => r.top >= 0 && r.left >= 0 &&
		r.bottom <= innerHeight && r.right <= innerWidth && e.scrollWidth <= e.clientWidth + 1 && e.scrollHeight <= e.clientHeight + 1
		)(e.getBoundingClientRect())))([...document.querySelectorAll(%q)])`, selector))
}

func TestADecisionShowsWhatItIsAndAwaitsItsOwnAnswer(t *testing.T) {
	t.Parallel()
	c := startApproving(t)
	b, w := c.browseOnALaptop(), c.begin(longID("w"))
	w.call("mail", "{'key':'a','text':'"+strings.Repeat("long  ", 3400)+"'}")
	_, decision := w.ask()
	b.sees("#approvals-panel", "Approvals 1")
	b.click("#approvals [data-kind=DENY]")
	b.sees("#confirm", "Deny")
	b.click("#cancel")
	b.click("#approvals [data-kind=APPROVE]")
	b.sees("#confirm", "Approve")
	b.showsWhole("#judge h2, #confirm")
	b.holds("it opens at its start, where Enter does nothing", `document.querySelector(".stake").scrollTop === 0 && document.activeElement.tagName === "H2"`)

	b.evaluate(`(send => { const held = new Promise(go => window.release = go); window.fetch = (...request) => held.then(() => send(...request)) })(fetch)`)
	b.click("#confirm")
	b.click("#cancel")
	b.holds("it can be neither sent again nor taken back", `document.querySelectorAll("#judge[open] :is(#confirm, #cancel):disabled").length === 2`)
	b.evaluate(`document.querySelector("#judge").addEventListener("close", () => window.wasClosed = true) ?? document.querySelector("#judge").close()`)
	c.await("a second Escape has had its effect", func() bool { return b.evaluate("window.wasClosed") == "true" })
	b.holds("it is open still", `document.querySelector("#judge[open]") !== null`)
	b.evaluate("release()")
	(<-decision).has("outcome.state", "COMMITTED")
	c.await("its answer closes it", func() bool { return b.evaluate(`document.querySelector("dialog")`) == "null" })
}

func TestTheConsoleShowsAndSteersASubmissionInEachState(t *testing.T) {
	t.Parallel()
	c := startApproving(t)
	b, begin := c.browseOnALaptop(), make(chan struct{})
	var mended atomic.Bool
	handler := client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (string, error) {
		select {
		case <-begin:
		case <-ctx.Done():
		}
		if !mended.Load() {
			return "", errors.New("the rates are missing")
		}
		ship, err := client.Pause[string](ctx, tx, "which ship?")
		if err == nil {
			_, err = client.Call[any](ctx, tx, "mail", map[string]string{"key": ship})
		}
		return "booked on " + ship, err
	})
	handler.Tries = 1
	server, err := c.dial(c.gateways[0]).Serve(t.Context(), map[string]client.Handler{"book": handler}, 2)
	must(t, err)
	t.Cleanup(func() { server.Stop() })
	open := func(id, more string) {
		c.await("it is submitted", func() bool {
			return c.curl("Submit", "{'workflow':'"+id+"','name':'book'"+more+"}").status == http.StatusOK
		})
		b.enter("#find input", " "+id+" ")
	}

	open(longID("later"), ",'delay_ms':604800000")
	b.sees("#state", "Submitted as book, and waiting, due at", "needs a worker that offers book, and has a free slot")
	b.click("#state [data-action=CANCEL]")
	b.enter("#steer [name=reason]", "withdrawn")
	b.sees("#outcome", "failed: cancelled: withdrawn")

	open(longID("now"), "")
	b.sees("#state", "running")
	close(begin)
	b.sees("#state", "parked", "the rates are missing")
	mended.Store(true)
	b.click("#state [data-action=RETRY]")
	b.click("#confirm")
	b.sees("#state", "paused", `asks "which ship?"`)
	b.click("#state [data-action=ANSWER]")
	b.enter("#steer [name=answer]", "Ada")
	b.sees("#steer-error", `as in "Ada"`)
	b.enter("#steer [name=answer]", `"Ada"`)
	b.sees("#state", "awaiting approval")
	b.sees("#approvals", "Ada")
	b.click("#approvals [data-kind=APPROVE]")
	b.click("#judge #confirm")
	b.sees("#workflow", "committed at epoch", `Its result: "booked on Ada"`, "paused it left its worker")
}

func TestEveryParkedEffectCanBeReadAndReached(t *testing.T) {
	t.Parallel()
	c := prepare(t)
	c.configure("max_backlog = 2", "max_backlog = 200\nconcurrency = 200", `order = "all"`, "")
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	c.shop.fail("/page", http.StatusConflict)
	for i := range 101 {
		c.once(longID(fmt.Sprint(i)), "page", fmt.Sprintf("{'key':'two  spaces %d'}", i))
	}
	c.await("all are parked", func() bool { return c.status().Get("parked").Int() == 101 })
	b := c.browseOnALaptop()
	b.sees("#parked-count", "101")
	b.sees("#parked-count ~ button", "Next")
	b.click("#parked-count ~ [data-page=Next]")
	b.sees("#parked", longID("100"))
	b.evaluate(`document.querySelector("#parked").scrollIntoView()`)
	b.showsWhole("#parked :is(a, .long, button)")
	b.click("#parked [data-action=DONE]")
	b.sees("#resolve", "First ask pager", "in doubt", `page {"key":"two spaces 100"}`, c.curl("ListParked", "{'limit':101}").Get("parked.100.key").Str)
	b.holds("it keeps both spaces", `document.querySelector("#resolve").innerText.includes("two  spaces")`)
	b.click("#confirm")
	b.sees("#parked", longID("99")) // since the second page is empty now
}

func TestNothingInTheConsoleMovesFromUnderItsUser(t *testing.T) {
	t.Parallel()
	c := startSteady(t)
	b := c.browseOnALaptop()
	defer c.blocked(longID("holder"), "c")()
	b.enter("#find input", "waiter")
	b.sees("#attempts", "held by "+longID("holder"))
	b.showsWhole("#attempts :is(a, .long)")
	const wait = `document.querySelector("#attempts .long")`
	before := b.evaluate(wait + `.querySelector("a").focus() ?? ` + wait + ".innerText")
	c.await("the wait has grown", func() bool { return b.evaluate(wait+".innerText") != before })
	b.holds("the link has kept the focus", wait+".contains(document.activeElement)")

	// Each of the page's timers now follows a move of the pointer.
	b.evaluate(`((later, send) => { window.turns = window.asked = 0
		window.setTimeout = (f, ms) => later(() => { turns++; document.dispatchEvent(new PointerEvent("pointermove")); window.aims = true; f() }, ms)
		window.fetch = (url, request) => { asked += !!window.aims && url.endsWith("ListHistory"); return send(url, request) } })(setTimeout, fetch)`)
	c.await("each list has had its turns", func() bool { return b.evaluate("turns > 30") == "true" })
	b.holds("the list of finished workflows stands still", "asked <= 1")
	b.evaluate(`setInterval(() => document.dispatchEvent(new PointerEvent("pointermove")), 50)`)
	b.sees("#held-still", "Not updated")
}

func TestAMistypedTokenLeavesTheFormAndARightOneCanBeForgotten(t *testing.T) {
	as := guarded(t)
	b := as["viewer"].browse()
	b.sees("#trouble", "bearer token")
	b.enter("#sign-in input", "“"+as["viewer"].token+"”")
	b.holds("it is not kept", `sessionStorage.getItem("token") === null`)
	b.enter("#sign-in input", as["viewer"].token)
	b.sees("#replicas", "leader")
	if left := b.evaluate(`document.querySelector("#sign-out:not([hidden])").click() ?? sessionStorage.length`); left != "0" {
		t.Error("the token is still kept")
	}
}

func TestTheConsoleSaysNothingOfOneWorkflowThatIsAnothers(t *testing.T) {
	t.Parallel()
	c := startApproving(t)
	b := c.browseOnALaptop()
	for _, id := range []string{" sp ", "sp"} {
		w := c.begin(id)
		w.call("mail", fmt.Sprintf("{'key':'%d'}", len(id)))
		w.ask()
	}
	b.sees("#approvals", `"key":"4"`, `"key":"2"`)
	b.evaluate(`document.querySelector("#approvals [data-kind=APPROVE]").focus()`)
	judge := func(more string) {
		first := c.curl("ListApprovals", "{}").Get("pending.0")
		c.curl("Judge", fmt.Sprintf("{'workflow':'%s','digest':'%s',%s}", first.Get("workflow").Str, first.Get("digest").Str, more))
	}
	judge("'kind':'APPROVE','by':'Ann'")
	b.sees("#decisions", "Ann")
	b.holds("Enter would not open the next request", `document.activeElement.tagName !== "BUTTON"`)
	judge(`'kind':'DENY','reason':'no\u202eway'`)
	b.enter("#find input", " sp ")
	b.sees("#outcome", "approved by Ann")
	b.enter("#find input", "sp")
	b.sees("#outcome", `no\u{202e}way`)
	b.evaluate(`location.hash = "workflow=" + "x".repeat(300)`)
	b.sees("#outcome", "no id has over 256 bytes")
}
