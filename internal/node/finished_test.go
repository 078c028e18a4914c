package node_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/client"
	"sluice/internal/replica"
	"sluice/internal/replica/core"
	"sluice/internal/tools/admin"
	"sluice/internal/transport/socket"
)

// withHistory prepares a cluster whose [history] has these lines, and in which no busy machine moves a job or ends a blocker.
func withHistory(t *testing.T, lines ...string) *cluster {
	c := prepare(t, append([]string{"idle = '5m'", "[history]"}, lines...)...)
	c.configure("relay_lease = '5s'", "relay_lease = '1m'")
	return c
}

func startWithHistory(t *testing.T, lines ...string) *cluster {
	c := withHistory(t, lines...)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

// listed pages through the history, three at a time, on the second gateway.
func (c *cluster) listed(filter string) (ids []string) {
	c.t.Helper()
	for cursor := ""; ; {
		page := c.curlAt(1, "ListHistory", fmt.Sprintf("{'limit':3,'cursor':'%s'%s}", cursor, filter))
		for _, id := range page.Get("finished.#.workflow").Array() {
			ids = append(ids, id.Str)
		}
		if cursor = page.Get("cursor").Str; cursor == "" {
			return ids
		}
	}
}

// awaitListed waits, since a home lists a decision only once its feed has brought that.
func (c *cluster) awaitListed(filter string, want ...string) {
	c.t.Helper()
	c.await(fmt.Sprintf("the history%s is %q", filter, want), func() bool { return slices.Equal(c.listed(filter), want) })
}

// historyOf waits for a workflow's details, which nobody else does.
func (c *cluster) historyOf(workflow string, runs, deliveries int) (h response) {
	c.t.Helper()
	c.await(fmt.Sprintf("%s has %d runs and %d deliveries", workflow, runs, deliveries), func() bool {
		h = c.curlAt(1, "GetHistory", "{'workflow':'"+workflow+"'}")
		return h.Get("runs.#").Int() == int64(runs) && h.Get("deliveries.#").Int() == int64(deliveries)
	})
	return h
}

// operator returns what a command prints, with any white space as one space.
func (c *cluster) operator(command func(context.Context, *admin.Operator) error) string {
	c.t.Helper()
	var out strings.Builder
	must(c.t, command(c.t.Context(), admin.New(c.connect(c.gateways[1]), &out, false)))
	return strings.Join(strings.Fields(out.String()), " ")
}

func inOrder(t *testing.T, text string, parts ...string) {
	t.Helper()
	rest := text
	for _, part := range parts {
		var found bool
		if _, rest, found = strings.Cut(rest, part); !found {
			t.Fatalf("%q is missing, or out of order, in: %s", part, text)
		}
	}
}

// thinkAndRepair commits a workflow of the Go SDK whose read goes stale, so that one model step is reused and one is not.
func (c *cluster) thinkAndRepair(id string) {
	runs := 0
	_, err := client.Run(c.t.Context(), c.dial(c.gateways[0]), client.Workflow{ID: id, Input: map[string]string{"customer": "ann"}},
		func(ctx context.Context, tx *client.Tx) (string, error) {
			plan, _ := client.PureStep(ctx, tx, "plan", "ann wants a", func(context.Context) (string, error) { return "a", nil })
			left, err := client.Call[int](ctx, tx, "get", map[string]any{"key": plan})
			if err != nil {
				return "", err
			}
			if runs++; runs == 1 {
				c.once(id+"-rival", "take", "{'key':'a','n':1}")
			}
			text, _ := client.PureStep(ctx, tx, "write", left, func(context.Context) (string, error) { return fmt.Sprint(left, " left"), nil })
			_, err = client.Call[any](ctx, tx, "mail", map[string]any{"key": text})
			return text, err
		})
	must(c.t, err)
}

// awaitCheckpoints lets the logs' clocks pass some checkpoints, so that a replica which restarts lists from its disk.
func (c *cluster) awaitCheckpoints() {
	until := c.status().Get("clock_us").Int() + 2*core.DefaultLimits().CheckpointTime.Microseconds()
	c.await("checkpoints have been taken", func() bool { return c.status().Get("clock_us").Int() > until })
}

func TestFinishedWorkflowsAreListedFromTheWholeClusterAndFiltered(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := withHistory(t)
		groups := c.startWithHomes(0)
		var all []string
		for i := range 12 {
			if i == 4 || i == 8 {
				groups = append(groups, c.newGroup(uint32(i/4)).found().add())
			}
			id := fmt.Sprint("order-", i)
			c.once(id, []string{"get", "mail"}[i%2], "{'key':'a'}")
			all = slices.Insert(all, 0, id)
		}
		aborted, declined := c.begin("stopped"), c.begin("sorry")
		aborted.call("charge", "{'key':'ann','n':1}")
		aborted.send("Abort", "'reason':'enough'")
		declined.call("balance", "{'key':'bob'}")
		declined.send("Commit", "'calls':1,'decline':'no money'").has("outcome.declined", "true")
		all = slices.Insert(all, 0, "sorry", "stopped")

		c.awaitListed("", all...)
		c.awaitListed(",'prefix':'order-1'", "order-11", "order-10", "order-1")
		c.awaitListed(",'state':'COMMITTED'", all[2:]...)
		c.awaitListed(",'state':'ABORTED'", "sorry", "stopped")
		c.awaitListed(",'state':'DECLINED'", "sorry")
		c.awaitListed(",'tool':'charge'", "stopped")
		c.awaitListed(",'tool':'mail','prefix':'order-1'", "order-11", "order-1")
		times := c.curl("ListHistory", "{}").Get("finished.#.wall_ms").Array()
		since, until := times[9].Int(), times[3].Int()
		var between []string
		for i, at := range times {
			if since <= at.Int() && at.Int() < until {
				between = append(between, all[i])
			}
		}
		c.awaitListed(fmt.Sprintf(",'since_ms':%d,'until_ms':%d", since, until), between...)
		c.historyOf("order-1", 0, 0).has("outcome.state", "COMMITTED")
		c.curl("ListHistory", "{'cursor':'x'}").fails(http.StatusBadRequest, "INVALID", "cursor")
		inOrder(t, c.operator(func(ctx context.Context, o *admin.Operator) error {
			return o.History(ctx, &api.ListHistoryRequest{Limit: 3})
		}),
			"sorry - declined balance", "no money", "stopped - aborted charge", "order-11 - committed mail", "--cursor")

		c.awaitCheckpoints()
		for _, g := range groups {
			first := g.leader()
			g.powerOff(1, 2, 3)
			g.powerOn(1, 2, 3)
			g.awaitCaughtUp()
			g.powerOff(first)
		}
		c.awaitListed("", all...)
		alive := slices.DeleteFunc([]uint64{1, 2, 3}, func(id uint64) bool { return groups[1].statusOf(id).ID == 0 })
		groups[1].powerOff(alive...)
		c.await("the list says what it lacks", func() bool {
			list := c.curl("ListHistory", "{}")
			return list.Get("missing.#").Int() == 1 && strings.HasPrefix(list.Get("missing.0").Str, "home 1") && list.Get("finished.#").Int() >= 4
		})
	})
}

