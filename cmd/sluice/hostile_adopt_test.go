package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// Machine.adopt ends the waits of an attempt that has an intent, and so drops the seal that the verdict needs.
func TestHostileAdoptingAnAttemptThatHasAnIntentDoesNotStopEveryReplica(t *testing.T) {
	arrived, answer := make(chan struct{}, 100), make(chan struct{})
	release := sync.OnceFunc(func() { close(answer) })
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		arrived <- struct{}{}
		<-answer // any latency will do
		_, _ = io.WriteString(w, "{}")
	}))
	defer service.Close()
	defer release()
	r := newHostileRig(t)
	token := r.run("token", r.tokens, "shipper", "worker", "--cluster", "test", "--tools", "job,ship", "--offers", "job")
	r.found()
	r.apply("[services.carrier]\nurl = '" + service.URL + "'\ndone = '2xx'\ndedupe = 'key'\nkey_lifetime = '24h'\nremembers_refusals = true\n" +
		"[tools.ship]\nservice = 'carrier'\ndecides = true\nresources = []\nrequest = { path = '/ship' }\n")

	l := r.line(0, token)
	lease := l.ask(&api.Request{Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Level: wire.Level, Worker: "w"}}}).GetLease().GetId()
	take := func(slots uint32) []*api.Assignment {
		return l.ask(&api.Request{Body: &api.Request_Take{Take: &api.Take{Lease: lease, Names: []string{"job"}, Offers: []*api.Offer{{}}, Slots: slots}}}).GetAssignments().GetAssignments()
	}
	take(0)
	l.ask(&api.Request{Body: &api.Request_Submit{Submit: &api.SubmitRequest{Workflow: "w", Name: "job"}}})
	grant := take(1)[0].Grant

	// The id is run without its grant, up to the deciding call.
	l.ask(&api.Request{Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: "w", Attempt: 1, Name: "job", Lease: lease}}})
	l.ask(&api.Request{Body: &api.Request_Call{Call: &api.CallRequest{Workflow: "w", Attempt: 1, Tool: "ship"}}})
	l.send(&api.Request{Body: &api.Request_Commit{Commit: &api.CommitRequest{Workflow: "w", Attempt: 1, Calls: new(uint32(1))}}})
	select {
	case <-arrived:
	case <-time.After(time.Minute):
		t.Fatal("the run without a grant has not made its deciding call:", l.next(time.Second))
	}
	// The same attempt is begun again, with the grant.
	l.send(&api.Request{Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: "w", Attempt: 1, Name: "job", Lease: lease, Grant: grant, Adopts: true}}})
	l.next(2 * time.Second)
	release()

	failed := regexp.MustCompile(`the state machine failed on entry.*`)
	report := func(when string) (stopped []int) {
		time.Sleep(10 * time.Second)
		for i, node := range r.nodes {
			if !node.Running() {
				found := failed.FindAllString(r.read(r.dir, "logs", node.Name+".log"), -1)
				t.Errorf("%s, %s has stopped: %q", when, node.Name, found[max(0, len(found)-1):])
				stopped = append(stopped, i)
			}
		}
		return stopped
	}
	if stopped := report("at the verdict"); len(stopped) > 0 {
		for _, i := range stopped {
			r.must(r.nodes[i].Start())
		}
		report("after a restart")
		for _, node := range r.nodes {
			node.Kill()
		}
		for i := range r.nodes { // the way out that docs/runbooks.md gives
			out, err := exec.Command(filepath.Join(r.dir, "sluice"), "recover", "--id", fmt.Sprint(i+1), "--data", r.data(i),
				"--replicas", "@"+r.roster(), "--certs", r.certs, "--accept-loss").CombinedOutput()
			t.Logf("sluice recover --accept-loss on node %d: %v: %s", i+1, err, regexp.MustCompile(`(?s)panic: .{700}|.{0,300}$`).Find(out))
		}
	}
}
