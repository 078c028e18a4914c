//go:build integration

package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/client"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/replica"
)

// pending is in no id or time, so that it can be looked for in any text.
const pending = "98765432"

// refusingPending spares the rows whose keys start with "kept".
const refusingPending = "; ALTER TABLE counts ALTER n SET DEFAULT 0, ADD CHECK (n <> " + pending + " OR k LIKE 'kept%'); CREATE TABLE tallies (n int2)"

const tallyTools = `[tools.db_tally]
service = 'db'
tier = 'irreversible'
may_refuse = true
schema.additionalProperties = true
resources = []
request = { sql = 'INSERT INTO tallies VALUES ($1)', params = ['{n}'] }
[tools.db_glance]
service = 'db'
tier = 'read'
isolation = 'snapshot'
resources = ['tally']
request.sql = 'SELECT sum(n) FROM tallies'
[tools.db_reset]
service = 'db'
resources = ['other']
request.sql = 'UPDATE tallies SET n = 0'
`

// unruly is a worker that offers the fence, and then ignores it. Its workflow and its row have one name.
type unruly struct {
	*cluster
	gate     *pgtest.Gate
	name     string
	on       line
	lease    uint64
	receipts [][]byte
	grant    uint64
}

func (u *unruly) begin(gateway int, incarnation uint32) {
	u.on = u.lineTo(u.t.Context(), u.gateways[gateway])
	u.lease = u.on.ask(heartbeat(u.lease)).GetLease().GetId()
	u.on.ask(&api.Request{Body: &api.Request_Begin{Begin: &api.BeginRequest{Workflow: u.name, Attempt: 1, Lease: u.lease, Incarnation: incarnation, Receipts: u.receipts, Grant: u.grant, Name: map[bool]string{true: u.name}[u.grant != 0]}}})
}

func (u *unruly) call(run, index uint32, tool, arguments string) *api.Answer {
	call := &api.CallRequest{Workflow: u.name, Attempt: 1, Run: run, Index: index, Tool: tool, ArgumentsJson: doubleQuotes(arguments)}
	return u.on.ask(&api.Request{Body: &api.Request_Call{Call: call}}).GetCall().GetAnswer()
}

func (u *unruly) overwrite(run uint32, value string) (read string) {
	read = u.call(run, 0, "db_get", "{'key':'"+u.name+"'}").GetValueJson()
	u.call(run, 1, "db_put", "{'key':'"+u.name+"','value':{'n':"+value+"}}")
	return read
}

func (u *unruly) commit(run, calls uint32, fence api.Fence) *api.CommitResponse {
	commit := &api.CommitRequest{Workflow: u.name, Attempt: 1, Run: run, Calls: &calls, Fence: fence}
	return u.on.ask(&api.Request{Body: &api.Request_Commit{Commit: commit}}).GetCommit()
}

// takeSubmitted makes the workflow a submitted one.
func (u *unruly) takeSubmitted() *api.Assignment {
	u.on = u.lineTo(u.t.Context(), u.gateways[0])
	u.lease = u.on.ask(heartbeat(u.lease)).GetLease().GetId()
	u.on.ask(&api.Request{Body: &api.Request_Take{Take: &api.Take{Lease: u.lease, Names: []string{u.name}}}})
	u.on.ask(&api.Request{Body: &api.Request_Submit{Submit: &api.SubmitRequest{Workflow: u.name, Name: u.name}}})
	var given *api.Assignment
	u.await("its grant", func() bool {
		take := &api.Take{Lease: u.lease, Names: []string{u.name}, Slots: 1, After: u.grant, Offers: []*api.Offer{{}}}
		for _, given = range u.on.ask(&api.Request{Body: &api.Request_Take{Take: take}}).GetAssignments().GetAssignments() {
		}
		return given != nil
	})
	u.grant = given.Grant
	return given
}

// wantWithheld has the worker say all that it can about the pending value, short of a commit.
func (u *unruly) wantWithheld() {
	snapshot := &api.BeginRequest{Workflow: "snapshot/" + u.name, Attempt: 1, Lease: u.lease, Snapshot: true, Caller: u.name, CallerAttempt: 1}
	if begun := u.on.ask(&api.Request{Body: &api.Request_Begin{Begin: snapshot}}); begun.GetError() == nil {
		u.t.Errorf("%s: a snapshot is answered %v", u.name, begun)
	}
	steps := &api.RecordSteps{Workflow: u.name, Grant: u.grant, Steps: []*api.RecordedStep{{Key: make([]byte, 16), ResultJson: pending}}}
	u.on.ask(&api.Request{Body: &api.Request_RecordSteps{RecordSteps: steps}})
	u.wantNoTrace("the outcome", u.on.ask(&api.Request{Body: &api.Request_Abort{Abort: &api.AbortRequest{Workflow: u.name, Attempt: 1, Grant: u.grant, Reason: pending}}}))
	u.on.ask(&api.Request{Body: &api.Request_Release{Release: &api.Release{Workflow: u.name, Grant: u.grant, Attempt: 1, Kind: api.Release_FAIL, Reason: pending}}})
	if shown := u.curl("GetSubmission", "{'workflow':'"+u.name+"'}"); strings.Contains(shown.Raw, pending) || strings.Contains(shown.Raw, "FAILED") {
		u.t.Fatalf("%s: its caller is told %s", u.name, shown.Raw)
	}
	u.wantNoTrace("the next worker's steps", u.takeSubmitted())
}

