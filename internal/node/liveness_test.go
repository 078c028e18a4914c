package node_test

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/replica"
)

// queued is how many attempts a dead caller leaves. At an idle limit each, they would outlast a test's timeout.
const queued = 30

// unread sends a request on a connection of its own, and never looks at the answer.
func (t attempt) unread(method, more string) net.Conn {
	conn, err := dialTCP(t.gateways[t.gateway])
	must(t.t, err)
	t.t.Cleanup(func() { conn.Close() })
	body := doubleQuotes("{" + t.id + more + "}")
	_, err = fmt.Fprintf(conn, "POST /v1/%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", method, len(body), body)
	must(t.t, err)
	return conn
}

// pausable returns an address that leads to the first gateway, until pause. Its connections stay open.
func (c *cluster) pausable() (address string, pause func()) {
	listener := c.listen()
	c.t.Cleanup(func() { listener.Close() })
	var paused atomic.Bool
	pipe := func(to, from net.Conn) {
		defer to.Close()
		for !paused.Load() {
			if _, err := io.CopyN(to, from, 1); err != nil {
				return
			}
		}
		<-c.t.Context().Done()
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := dialTCP(c.gateways[0]); err == nil {
				go pipe(in, out)
				go pipe(out, in)
			}
		}
	}()
	return listener.Addr().String(), func() { paused.Store(true) }
}

// awaitWaiting keeps a holder from being idle until n attempts wait.
func (t attempt) awaitWaiting(n int64) {
	t.await("they wait", func() bool {
		t.call("mail", "{'key':'still here'}")
		time.Sleep(250 * time.Millisecond)
		return t.status().Get("waiting").Int() == n
	})
}

// deadCaller is a way to leave attempts queued behind the holder of a seat.
type deadCaller struct {
	claims, scope string
	stale         bool // the holder commits, and they need repairs. Otherwise it falls silent too
	// queue sends a request of w that waits, and returns what befalls its caller.
	queue func(w attempt, workflow string) (die func())
}

const sit = ",'tool':'sit','arguments':{'key':'1'}"

func killedInACall(w attempt, _ string) func() {
	conn := w.unread("Call", sit)
	return func() { conn.Close() }
}

func pausedInACall(w attempt, _ string) func() {
	w.unread("Call", sit)
	return func() {}
}

func pausedInACommit(w attempt, _ string) func() {
	w.call("get", "{'key':'a'}")
	w.unread("Commit", ","+w.count())
	return func() {}
}

func pausedInAnRPC(w attempt, workflow string) func() {
	address, pause := w.pausable()
	go api.NewSluiceClient(w.connect(address)).Call(w.t.Context(), &api.CallRequest{Workflow: workflow, Attempt: 1, Tool: "sit", ArgumentsJson: `{"key":"1"}`})
	return pause
}

func TestADeadCallersQueuedAttemptsDoNotEachGetTheIdleLimit(t *testing.T) {
	t.Parallel()
	for name, caller := range map[string]deadCaller{
		"killed":                    {claims: "begin", queue: killedInACall},
		"paused":                    {claims: "begin", queue: pausedInACall},
		"paused over gRPC":          {claims: "begin", queue: pausedInAnRPC},
		"paused with lazy scopes":   {claims: "lazy", scope: "'scope':['seat']", queue: pausedInACall},
		"paused before its repairs": {claims: "lazy", scope: "'scope':['seat','stock/a']", stale: true, queue: pausedInACommit},
	} {
		t.Run(name, func(t *testing.T) { onFakeClock(t, caller.letsOthersCommit) })
	}
}

// deadCallersIdle is the idle limit under which a dead caller's attempts are queued.
const deadCallersIdle = 4 * time.Second

func (d deadCaller) begin(c *cluster, workflow string) attempt {
	w := c.named(workflow)
	w.send("Begin", d.scope).has("outcome.state", "OPEN")
	return w
}

// arrange starts a cluster, and queues the caller's attempts behind a holder. The holder
// waits for a slow service meanwhile, so it is not idle however long the test takes over that.
func (d deadCaller) arrange(t *testing.T) (c *cluster, holder attempt, deaths []func()) {
	c = prepare(t, fmt.Sprintf("idle = '%v'", deadCallersIdle), "repair_budget = '50ms'")
	c.configure("'lazy'", "'"+d.claims+"'", "[services.shop]", "[services.shop]\ntimeout = '5m'")
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	holder = d.begin(c, "holder")
	holder.call("sit", "{'key':'1'}")
	holder.call("put", "{'key':'a','n':1}")
	arrived, release := c.shop.stall("/records/slow")
	defer release()
	answered := make(chan response, 1)
	go func() { answered <- holder.call("get", "{'key':'slow'}") }()
	<-arrived
	for i := range queued {
		workflow := fmt.Sprint("dead", i)
		deaths = append(deaths, d.queue(d.begin(c, workflow), workflow))
	}
	c.await("they wait", func() bool {
		time.Sleep(250 * time.Millisecond)
		return c.status().has("aborted", "0").Get("waiting").Int() == queued
	})
	release()
	(<-answered).has("answer.kind", "OK")
	return c, holder, deaths
}