func TestEveryCommitIsListedOnceThoughReplicasFailUnderLoad(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful, "[history]", "details = ['*']")
		groups := c.startWithHomes(0)
		load := c.startTraffic()
		groups = append(groups, c.newGroup(1).found().add(), c.newGroup(2).found().add())
		for _, g := range groups {
			leader := g.leader()
			g.powerOff(leader)
			load.awaitMore()
			c.curl("ListHistory", "{}")
			g.members[leader].disk = newCrashDisk()
			g.powerOn(leader)
			g.awaitCaughtUp()
		}
		load.check()
		c.await("every commit is listed once, with its epoch", func() bool {
			listed, n := map[string]uint64{}, 0
			for cursor, more := "", true; more; more = cursor != "" {
				page := c.curl("ListHistory", "{'state':'COMMITTED','limit':50,'cursor':'"+cursor+"'}")
				for _, f := range page.Get("finished").Array() {
					listed[f.Get("workflow").Str], n = f.Get("outcome.epoch").Uint(), n+1
				}
				cursor = page.Get("cursor").Str
			}
			return n == len(load.epochs) && maps.Equal(listed, load.epochs)
		})
		// Details may be missing, but never wrong.
		detailed := 0
		for id, epoch := range load.epochs {
			for _, run := range c.curl("GetHistory", "{'workflow':'"+id+"'}").Get(`runs.#(outcome.state=="COMMITTED")#`).Array() {
				detailed++
				if run.Get("outcome.epoch").Uint() != epoch || run.Get("calls.2.arguments.key").Str != id {
					t.Errorf("%s committed at epoch %d, and its history has %s", id, epoch, run.Raw)
				}
			}
		}
		if detailed == 0 {
			t.Error("no workflow has details")
		}
		t.Logf("%d of %d commits have details", detailed, len(load.epochs))
	})
}

