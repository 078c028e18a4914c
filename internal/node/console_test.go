//go:build integration

package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"sluice/api"
)

// browser is a real Chromium, on the first gateway's console.
type browser struct {
	t   testing.TB
	ctx context.Context
}

func (c *cluster) browse() browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.WindowSize(1400, 1600), chromedp.WSURLReadTimeout(maxWait))
	ctx, stop := context.WithTimeout(context.Background(), 5*maxWait)
	c.t.Cleanup(stop)
	ctx, stop = chromedp.NewExecAllocator(ctx, options...)
	c.t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	c.t.Cleanup(stop)
	b := browser{c.t, ctx}
	b.do(chromedp.Navigate(c.address("/")))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, steps...))
}

func (b browser) evaluate(expression string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	must(b.t, err)
	return result
}

// sees waits until the text of an element has all these parts, with any white space as one space.
func (b browser) sees(selector string, parts ...string) {
	b.t.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		text := b.evaluate(fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText)`, selector))
		text = strings.Join(strings.Fields(text), " ")
		if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) }) {
			return
		}
		if time.Since(start) > maxWait {
			b.t.Fatalf("%s lacks some of %q in %q. The page is:\n%s", selector, parts, text, b.evaluate("document.body.innerText"))
		}
	}
}

func (b browser) click(selector string) {
	b.t.Helper()
	b.evaluate(fmt.Sprintf("document.querySelector(%q).click()", selector))
}

// enter types into a field, and presses Enter.
func (b browser) enter(selector, text string) {
	b.t.Helper()
	b.evaluate(fmt.Sprintf("document.querySelector(%q).select()", selector))
	b.do(chromedp.KeyEvent(text + "\r"))
}

func (c *cluster) park(workflow, arguments string) {
	c.shop.fail("/page", http.StatusInternalServerError)
	c.once(workflow, "page", arguments)
	c.await("it is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	c.shop.fail("/page", 0)
}

func TestTheConsoleShowsAClusterAtWork(t *testing.T) {
	t.Parallel()
	c := startSteady(t)
	b := c.browse()
	b.sees("#replicas", "leader", "follower", c.config.Replicas[3])
	b.sees("#gateways", c.gateways...)
	c.repaired()
	b.sees("#totals", "2 committed", "1 repairs")
	b.sees("#outbox", "shop 0 0")
	b.enter("#find input", "w")
	b.sees("#workflow", "committed at epoch", "call take bufferable stock/b refused", "seal", "repair get stock/a", "call mail irreversible held", "release shop done")

	release := c.blocked("holder", "c")
	b.sees("#hot", "stock/c 1 holder")
	b.sees("#open", "sealed 0 stock/c, held by holder")
	b.click("#open a[href$=waiter]")
	b.sees("#attempts", "held by holder")
	release()
	b.sees("#timeline", "commit")

	n := 0
	c.await("the charts show commits and their waits", func() bool {
		n++
		c.once(fmt.Sprint("load-", n), "get", "{'key':'a'}")
		return b.evaluate(`[...document.querySelectorAll(".figure b")].filter(b => parseFloat(b.innerText) > 0).length`) == "3"
	})
	c.stops[0]()
	b.sees("#trouble", "Not up to date")
}

func TestTheConsoleSettlesParkedEffects(t *testing.T) {
	t.Parallel()
	c := start(t)
	b := c.browse()
	for _, action := range []string{"RETRY", "DONE", "GIVE_UP"} {
		c.park(action, "{'key':'"+action+"','id':9007199254740993}")
		b.sees("#parked", action, "9007199254740993", "in doubt")
		b.click("#parked [data-action=" + action + "]")
		if action == "DONE" {
			b.enter("dialog [name=result]", "{")
			b.sees("#resolve-error", "JSON")
			b.enter("dialog [name=result]", `{"a":1}`)
		} else {
			b.enter("dialog [name=by]", "ann")
		}
		b.sees("#parked", "Nothing is parked")
		c.curl("ListResolutions", "{}").has("resolutions.0.workflow", action, "resolutions.0.action", action, "resolutions.0.by", ":ann")
		c.delivered("page RETRY")
	}
}

// Previews, parked effects and the result of a `done` all go through one function.
func TestTheConsoleRoundsNoNumber(t *testing.T) {
	t.Parallel()
	c := start(t)
	b := c.browse()
	const amounts = "[0.123456789012345678,100.000000000000000001,1e-400,1e+400,-2.5]"
	c.park("fine", "{'key':'fine','id':"+amounts+"}")
	b.sees("#parked", amounts)
}

func TestNoArgumentScriptsTheConsole(t *testing.T) {
	t.Parallel()
	const attack = `"><img id=evil src=x onerror=window.ran=1><svg id=evil onload=window.ran=1>`
	encoded, _ := json.Marshal(attack)
	text := string(encoded[1 : len(encoded)-1])
	c := startSteady(t)
	b := c.browse()
	c.park("javascript:window.ran=1//"+text, "{'key':'"+text+"'}")
	defer c.blocked(text, "<i id=evil>")()
	c.begin("aborted").send("Abort", "'reason':'"+text+"'")

	b.sees("#hot", attack, "<i id=evil>")
	b.sees("#open", attack, "<i id=evil>")
	b.sees("#parked", "javascript:window.ran=1//"+attack, `{"key":"\`+attack+`"}`)
	check := func() {
		t.Helper()
		if n := b.evaluate(`document.querySelectorAll("#evil, a:not([href^='#'])").length + (window.ran ?? 0)`); n != "0" {
			t.Errorf("an agent's text ran, or became %s elements", n)
		}
	}
	for workflow, shown := range map[string]string{attack: attack, "aborted": attack, "waiter": "put bufferable stock/<i id=evil>"} {
		b.enter("#find input", workflow)
		b.sees("#workflow", workflow, shown)
		check()
	}
	b.click("#parked button")
	b.sees("dialog", attack)
	check()
	if got := b.evaluate(`(() => { try { document.body.innerHTML = "<b>" } catch (e) { return e.name } })()`); got != "TypeError" {
		t.Errorf("the policy lets a script write markup: %s", got)
	}
}

func TestTheConsoleWorksWithATokenAndWithinItsRole(t *testing.T) {
	as := guarded(t)
	ann := as["ann"]
	ann.shop.fail("/page", http.StatusInternalServerError)
	ann.once("w", "page", "{'key':'1'}")
	b := ann.browse()
	b.sees("#trouble", "bearer token")
	b.enter("#sign-in input", as["viewer"].token)
	b.sees("#parked", "ann:w")
	b.sees("#replicas", "leader")
	b.click("#parked a")
	b.sees("#timeline", "call page")
	b.click("#parked [data-action=GIVE_UP]")
	b.click("#confirm")
	b.sees("#resolve-error", "may not call")
	b.click("#cancel")

	b.enter("#sign-in input", as["operator"].token)
	b.click("#parked [data-action=GIVE_UP]")
	b.enter("dialog [name=by]", "bob")
	b.sees("#parked", "Nothing is parked")
	as["viewer"].curl("ListResolutions", "{}").has("resolutions.0.by", "ops:bob")
}

// It bounds the page's size and not a time, which a busy machine could break.
func TestTheConsoleStaysSmallWith20000OpenWorkflows(t *testing.T) {
	const workflows, atOnce = 20_000, 500
	c := start(t, "idle = '5m'", "timeout = '30m'", "max_timeout = '30m'")
	for first := 0; first < workflows; first += atOnce {
		ctx, hangUp := context.WithCancel(t.Context()) // which leaves the attempts open in the log
		work := c.lineTo(ctx, c.gateways[1])
		must(t, work.refusal)
		begin := func(i uint64) *api.Request {
			begin := &api.BeginRequest{Workflow: fmt.Sprint("w-", i), Scope: []string{fmt.Sprint("stock/", i)}}
			return &api.Request{Id: i, Body: &api.Request_Begin{Begin: begin}}
		}
		batch := &api.WorkRequest{}
		for i := first; i < first+atOnce; i++ {
			batch.Requests = append(batch.Requests, begin(uint64(i)))
		}
		for len(batch.Requests) > 0 {
			must(t, work.Write(batch))
			refused, pause := &api.WorkRequest{}, uint32(0) // a gateway on a busy machine may turn some away
			for answered := 0; answered < len(batch.Requests); {
				responses := &api.WorkResponse{}
				must(t, work.Read(responses))
				answered += len(responses.Responses)
				for _, r := range responses.Responses {
					if err := r.GetError(); err.GetCode() == api.Error_OVERLOADED {
						refused.Requests, pause = append(refused.Requests, begin(r.Id)), max(pause, err.RetryAfterMs)
					} else if err != nil {
						t.Fatalf("w-%d was not begun: %v", r.Id, err)
					}
				}
			}
			time.Sleep(time.Duration(pause) * time.Millisecond)
			batch = refused
		}
		hangUp()
	}
	b := c.browse()
	b.sees("#open-count", "20,000 in the log", "The oldest 100")
	b.sees("#open", "w-")
	b.enter("#find input", "w-19999")
	b.sees("#attempts", "stock/19999")
	if got := b.evaluate(`[document.querySelectorAll("#open a").length, document.querySelectorAll("*").length < 2000]`); got != "100,true" {
		t.Errorf("the rows, and whether there are under 2,000 elements: %s", got)
	}
	defer c.blocked("holder", "c")()
	b.click("#waiting")
	b.sees("#open", "stock/c, held by holder")
	t.Log("the slowest request took", b.evaluate(`Math.max(...performance.getEntriesByType("resource").map(e => e.duration)).toFixed()`), "ms")
}

func TestTheConsoleApprovesAndDeniesWhatItShowed(t *testing.T) {
	t.Parallel()
	c := startApproving(t)
	b := c.browse()
	for kind, state := range map[string]string{"APPROVE": "COMMITTED", "DENY": "ABORTED"} {
		w := c.begin(kind + "<i id=evil>")
		w.call("charge", "{'key':'ann','n':30}")
		w.call("book", "{'key':'"+kind+"'}")
		w.call("mail", `{'key':'{{sluice:1.reference}}','text':'<img id=evil src=x>\u202e'}`)
		_, decision := w.ask()
		effects := []string{`charge {"key":"ann","n":30} made; a no undoes it`, w.own("book {{sluice:1}}"), `<img id=evil src=x>\u{202e}`}
		b.sees("#approvals", effects...)
		b.sees("#open", "a person's approval")
		b.click("#approvals [data-kind=" + kind + "]")
		b.sees("#judge", effects...)
		if n := b.evaluate(`document.querySelectorAll("#evil").length`); n != "0" {
			t.Errorf("an agent's text became %s elements", n)
		}
		b.enter("#judge [name=by]", "ann")
		(<-decision).has("outcome.state", state)
		b.sees("#approvals", "Nothing waits")
		b.sees("#decisions", " ann "+strings.ToLower(kind)+" "+kind)
	}
}

func TestTheConsoleShowsEachHome(t *testing.T) {
	t.Parallel()
	c := startSteady(t)
	b := c.browse()
	home := c.newGroup(1).found().add()
	b.sees("#homes", "in use", "leader", home.addresses[3])
	home.powerOff(1, 2, 3)
	b.sees("#homes", "no leader answers", "unreachable")
}

func TestTheConsoleListsFinishedWorkflowsAndShowsWhatOneDid(t *testing.T) {
	t.Parallel()
	c := startWithHistory(t, "details = ['*']")
	b := c.browse()
	c.thinkAndRepair("order-1")
	evil := c.begin("<i id=evil>")
	evil.call("charge", "{'key':'ann','n':30,'memo':'<img id=evil src=x>'}")
	evil.send("Commit", "'calls':1,'decline':'<b id=evil>','steps':[{'name':'<u id=evil>'}]")
	b.sees("#history", "order-1 committed get, mail", "<i id=evil> declined charge aborted on request: <b id=evil>")
	b.click("#history a[href$=order-1]")
	b.sees("#details", "Run 1: repaired", `input {"customer":"ann"}`, `call 0 get {"key":"a"} 10`, `model step write 10 "10 left"`,
		`changed 0 get {"key":"a"} 9`, "Run 2: committed", `plan "ann wants a" "a" reused`, `mail to shop {"key":"9 left"} done`)
	b.click("#history a[href*=evil]")
	b.sees("#details", "<u id=evil>", "<img id=evil src=x>", "undo charge to shop")
	if n := b.evaluate(`document.querySelectorAll("#evil").length`); n != "0" {
		t.Errorf("an agent's text became %s elements", n)
	}

	for i := range 50 {
		c.once(fmt.Sprint("later-", i), "get", "{'key':'a'}")
	}
	b.sees("#history", "later-49")
	listed := func(want string) {
		t.Helper()
		c.await("the list has "+want, func() bool {
			return b.evaluate(`[...document.querySelectorAll("#history a")].map(a => a.textContent)`) == want
		})
	}
	b.click("#history-older")
	listed("<i id=evil>,order-1,order-1-rival")
	b.enter("#history-filter [name=prefix]", "order")
	listed("order-1,order-1-rival")
	b.enter("#history-filter [name=tool]", "take")
	listed("order-1-rival")
	for fields, want := range map[string]string{
		`f.state.value = "DECLINED"`: "<i id=evil>", `f.until.value = "2001-01-01T00:00"`: "",
		`f.since.value = "2001-01-01T00:00"; f.tool.value = "mail"`: "order-1",
	} {
		b.evaluate(`(f => { f.reset(); ` + fields + `; f.requestSubmit() })(document.querySelector("#history-filter"))`)
		listed(want)
	}
}

func TestTheConsoleShowsSubmittedWorkflowsAndTheRootOfAWait(t *testing.T) {
	t.Parallel()
	c := startWithHistory(t)
	b := c.browse()
	c.serveMail("remind")
	c.await("the name is known", func() bool {
		return c.curl("Submit", "{'workflow':'next-week','name':'remind','delay_ms':604800000}").status == http.StatusOK
	})
	b.sees("#submissions", "next-week remind waiting")
	b.click("#parked-submissions")
	b.sees("#submissions", "None is")

	c.stuck()
	b.enter("#find input", "top")
	b.sees("#attempts", "stock/a, held by middle", "held by a service")
	b.sees("#roots", "(note) of root is parked")
	b.enter("#find input", "follower")
	b.sees("#details", "of root, which is parked", "No details were found")
}

func TestTheConsoleAsksWhatBecomesOfFollowers(t *testing.T) {
	t.Parallel()
	c := start(t)
	b := c.browse()
	c.shop.fail("/page", http.StatusInternalServerError)
	for _, word := range []string{"SEND", "DROP"} {
		w := c.begin(word)
		w.call("page", "{'key':'"+word+"'}")
		w.call("mail", "{'key':'"+word+"'}")
		w.commit().has("outcome.state", "COMMITTED")
		b.sees("#parked", word, "in doubt")
		if n := b.evaluate(`document.querySelectorAll("[data-action=GIVE_UP]").length`); n != "0" {
			t.Error("it can be given up with no word on its mail")
		}
		b.click("#parked [data-action=GIVE_UP_AND_" + word + "_FOLLOWERS]")
		b.enter("dialog [name=by]", "ann")
		b.sees("#parked", "Nothing is parked")
		c.delivered("mail SEND")
	}
}

func TestTheConsoleShowsARepeatedRequestAtOnce(t *testing.T) {
	t.Parallel()
	c := startApproving(t)
	b, w, rival := c.browse(), c.begin("w"), c.begin("rival")
	w.call("get", "{'key':'a'}")
	w.call("mail", "{'key':'first','text':'hello'}")
	_, decision := w.ask()
	rival.call("put", "{'key':'a','n':7}")
	rival.commit().has("outcome.state", "COMMITTED")
	b.sees("#approvals", "first")
	b.click("#approvals [data-kind=APPROVE]")
	b.enter("#judge [name=by]", "ann")
	<-decision
	w.call("get", "{'key':'a'}")
	w.call("mail", "{'key':'second','text':'hello'}")
	_, decision = w.ask()
	b.sees("#judge[open]", "its effects have changed", "second")
	b.enter("#judge [name=by]", "ann")
	(<-decision).has("outcome.state", "COMMITTED")
}

func TestTheConsoleSignalsAStage(t *testing.T) {
	t.Parallel()
	c := start(t)
	b := c.browse()
	_, told := c.serveStages()
	c.curl("Submit", "{'workflow':'delivery','name':'listen','after':'SIGNAL'}").has("awaited", "1")
	b.sees("#submissions", "delivery listen", "awaits a signal")
	b.click("#submissions [data-action=SIGNAL]")
	b.enter("dialog [name=value]", "17")
	if woke := <-told; woke.SignalJson != "17" {
		t.Errorf("the stage sees %v", woke)
	}
}
