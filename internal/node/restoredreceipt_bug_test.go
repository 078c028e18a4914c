package node_test

import (
	"testing"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

// A worker resumes its attempt, under a new lease, with a receipt from the history that was lost.
func TestAReceiptFromALostHistoryIsNotBelievedAfterARestore(t *testing.T) {
	if knownbug.Open(t, "restore-stale-records") {
		return
	}
	c := prepare(t)
	stopReplicas := c.launchForBackups()
	backup := c.backUp()
	read := func(incarnation uint32, receipts ...[]byte) (line, *api.Answer) {
		l := c.line()
		lease := l.ask(heartbeat(0)).GetLease().GetId()
		begin := &api.BeginRequest{Workflow: "w", Attempt: 1, Lease: lease, Incarnation: incarnation, Receipts: receipts}
		l.ask(&api.Request{Body: &api.Request_Begin{Begin: begin}})
		get := &api.CallRequest{Workflow: "w", Attempt: 1, Tool: "get", ArgumentsJson: `{"key":"a"}`}
		return l, l.ask(&api.Request{Body: &api.Request_Call{Call: get}}).GetCall().GetAnswer()
	}
	l, first := read(0)
	if l.Close(); first.GetValueJson() != "10" {
		t.Fatalf("the first read gave %v", first)
	}
	c.once("sold out", "put", "{'key':'a','n':0}")
	c.delivered("a=0")
	stopAll(c.stops, stopReplicas)

	c.launchRestored(backup)
	c.status()
	l, again := read(1, first.Receipt)
	defer l.Close()
	commit := l.ask(&api.Request{Body: &api.Request_Commit{Commit: &api.CommitRequest{Workflow: "w", Attempt: 1, Calls: new(uint32(1))}}})
	if again.GetValueJson() == "10" && commit.GetCommit().GetOutcome().GetState() == api.Outcome_COMMITTED {
		t.Error("the service has had a=0 since before the restore, and a workflow has committed on a=10")
	}
}