func TestDetailsShowCallsStepsRepairsAndDeliveries(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		for _, homes := range []uint32{0, 2} {
			c := withHistory(t, "details = ['*']")
			groups := c.startWithHomes(homes)
			c.thinkAndRepair("w")
			run := c.historyOf("w", 2, 1).Get("runs.0")
			if at := run.Get("calls.0.began_ms").Int(); at < run.Get("began_ms").Int() || at+run.Get("calls.0.took_ms").Int() > run.Get("ended_ms").Int() {
				t.Errorf("the time of its first call is not within its run: %s", run.Raw)
			}
			c.historyOf("w-rival", 1, 1).has("deliveries.0.arguments.writes.0.value", "9")
			show := func(ctx context.Context, o *admin.Operator) error { return o.ShowHistory(ctx, "w", false) }
			want := []string{"w committed", "run 1", "repaired", `input {"customer":"ann"}`, `step plan "ann wants a" -> "a"`,
				`call 0 get {"key":"a"} -> 10 (`, ", from +", `step write 10 -> "10 left"`, `call 1 mail {"key":"10 left"} -> held`, `changed 0 get {"key":"a"} -> 9`,
				"run 2", "committed", `-> "a" (reused)`, `get {"key":"a"} -> 9`, `step write 9 -> "9 left"`, `shop mail {"key":"9 left"}`, "done"}
			inOrder(t, c.operator(show), want...)

			undone := c.begin("undone")
			undone.call("charge", "{'key':'ann','n':30}")
			undone.send("Abort", "'reason':'enough'")
			c.historyOf("undone", 1, 1).has("runs.0.outcome.state", "ABORTED", "runs.0.calls.0.arguments.n", "30",
				"deliveries.0.compensation", "true", "deliveries.0.result", "DONE")

			for _, g := range groups[min(homes, 1):] { // two copies of each outlive the loss of one
				g.powerOff(g.leader()%3 + 1)
			}
			c.historyOf("w", 2, 1)
			inOrder(t, c.operator(show), append(want, "Something may be missing: replica")...)
		}
	})
}

// serveMail has a worker offer workflows that send a mail.
func (c *cluster) serveMail(names ...string) {
	handlers := map[string]client.Handler{}
	for _, name := range names {
		handlers[name] = client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (any, error) {
			_, err := client.Call[any](ctx, tx, "mail", map[string]any{"key": name})
			return nil, err
		})
	}
	server, err := c.dial(c.gateways[0]).Serve(c.t.Context(), handlers, 2)
	must(c.t, err)
	c.t.Cleanup(func() { server.Stop() })
}

