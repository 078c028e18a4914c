package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
)

// serveJob runs the workflow "job" in some slots, and counts its runs.
func (c *cluster) serveJob(slots int) (worker *client.Client, runs *atomic.Int32) {
	worker, runs = c.dial(c.gateways[0]), new(atomic.Int32)
	job := client.Handle(func(context.Context, *client.Tx, any) (any, error) { return runs.Add(1), nil })
	server, err := worker.Serve(c.t.Context(), map[string]client.Handler{"job": job}, slots)
	must(c.t, err)
	c.t.Cleanup(server.Stop)
	return worker, runs
}

func TestADeadHomesSubmissionsKeepNoWorkersSlots(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful)
		dead := c.startWithHomes(2)[2]
		worker, runs := c.serveJob(2)
		var children []string
		for i := range 3 { // of the kind that a commit submits without asking its home
			id := ""
			for n := i << 20; id == "" || idAt(2, id) != id; n++ {
				id = fmt.Sprintf("job/%032x", n)
			}
			children = append(children, "{'workflow':'"+id+"','name':'job','derived':true}")
		}
		parent := c.begin(idAt(1, "parent"))
		dead.powerOff(1, 2, 3)
		parent.send("Commit", "'calls':0,'submissions':["+strings.Join(children, ",")+"]").has("outcome.state", "COMMITTED")
		_, err := worker.Submit(t.Context(), client.Submission{ID: idAt(1, "healthy"), Name: "job"})
		must(t, err)
		c.await("the healthy home's submission commits", func() bool {
			return c.curl("GetOutcome", "{'workflow':'"+idAt(1, "healthy")+"'}").Get("state").Str == "COMMITTED"
		})
		dead.powerOn(1, 2, 3)
		c.await("the others run too", func() bool { return c.status().Get("submissions").Int() == 0 && runs.Load() >= 4 })
	})
}

func TestASecondCommitOfAnIDDoesNotLoseItsChild(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const child = "job/0123456789abcdef0123456789abcdef"
		// Two parents with one child's id stand for the two lives of one parent.
		submit := func(c *cluster, parent string, delay time.Duration) response {
			return c.begin(parent).send("Commit", fmt.Sprintf("'calls':0,'submissions':[{'workflow':'%s','derived':true,'name':'job','delay_ms':%d}]", child, delay.Milliseconds()))
		}
		ended := func(c *cluster) func() bool { return func() bool { return c.status().Get("submissions").Int() == 0 } }
		for _, delay := range []time.Duration{0, time.Hour} {
			c := start(t)
			c.serveJob(0)
			submit(c, "first", delay).has("outcome.state", "COMMITTED")
			if delay == 0 {
				c.await("the first child ends", ended(c))
			}
			submit(c, "second", delay).has("outcome.state", "ABORTED", "outcome.error.code", "ID_REUSED")
		}

		c := prepare(t, forgetful)
		c.startWithHomes(1)
		c.serveJob(0)
		submit(c, "first", 0).has("outcome.state", "COMMITTED")
		c.await("the first child ends", ended(c))
		c.awaitForgetting()
		if submit(c, "second", 0).Get("outcome.error.code").Str == "ID_REUSED" { // the orderer has been slow to forget
			return
		}
		c.await("the second child waits for the first one's outcome to expire", func() bool {
			return strings.Contains(c.curl("ListSubmissions", "{}").Get("submissions.0.reason").Str, "has committed before")
		})
	})
}

func TestTheStatusCountsTheCallsThatMayYetBeOwed(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.begin("open").call("charge", "{'key':'ann','n':1}")
	c.await("the call has been answered", func() bool { return c.status().Get("held_effects").Int() == 0 })
	status, err := api.NewAdminClient(c.connect(c.gateways[0])).GetStatus(t.Context(), &api.GetStatusRequest{Members: true, MayBeOwed: true})
	must(t, err)
	if len(status.Services) != 1 || status.Services[0].Owed != 0 || status.Services[0].MayBeOwed != 1 {
		t.Errorf("got %v", status.Services)
	}
}

func TestAQuestionThatChangesAfterEveryAnswerEndsVisibly(t *testing.T) {
	t.Parallel()
	c := start(t)
	worker := c.dial(c.gateways[0])
	var runs atomic.Int32
	ask := client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (any, error) {
		return client.Pause[string](ctx, tx, runs.Add(1))
	})
	server, err := worker.Serve(t.Context(), map[string]client.Handler{"ask": ask}, 0)
	must(t, err)
	defer server.Stop()
	_, err = worker.Submit(t.Context(), client.Submission{ID: "w", Name: "ask"})
	must(t, err)
	c.await("it is parked", func() bool {
		status, err := worker.Status(t.Context(), "w", 0)
		must(t, err)
		if runs.Load() > 20 {
			t.Fatalf("it is still asking: %v", status)
		}
		if status.State == api.Submission_PAUSED {
			must(t, worker.Answer(t.Context(), "w", status.Question, "yes"))
		}
		return status.State == api.Submission_PARKED
	})
}

func TestAParentNeitherWaitsNorKeepsChargingWhileItsChildsHomeIsDown(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		dead := c.startWithHomes(2)[2]
		worker := c.dial(c.gateways[0])
		var charges atomic.Int32
		server, err := worker.Serve(t.Context(), map[string]client.Handler{
			"child": client.Handle(func(context.Context, *client.Tx, any) (any, error) { return nil, nil }),
			"parent": client.Handle(func(ctx context.Context, tx *client.Tx, _ any) (any, error) {
				if _, err := client.Call[any](ctx, tx, "charge", client.Args{"key": "ann", "n": 1}); err != nil {
					return nil, err
				}
				charges.Add(1)
				return tx.Submit(ctx, client.Submission{ID: idAt(2, "child"), Name: "child"})
			}),
		}, 1)
		must(t, err)
		defer server.Stop()
		dead.powerOff(1, 2, 3)
		id, err := worker.Submit(t.Context(), client.Submission{ID: idAt(1, "parent"), Name: "parent"})
		must(t, err)
		parent := func() response { return c.curl("GetSubmission", "{'workflow':'"+id+"'}") }
		c.await("the parent has given its slot back six times", func() bool { return parent().Get("starts").Int() > 6 })
		if n := charges.Load(); n != 2 {
			t.Errorf("it has charged %d times", n)
		}
		dead.powerOn(1, 2, 3)
		c.await("the parent commits", func() bool { return parent().Get("state").Str == "COMMITTED" })
	})
}
