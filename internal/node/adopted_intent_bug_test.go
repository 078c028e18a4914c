package node_test

import (
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

// A caller runs a submitted id without its grant, and names the grant only once that attempt has an intent.
// The second Begin may be refused or may wait, but no request of a client may stop the replicas.
func TestABeginThatAdoptsAnAttemptWithAnIntentDoesNotStopTheReplicas(t *testing.T) {
	if knownbug.Open(t, "adopted-intent") {
		return
	}
	c := startWithADecidingCall(t)
	l := c.line()
	lease := l.ask(heartbeat(0)).GetLease().GetId()
	take := func(slots uint32) []*api.Assignment {
		request := &api.Request{Body: &api.Request_Take{Take: &api.Take{Lease: lease, Names: []string{"job"}, Slots: slots}}}
		return l.ask(request).GetAssignments().GetAssignments()
	}
	take(0)
	c.curl("Submit", "{'workflow':'w','name':'job'}").has("state", "WAITING")
	grant := take(1)[0].Grant

	arrived, release := c.shop.stall("/sit")
	defer release()
	w := c.named("w")
	if w.send("Begin", "'name':'job'").Get("outcome.state").Str == "OPEN" {
		w.call("ship", "{'key':'7'}").has("answer.kind", "HELD")
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			w.commit()
		}()
		select {
		case <-arrived:
		case <-answered:
		}
		begin := &api.BeginRequest{Workflow: "w", Attempt: 1, Name: "job", Lease: lease, Grant: grant, Adopts: true}
		must(t, l.Write(&api.WorkRequest{Requests: []*api.Request{{Body: &api.Request_Begin{Begin: begin}}}}))
		time.Sleep(500 * time.Millisecond)
		release()
		<-answered
	}
	time.Sleep(time.Second)
	if !t.Failed() { // a replica that stops fails the test
		c.once("another", "mail", "{'key':'hello'}")
	}
}
