package node_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/api"
	"sluice/internal/lab/knownbug"
	"sluice/internal/replica"
)

// lossyLink stands between a gateway and the replicas.
type lossyLink struct {
	losesReplies, down atomic.Bool
	mu                 sync.Mutex
	open               []net.Conn
}

// lossyReplies drops what it is given while its link loses replies.
type lossyReplies struct {
	net.Conn
	link *lossyLink
}

func (r lossyReplies) Write(p []byte) (int, error) {
	if r.link.losesReplies.Load() {
		return len(p), nil
	}
	return r.Conn.Write(p)
}

func (l *lossyLink) to(c *cluster, target string) (address string) {
	listener := c.listen()
	c.t.Cleanup(func() { listener.Close() })
	pipe := func(to io.WriteCloser, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			l.mu.Lock()
			if out, err := net.Dial("tcp", target); err != nil {
				in.Close()
			} else if l.down.Load() {
				in.Close()
				out.Close()
			} else {
				l.open = append(l.open, in, out)
				go pipe(lossyReplies{in, l}, out)
				go pipe(out, in)
			}
			l.mu.Unlock()
		}
	}()
	return listener.Addr().String()
}

func (l *lossyLink) cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.down.Store(true)
	for _, conn := range l.open {
		conn.Close()
	}
}

// callAndGoOn makes a call whose answer nobody waits for.
func (l line) callAndGoOn(workflow string, index uint32, tool, arguments string) {
	call := &api.CallRequest{Workflow: workflow, Attempt: 1, Run: 1, Index: index, Tool: tool, ArgumentsJson: doubleQuotes(arguments)}
	must(l.t, l.Write(&api.WorkRequest{Requests: []*api.Request{{Id: uint64(index) + 1, Body: &api.Request_Call{Call: call}}}}))
}

// A workflow makes two reversible calls side by side. The first waits, and the reply with the second's job is lost with
// its gateway's connection. The resend wakes the first, which is then in a deadlock, so the attempt aborts.
// The second call must still be settled, though no gateway has heard of its job.
func TestACallWhoseJobWasLostIsSettledIfItsResendAbortsItsAttempt(t *testing.T) {
	if knownbug.Open(t, "lost-job") {
		return
	}
	c := prepare(t, "repair_budget = '5s'")                                         // so that no claim runs out while the link is down
	c.text = strings.Replace(c.text, "relay_lease = '5s'", "relay_lease = '1m'", 1) // so that no gateway counts as lost
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	link, replicas := &lossyLink{}, map[uint64]string{}
	_, release := c.shop.stall("/note")
	defer release()
	c.once("earlier", "note", "{'key':'2'}") // which is not delivered yet
	for id, address := range c.config.Replicas {
		replicas[id] = link.to(c, address)
	}
	c.config.Replicas = replicas
	c.addGateway()
	aborted := func() bool { return c.curlAt(1, "GetOutcome", "{'workflow':'w'}").Get("state").Str == "ABORTED" }
	waiting := func(n int64) {
		c.await(fmt.Sprint(n, " commands wait"), func() bool { return c.status().Get("waiting").Int() == n || aborted() })
	}

	reader, w := c.line(), c.lineTo(t.Context(), c.gateways[2])
	older := &api.BeginRequest{Workflow: "reader", Attempt: 1, Scope: []string{"elsewhere"}}
	reader.ask(&api.Request{Body: &api.Request_Begin{Begin: older}})
	w.ask(&api.Request{Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: "w", Attempt: 1}}})
	w.callAndGoOn("w", 0, "sit", "{'key':'2'}")
	waiting(1)
	link.losesReplies.Store(true)
	w.callAndGoOn("w", 1, "sit", "{'key':'1'}")
	c.await("the second call is logged", func() bool { return c.status().Get("services.0.in_flight").Int() == 2 })
	link.cut()
	reader.callAndGoOn("reader", 0, "seats", "{}")
	waiting(2)
	link.losesReplies.Store(false)
	link.down.Store(false)
	c.await("w has lost the deadlock", aborted)
	release()

	for start := time.Now(); time.Since(start) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
		if s := c.status(); s.Get("held_effects").Int()+s.Get("waiting").Int() == 0 {
			return
		}
	}
	effects, _ := c.shop.seen()
	t.Fatalf("20 s after the abort, with every node and service up, the reader still waits. The shop saw %q, and the status is %s",
		effects, strings.Join(strings.Fields(c.status().Get("{waiting,held_effects,parked,services}").Raw), ""))
}