// holdWrite returns once the pending value is in the lane. release lets the lane decide it.
func (u *unruly) holdWrite() (release func()) {
	var arrived atomic.Bool
	ahead, ended := u.cluster.begin("ahead of "+u.name), make(chan response)
	ahead.call("db_put", "{'key':'"+u.name+"','value':{'n':"+pending+"}}")
	u.gate.Close(func() { arrived.Store(true) })
	go func() { ended <- ahead.commit() }()
	u.await("the write is in its lane", arrived.Load)
	return func() {
		u.gate.Open()
		if strings.HasPrefix(u.name, "kept") {
			(<-ended).has("outcome.state", "COMMITTED")
		} else {
			(<-ended).has("outcome.error.code", "REFUSED_AT_COMMIT")
		}
	}
}

// enterFence ends with the repair that starts run 2.
func (u *unruly) enterFence() {
	u.begin(0, 0)
	u.overwrite(1, "1")
	u.enterFenceAfter(2)
}

func (u *unruly) enterFenceAfter(calls uint32) {
	defer u.holdWrite()()
	repair := u.commit(1, calls, api.Fence_FENCE_OFFERED).GetRepair()
	if !repair.GetPending() || !strings.Contains(repair.Answers[0].ValueJson, pending) {
		u.t.Fatalf("the repair is %v", repair)
	}
	u.receipts = append(u.receipts, repair.Answers[0].Receipt)
}

func (u *unruly) wantNoTrace(what string, shown any) {
	if text := fmt.Sprint(shown); strings.Contains(text, pending) {
		u.t.Errorf("%s has the pending value: %s", what, text)
	}
}

func (u *unruly) wantNoCall(index uint32) {
	if answer := u.call(2, index, "db_hold", "{'key':'"+pending+"'}"); answer.GetKind() != api.Answer_FAILED {
		u.t.Errorf("a new call is answered %v", answer)
	}
}

// finish is given the end of run 2.
func (u *unruly) finish(ended *api.CommitResponse) {
	if u.wantNoTrace("the next repair", ended); ended.GetRepair() == nil || ended.Repair.Pending {
		u.t.Fatalf("the fenced run ends with %v", ended)
	}
	u.wantNoTrace("the next run", u.overwrite(3, "1"))
	if ended = u.commit(3, 2, api.Fence_FENCE_OFFERED); ended.GetOutcome().GetState() != api.Outcome_COMMITTED {
		u.t.Errorf("the next run ends with %v", ended)
	}
}

// wantVetted has run 2 end with a call that only Vet refuses. It must not commit, and run 3 must be told why.
func (u *unruly) wantVetted(tool, arguments, objection string) {
	for run := uint32(2); run <= 3; run++ {
		u.overwrite(run, "1")
		answer := u.call(run, 2, tool, arguments)
		if run == 3 && !strings.Contains(answer.GetError().GetMessage(), objection) {
			u.t.Errorf("on committed values, %s is answered %v", tool, answer)
		} else if run == 2 && u.commit(2, 3, api.Fence_FENCE_KEPT).GetRepair() == nil {
			u.t.Errorf("a fenced run has ended with %s %s", tool, arguments)
			return
		}
	}
	u.on.ask(&api.Request{Body: &api.Request_Abort{Abort: &api.AbortRequest{Workflow: u.name, Attempt: 1}}})
}

// onceQueued has the pending value refused when the workflow waits behind it.
func (u *unruly) onceQueued(release func()) (done chan struct{}) {
	done = make(chan struct{})
	go func() {
		defer close(done)
		var wait gjson.Result
		u.await("it waits for the row", func() bool {
			wait = u.curl("ListWorkflows", "{'workflow':'"+u.name+"'}").Get("workflows.0.waits.0")
			return wait.Get("resource").Str == "db/"+u.name
		})
		if overwrites := u.name == "over-http"; wait.Get("queue_ms").Exists() != overwrites {
			u.t.Errorf("sluice why is told %s", wait.Raw)
		}
		release()
	}()
	return done
}