func (d deadCaller) letsOthersCommit(t *testing.T) {
	c, holder, deaths := d.arrange(t)
	for _, die := range deaths {
		die()
	}
	if d.stale {
		holder.commit().has("outcome.state", "COMMITTED")
	}
	live := d.begin(c, "live")
	live.call("note", "{'key':'2'}")
	live.commit().has("outcome.state", "COMMITTED")
	c.curl("GetOutcome", fmt.Sprintf("{'workflow':'dead%d'}", queued-1)).has("state", "ABORTED", "error.code", "DEADLINE")
}

func TestALiveCallerMayWaitLongerThanTheIdleLimitAndThenThink(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const idle = 4 * time.Second
		c := start(t, "idle = '4s'", "repair_budget = '1m'")
		holder, patient := c.begin("holder"), c.named("patient")
		holder.call("sit", "{'key':'1'}")
		patient.send("Begin", "'scope':['stock/a']")
		seated := make(chan response, 1)
		go func() { seated <- patient.call("sit", "{'key':'1'}") }()

		// This one gives up on its commit's answer. Its seal needs nobody, though others wait for it.
		hasty := c.named("hasty")
		hasty.send("Begin", "'scope':['stock']")
		hasty.call("put", "{'key':'a','n':1}")
		conn := hasty.unread("Commit", ","+hasty.count())
		last := c.begin("last")
		last.call("put", "{'key':'b','n':2}")
		committed := make(chan response, 1)
		go func() { committed <- last.commit() }()
		holder.awaitWaiting(3)
		conn.Close()
		for start := time.Now(); time.Since(start) < idle+time.Second; {
			holder.awaitWaiting(3)
		}

		holder.send("Abort", "")
		(<-seated).has("answer.kind", "OK")
		time.Sleep(idle / 8)
		patient.commit().has("outcome.state", "COMMITTED")
		(<-committed).has("outcome.state", "COMMITTED")
		c.delivered("sit 1", "stand 1", "sit 1", "a=1", "b=2")
	})
}

func TestAGatewayThatALiveCallerHasLeftCannotCallItAbsent(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const idle = 4 * time.Second
		c := start(t, "idle = '4s'")
		w := c.named("w")
		w.send("Begin", "'scope':['stock/a']")
		time.Sleep(idle / 4) // the answer is lost, and the same request goes elsewhere
		w.gateway = 1
		w.send("Begin", "'scope':['stock/a']").has("outcome.state", "OPEN")
		next := c.begin("next")
		next.call("put", "{'key':'a','n':1}")
		next.unread("Commit", ","+next.count())
		w.awaitWaiting(1)
		for start := time.Now(); time.Since(start) < idle+time.Second; time.Sleep(idle / 16) {
			w.call("mail", "{'key':'still here'}")
		}
		w.commit().has("outcome.state", "COMMITTED")
	})
}

func TestACallThatIsRepeatedWhileItWaitsGetsTheSameAnswer(t *testing.T) {
	t.Parallel()
	const first = ",'run':1,'index':0"
	c := start(t)
	holder, w := c.begin("holder"), c.begin("w")
	holder.call("sit", "{'key':'1'}")
	conn := w.unread("Call", first+sit)
	holder.awaitWaiting(1)
	conn.Close()
	repeats := make(chan response, 2)
	for range cap(repeats) {
		go func() { repeats <- w.send("Call", first[1:]+sit) }()
	}
	w.send("Call", first[1:]+",'tool':'sit','arguments':{'key':'2'}").fails(400, "INVALID", "in flight")
	holder.awaitWaiting(1)

	holder.send("Abort", "")
	answer := (<-repeats).has("answer.kind", "OK").Get("answer.tag").String()
	(<-repeats).has("answer.kind", "OK", "answer.tag", answer)
	w.send("Call", first[1:]+sit).has("answer.kind", "OK", "answer.tag", answer)
	w.send("Commit", "'calls':1").has("outcome.state", "COMMITTED")
	c.delivered("sit 1", "stand 1", "sit 1")
}