func TestDetailsAreRecordedByNameOrByID(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithHistory(t, "details = ['refund', 'vip-*']")
		c.serveMail("ship", "refund")
		c.once("plain", "mail", "{'key':'1'}")
		for _, name := range []string{"ship", "refund"} {
			c.await("the name is known", func() bool {
				return c.curl("Submit", "{'workflow':'"+name+"-1','name':'"+name+"'}").status == http.StatusOK
			})
			c.await("it commits", func() bool {
				return c.curl("GetSubmission", "{'workflow':'"+name+"-1'}").Get("state").Str == "COMMITTED"
			})
		}
		c.once("vip-1", "mail", "{'key':'2'}")
		c.historyOf("refund-1", 1, 1).has("runs.0.name", "refund")
		c.historyOf("vip-1", 1, 1)
		c.historyOf("ship-1", 0, 0)
		c.historyOf("plain", 0, 0)
		c.curl("ListHistory", "{'prefix':'ship'}").has("finished.0.name", "ship")
	})
}

func TestSecretsAreRedactedBeforeTheyAreStored(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithHistory(t, "details = ['*']", "redact = ['pass*']", `redact_text = ['\d{16}']`)
		w := c.begin("w")
		w.call("mail", "{'key':'card 4111111111111111','login':{'Password':'hunter22'}}")
		w.send("Commit", `'calls':1,'result':{'passcode':'open sesame'},'steps':[{'name':'think','result':'say hunter22'}]`).has("outcome.state", "COMMITTED")
		h := c.historyOf("w", 1, 1).has("runs.0.calls.0.arguments.login.Password", "(redacted)", "deliveries.0.arguments.key", "card (redacted)")
		if strings.Contains(h.Raw, "hunter22") || strings.Contains(h.Raw, "4111") || strings.Contains(h.Raw, "sesame") {
			t.Errorf("a secret is shown: %s", h.Raw)
		}
		c.delivered("mail card 4111111111111111")

		text := strings.NewReplacer("redact = ", "# ", "redact_text = ", "# ").Replace(c.config.Catalog.Text)
		_, err := api.NewAdminClient(c.connect(c.gateways[1])).Configure(t.Context(), &api.ConfigureRequest{Text: text})
		must(t, err)
		c.await("nothing is redacted as it is read", func() bool { h = c.historyOf("w", 1, 1); return h.Get("outcome.result.passcode").Str == "open sesame" })
		if stored := h.Get("runs").Raw + h.Get("deliveries").Raw; strings.Contains(stored, "hunter22") || strings.Contains(stored, "4111") {
			t.Errorf("a secret was stored: %s", stored)
		}
	})
}

func TestAnOutcomeDoesNotShowTheSecretsThatItQuotes(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithHistory(t, "details = ['seen-*']", "redact = ['password']")
		for _, id := range []string{"seen-", "unseen-"} {
			aborted, committed := c.begin(id+"aborted"), c.begin(id+"committed")
			aborted.call("mail", "{'key':'a','password':'hunter22'}")
			aborted.send("Abort", "'reason':'hunter22 failed'")
			committed.call("mail", "{'key':'b','password':'hunter22'}")
			committed.send("Commit", "'calls':1,'result':'set to hunter22'").has("outcome.result", "set to hunter22")
		}
		c.awaitListed(",'state':'ABORTED'", "unseen-aborted", "seen-aborted")
		c.curl("ListHistory", "{'state':'ABORTED'}").has("finished.0.outcome.error.message", "REQUESTED (withheld)")
		c.historyOf("seen-committed", 1, 1).has("outcome.result", "set to (redacted)")
		c.historyOf("unseen-committed", 0, 0).has("outcome.result", "(withheld)")
		c.historyOf("unseen-aborted", 0, 0).has("outcome.error.message", "(withheld)")
		inOrder(t, c.historyOf("seen-aborted", 1, 0).Get("outcome.error.message").Str, "(redacted) failed")
	})
}

