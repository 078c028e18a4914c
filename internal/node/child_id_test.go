package node_test

import (
	"context"
	"testing"

	"sluice/client"
)

// A plain HTTP caller chooses its child's id. Only that id's home remembers that it has ended with other input.
func TestACommitDoesNotDropAChildWhoseIDOnlyAHomeKnows(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t, forgetful)
		c.startWithHomes(1)
		job := client.Handle(func(context.Context, *client.Tx, any) (any, error) { return nil, nil })
		server, err := c.dial(c.gateways[0]).Serve(t.Context(), map[string]client.Handler{"job": job}, 0)
		must(t, err)
		defer server.Stop()
		c.once("child", "note", "{'key':'first'}")
		c.awaitForgetting()
		c.begin("parent").send("Commit", "'calls':0,'submissions':[{'workflow':'child','name':'job'}]").
			has("outcome.state", "ABORTED", "outcome.error.code", "ID_REUSED")
		c.begin("another").send("Commit", "'calls':0,'submissions':[{'workflow':'new','name':'job'}]").has("outcome.state", "COMMITTED")
	})
}

func TestAChosenIDThatLooksDerivedIsNotSubmittedAgain(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const commit = "'calls':0,'submissions':[{'workflow':'job/0123456789abcdef0123456789abcdef','name':'job'}]"
		c := prepare(t, forgetful)
		c.startWithHomes(1)
		c.serveJob(0)
		c.begin("first").send("Commit", commit).has("outcome.state", "COMMITTED")
		c.await("the child ends", func() bool { return c.status().Get("submissions").Int() == 0 })
		c.awaitForgetting()
		c.begin("second").send("Commit", commit).has("outcome.state", "COMMITTED")
		c.curl("GetSubmission", "{'workflow':'job/0123456789abcdef0123456789abcdef'}").has("state", "COMMITTED")
	})
}