func TestAGatewayKeepsTheFenceByItself(t *testing.T) {
	t.Parallel()
	c, db := prepare(t, "repair_queue = '1m'"), pgtest.Start(t)
	db.Run(t, lossySchema+refusingPending)
	gate := db.Gate(t, pending)
	c.text += "\n[history]\ndetails = ['*']\n" + strings.NewReplacer("DB", "db", "URL", gate.URL, "driver =", "timeout = '1m'\ndriver =", "table =", "chains = true\ntable =").Replace(lossyConfig) + tallyTools
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	for name, play := range map[string]func(u *unruly){
		"calls": func(u *unruly) {
			u.enterFence()
			u.overwrite(2, pending+"1")
			u.wantNoCall(2)
			u.finish(u.commit(2, 3, api.Fence_FENCE_KEPT))
		},
		"forgets": func(u *unruly) {
			u.enterFence()
			u.overwrite(2, pending+"1")
			u.finish(u.commit(2, 2, api.Fence_FENCE_UNSPECIFIED))
		},
		"writes-without-reading": func(u *unruly) {
			u.enterFence()
			u.finish(u.commit(2, 0, api.Fence_FENCE_KEPT))
		},
		"moves": func(u *unruly) {
			u.enterFence()
			u.begin(1, 1)
			u.wantNoCall(0)
			u.finish(u.commit(2, 1, api.Fence_FENCE_UNSPECIFIED))
		},
		"aborts": func(u *unruly) {
			u.takeSubmitted()
			u.enterFence()
			u.overwrite(2, pending+"1")
			u.wantWithheld()
		},
		"aborts-after-a-move": func(u *unruly) {
			u.takeSubmitted()
			u.enterFence()
			u.begin(1, 1)
			u.wantWithheld()
		},
		"kept-and-reset": func(u *unruly) {
			u.begin(0, 0)
			u.overwrite(1, "1")
			u.call(1, 2, "db_put", "{'key':'"+u.name+"','value':{'n':2}}")
			u.enterFenceAfter(3)
			u.wantVetted("db_put", "{'key':'"+u.name+"','value':{}}", "would reset")
		},
		"kept-and-too-large": func(u *unruly) {
			u.begin(0, 0)
			u.overwrite(1, "1")
			u.call(1, 2, "db_tally", "{'n':1}")
			u.enterFenceAfter(3)
			u.wantVetted("db_tally", "{'n':"+pending+"}", "out of range")
		},
		"kept-after-a-snapshot": func(u *unruly) { // a decline's review does not guard the overwrites that its repair may commit
			u.begin(0, 0)
			u.overwrite(1, "1")
			u.call(1, 2, "db_glance", "{}")
			u.call(1, 3, "db_reset", "{}")
			released := u.onceQueued(u.holdWrite())
			commit := &api.CommitRequest{Workflow: u.name, Attempt: 1, Run: 1, Calls: new(uint32(4)), Fence: api.Fence_FENCE_OFFERED, Decline: "no"}
			if repair := u.on.ask(&api.Request{Body: &api.Request_Commit{Commit: commit}}).GetCommit().GetRepair(); repair == nil || repair.Pending {
				t.Fatalf("the repair is %v", repair)
			}
			<-released
			u.on.ask(&api.Request{Body: &api.Request_Abort{Abort: &api.AbortRequest{Workflow: u.name, Attempt: 1}}})
		},
		"over-http": func(u *unruly) {
			w := c.begin(u.name)
			w.call("db_get", "{'key':'"+u.name+"'}")
			w.call("db_put", "{'key':'"+u.name+"','value':{'n':1}}")
			released := u.onceQueued(u.holdWrite())
			w.send("Commit", w.count()+",'fence':'FENCE_OFFERED'").has("outcome.state", "COMMITTED")
			<-released
		},
		"thinks-outside-a-step": func(u *unruly) { // as the MCP server's callers do
			var released chan struct{}
			result, err := client.Run(t.Context(), c.dial(c.gateways[0]), client.Workflow{ID: u.name}, func(ctx context.Context, tx *client.Tx) (any, error) {
				_, err := client.Call[any](ctx, tx, "db_get", client.Args{"key": u.name})
				if tx.ThoughtFor(time.Millisecond); released == nil {
					released = u.onceQueued(u.holdWrite())
				}
				return nil, err
			})
			if <-released; err != nil || result.Repairs > 0 {
				t.Errorf("it ends with %v after %d repairs", err, result.Repairs)
			}
		},
	} {
		db.Run(t, "INSERT INTO counts VALUES ($1, 0)", name)
		u := &unruly{cluster: c, gate: gate, name: name}
		if play(u); strings.HasPrefix(name, "kept") {
			continue
		}
		var history response
		c.await("the history of "+name, func() bool {
			history = c.curl("GetHistory", "{'workflow':'"+name+"'}")
			return history.Get("runs.#.outcome.state").String() != "[]" && history.Get("runs").Exists()
		})
		u.wantNoTrace("the history of "+name, history.Get("runs.#.{calls,changes,outcome.error}").Raw)
	}
	if notes := db.Text(t, "SELECT count(*) FROM notes"); notes != "0" {
		t.Errorf("%s calls have reached the database", notes)
	}
}