func TestASecretIsHiddenWhereverAMessageIsCut(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithHistory(t, "details = ['*']", `redact_text = ['\b\d{16}\b']`)
		var ids []string
		for n := 60; n < 270; n += 9 {
			id := fmt.Sprint("w-", n)
			w := c.begin(id)
			w.call("charge", "{'key':'ann','n':1}")
			w.send("Abort", "'reason':'"+strings.Repeat("x", n)+" 4111111111111111 and more'")
			ids = slices.Insert(ids, 0, id)
		}
		c.awaitListed("", ids...)
		shown := c.curl("ListHistory", "{}").Get("finished.#.outcome.error.message").Array()
		for _, id := range ids {
			h := c.historyOf(id, 1, 1)
			shown = append(shown, h.Get("outcome.error.message"), h.Get("runs.0.outcome.error.message"))
		}
		for _, message := range shown {
			if strings.Contains(message.Str, "4") || !strings.Contains(message.Str, "xxx") {
				t.Errorf("the history shows %q", message.Str)
			}
		}
	})
}

func TestDetailsExpire(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithHistory(t, "details = ['*']", "retention = '2s'")
		var seen string
		for n := 0; seen == ""; n++ { // a busy machine may let the first expire unseen
			id := fmt.Sprint("w-", n)
			c.once(id, "get", "{'key':'a'}")
			for i := 0; i < 50 && seen == ""; i++ {
				if c.curl("GetHistory", "{'workflow':'"+id+"'}").Get("runs.#").Int() == 1 {
					seen = id
				}
			}
		}
		c.historyOf(seen, 0, 0)
		c.curl("ListHistory", "{}").has("finished.0.workflow", seen)
	})
}

// stuck has top wait for middle, which waits for a note that is queued behind a parked one.
func (c *cluster) stuck() {
	c.once("watcher", "seats", "{}")
	c.shop.fail("/note", http.StatusUnprocessableEntity)
	c.once("root", "note", "{'key':'1'}")
	c.await("it is parked", func() bool { return c.status().Get("parked").Int() == 1 })
	c.once("follower", "note", "{'key':'1'}")
	c.curl("Begin", "{'workflow':'middle','attempt':1,'scope':['stock/a']}").has("outcome.state", "OPEN")
	top := c.begin("top")
	top.call("put", "{'key':'a','n':1}")
	sluice := api.NewSluiceClient(c.connect(c.gateways[0]))
	go sluice.Call(c.t.Context(), &api.CallRequest{Workflow: "middle", Attempt: 1, Tool: "seats", ArgumentsJson: "{}"})
	go sluice.Commit(c.t.Context(), &api.CommitRequest{Workflow: "top", Attempt: 1, Calls: new(uint32(1))})
	c.await("both wait", func() bool { return c.status().Get("waiting").Int() == 2 })
}

func TestWhyFollowsAWaitToAParkedEffect(t *testing.T) {
	t.Parallel()
	c := startWithHistory(t)
	c.stuck()
	c.shop.fail("/page", http.StatusInternalServerError)
	c.once("bystander", "page", "{'key':'1'}")
	c.await("another is parked", func() bool { return c.status().Get("parked").Int() == 2 })
	for id, want := range map[string][]string{
		"top":      {"top (attempt", "stock/a middle", "middle (attempt", "(a service)", "are parked", "root shop note refused"},
		"follower": {"follower committed", "are parked", "root shop note refused"},
	} {
		text := c.operator(func(ctx context.Context, o *admin.Operator) error { return o.Why(ctx, id) })
		if inOrder(t, text, want...); strings.Contains(text, "bystander") {
			t.Errorf("another parked effect is blamed: %s", text)
		}
	}
}

// A gateway connects to a follower when it first has details for it. Here no connection can be opened for two seconds.
func TestDetailsOutlastAConnectionThatIsSlowToOpen(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		var slow atomic.Bool
		dial := socket.Dial
		socket.Dial = func(ctx context.Context, d net.Dialer, address string) (net.Conn, error) {
			if slow.Load() && d.Timeout != 0 {
				time.Sleep(d.Timeout)
				return nil, context.DeadlineExceeded
			}
			return dial(ctx, d, address)
		}
		c := withHistory(t, "details = ['*']")
		c.startWithHomes(2)
		time.Sleep(time.Second) // by which both gateways have their links to the leaders
		slow.Store(true)
		time.AfterFunc(2*time.Second, func() { slow.Store(false) })
		c.thinkAndRepair("w")
		c.historyOf("w", 2, 1)
	})
}
