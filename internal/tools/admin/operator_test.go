package admin_test

import (
	"context"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/tools/admin"
	"sluice/internal/transport/httpjson"
)

// gateway answers each method with a fixed response, and notes the requests that change something.
type gateway struct {
	grpc.ClientConnInterface
	responses map[string]string
	changes   []string
}

func (g *gateway) Invoke(_ context.Context, method string, req, resp any, _ ...grpc.CallOption) error {
	method = path.Base(method)
	if method == "Abort" || method == "Resolve" {
		g.changes = append(g.changes, string(httpjson.Marshal(req.(proto.Message))))
	}
	switch r := req.(type) {
	case *api.ListWorkflowsRequest:
		if r.Workflow != "" && r.Workflow != "w" {
			method += " " + r.Workflow
		}
	case *api.AbortRequest:
		if r.ForGood {
			method = "Bar"
		}
	case *api.ListParkedRequest:
		method = strings.TrimSpace(method + " " + r.HoldsUpWorkflow + " " + r.HoldsUpResource)
	}
	if g.responses[method] == "NOT_FOUND" {
		return status.Error(codes.NotFound, "there is none")
	}
	if g.responses[method] == "DEADLINE_EXCEEDED" {
		return status.Error(codes.DeadlineExceeded, "context deadline exceeded")
	}
	if g.responses[method] == "UNIMPLEMENTED" {
		return status.Error(codes.Unimplemented, "unknown method")
	}
	return prototext.Unmarshal([]byte(g.responses[method]), resp.(proto.Message))
}

const twoAttempts = `
	workflows{workflow:"w" attempt:1 worker:"m1" age_ms:2500 sealed:true timestamp:4 claims:"stock/"
		waits{resource:"stock/5" holder:"old\x1b[2J" frontier:"eldest" for_ms:1200} waits{resource:"customer/9" for_ms:30}}
	workflows{workflow:"w" attempt:2 repairs:1}`

func TestCommands(t *testing.T) {
	ctx := t.Context()
	type op = *admin.Operator
	for _, tc := range []struct {
		name      string
		responses map[string]string
		asJSON    bool
		run       func(op) error
		want      string // the output, then what was changed, then the error
	}{
		{"status", map[string]string{"GetStatus": `leader:2 epoch:90 committed:7 parked:1 services{name:"email" owed:12 in_flight:3}`},
			false, func(o op) error { return o.Status(ctx) }, `
leader     replica 2, at epoch 90
connected  0 workers, 0 gateways
open       0 attempts, 0 of them waiting
so far     7 committed, 0 aborted, 0 repairs
effects    0 held, 1 parked

SERVICE  OWED  IN FLIGHT  MAY BE OWED
email    12    3          0
[] <nil>`},
		{"why names sick nodes", map[string]string{"ListWorkflows": `workflows{workflow:"w" attempt:2}`, "GetStatus": `connected{name:"b" sick:true ping_us:48300}
			replicas{id:1 health{sick:true handovers:1 since_handover_ms:3000}} replicas{id:2 health{handovers:1 since_handover_ms:900000}}`},
			false, func(o op) error { return o.Why(ctx, "w") }, `
w (attempt 2, worker -) is running, and 0s old.
It waits for no resource.

Replica 1 is sick: no gateway reaches it, a write takes 0s, and applying takes 0s.
Replica 1 handed over the lead 3s ago, because it was sick.
Gateway b is sick: a ping of the leader takes it 48ms. It sends its workers and its deliveries to the others.
[] <nil>`},
		{"status names the members", map[string]string{"GetStatus": `leader:1 replicas{id:1 address:"a:1" state:LEADER term:2 applied:9} connected{name:"b b:2" connected_ms:61200}`},
			false, func(o op) error { return o.Status(ctx) }, `
leader     replica 1, at epoch 0
connected  0 workers, 0 gateways
open       0 attempts, 0 of them waiting
so far     0 committed, 0 aborted, 0 repairs
effects    0 held, 0 parked

REPLICA  ADDRESS  TERM  APPLIED  STATE
1        a:1      2     9        leader

GATEWAY  CONNECTED FOR
b b:2    1m1s
[] <nil>`},
		{"status without a leader", map[string]string{"GetStatus": `replicas{id:1 address:"a:1" reason:"refused"}`},
			false, func(o op) error { return o.Status(ctx) }, `

REPLICA  ADDRESS  TERM  APPLIED  STATE
1        a:1      0     0        unreachable: refused
[] the gateway reaches no leader`},
		{"hot", map[string]string{"GetActivity": `window_ms:8000 resources{resource:"stock/5" waiting:3 frontier:"w" repairs:2 calls:40}`},
			false, func(o op) error { return o.Hot(ctx, time.Minute, 10) }, `
RESOURCE  WAITING  FRONTIER  REPAIRS  CALLS
stock/5   3        w         2        40
Waiting is the whole cluster's, now. Repairs and calls are this gateway's, over the last 8s.
[] <nil>`},
		{"workflows", map[string]string{"ListWorkflows": twoAttempts}, false, func(o op) error { return o.Workflows(ctx, false, 2) }, `
WORKFLOW  ATTEMPT  WORKER  AGE   STATE      REPAIRS  CLAIMS  WAITS FOR
w         1        m1      2.5s  sealed     0        1       stock/5 and 1 more
w         2        -       0s    repairing  1        0       -
These are the oldest 2. Raise --limit to see any others.
[] <nil>`},
		{"why", map[string]string{"ListWorkflows": twoAttempts}, false, func(o op) error { return o.Why(ctx, "w") }, `
w (attempt 1, worker m1) is sealed, and 2.5s old.
With timestamp 4 it claims ["stock/"].
WAITS FOR   HELD BY      FRONTIER  SINCE
stock/5     old [2J      eldest    1.2s ago
customer/9  (a service)  -         30ms ago
w (attempt 2, worker -) is repairing, and 0s old.
It waits for no resource.
[] <nil>`},
		{"history of a workflow that was approved", map[string]string{"GetHistory": `outcome{state:COMMITTED epoch:8 approved_by:":"}
			runs{attempt:1 run:1 outcome{state:ABORTED error{code:SUSPENDED}}}`},
			false, func(o op) error { return o.ShowHistory(ctx, "w", false) }, `
w committed at epoch 8, with the result null
It was approved by somebody who gave no name.

Attempt 1, run 1, from 1970-01-01T00:00:00.000Z for 0s: left its worker to wait for a person

The approval committed that run, with no worker.
[] <nil>`},
		{"history by a name that is no tool", nil, false, func(o op) error { return o.History(ctx, &api.ListHistoryRequest{Tool: "inc"}) }, `
No such workflow was found.
A transactional function is not a tool of the cluster. Search for a call that it makes, such as COLLECTION.put.
[] <nil>`},
		{"why names chains", map[string]string{"ListWorkflows": `workflows{workflow:"w" sealed:true waits{resource:"manifests/1" queue_ms:2400 turn_ms:40}}`},
			false, func(o op) error { return o.Why(ctx, "w") }, `
w (attempt 0, worker -) is sealed, and 0s old.
WAITS FOR    HELD BY      FRONTIER  SINCE
manifests/1  (a service)  -         0s ago
The overwrites of manifests/1 take turns of 40ms, and their queue is 2.4s long. If that keeps growing, and code makes them, set chains = true in [records.manifests].
[] <nil>`},
		{"why, once it is decided", map[string]string{"GetOutcome": `state:COMMITTED epoch:8 result_json:"3"`},
			false, func(o op) error { return o.Why(ctx, "w") }, `
w committed at epoch 8, with the result 3
[] <nil>`},
		{"why, when an effect is parked", map[string]string{
			"GetOutcome": `state:COMMITTED epoch:8`, "ListParked": `parked{effect:4 workflow:"other"}`, "ListParked w": `parked{effect:5 round:2 workflow:"w" service:"s" tool:"pay" reason:"no" arguments_json:"{}"}`,
		}, false, func(o op) error { return o.Why(ctx, "w") }, `
w committed at epoch 8, with the result null
These effects are parked, and it is held up until ` + "`sluice resolve`" + ` settles them:
EFFECT.ROUND  WORKFLOW  SERVICE  TOOL  STATE    FOLLOWERS  REASON  ARGUMENTS
5.2           w         s        pay   refused  0          no      {}
[] <nil>`},
		{"outcome as JSON", map[string]string{"GetOutcome": `state:COMMITTED epoch:8 result_json:"[3]"`},
			true, func(o op) error { return o.Outcome(ctx, "w") }, `
{"state":"COMMITTED","attempt":0,"epoch":8,"result":[3],"declined":false,"unchecked":[]}
[] <nil>`},
		{"abort takes every branch", map[string]string{"ListWorkflows": twoAttempts, "Abort": `state:ABORTED error{code:REQUESTED message:"r"}`},
			false, func(o op) error { return o.Abort(ctx, "w", "r") }, `
w aborted (attempt 0, REQUESTED): r
w aborted (attempt 0, REQUESTED): r
[{"workflow":"w","attempt":1,"reason":"r","stepless":false,"for_good":false} {"workflow":"w","attempt":2,"reason":"r","stepless":false,"for_good":false}] <nil>`},
		{"abort comes too late", map[string]string{"ListWorkflows": twoAttempts, "Abort": `state:COMMITTED epoch:8`},
			false, func(o op) error { return o.Abort(ctx, "w", "") }, `
w committed at epoch 8, with the result null
[{"workflow":"w","attempt":1,"stepless":false,"for_good":false}] "w" committed before it could be aborted`},
		{"abort bars an id that is run directly, whose caller may have another attempt", map[string]string{
			"ListWorkflows": `workflows{workflow:"w" attempt:1}`, "Abort": `state:ABORTED error{code:LEASE_LOST message:"it is lost"}`, "Steer": "NOT_FOUND",
			"Bar": `state:ABORTED attempt:4294967295 error{code:DENIED}`,
		}, false, func(o op) error { return o.Abort(ctx, "w", "r") }, `
w aborted (attempt 0, LEASE_LOST): it is lost
w is barred, so no other attempt of it can commit.
[{"workflow":"w","attempt":1,"reason":"r","stepless":false,"for_good":false} {"workflow":"w","attempt":0,"reason":"r","stepless":false,"for_good":true}] <nil>`},
		{"abort comes too late for a branch that the log did not list", map[string]string{
			"ListWorkflows": `workflows{workflow:"w" attempt:1}`, "Abort": `state:ABORTED error{code:REQUESTED message:"r"}`, "Steer": "NOT_FOUND",
			"Bar": `state:COMMITTED epoch:8`,
		}, false, func(o op) error { return o.Abort(ctx, "w", "r") }, `
w aborted (attempt 0, REQUESTED): r
w committed at epoch 8, with the result null
[{"workflow":"w","attempt":1,"reason":"r","stepless":false,"for_good":false} {"workflow":"w","attempt":0,"reason":"r","stepless":false,"for_good":true}] "w" committed before it could be aborted`},
		{"abort fails a submission that has no attempt in the log", map[string]string{"Steer": `workflow:"w" state:FAILED outcome{state:ABORTED error{code:FAILED message:"cancelled: r"}}`},
			false, func(o op) error { return o.Abort(ctx, "w", "r") }, `
w has failed: cancelled: r
[] <nil>`},
		{"abort bars an id that has neither an attempt nor a submission", map[string]string{"Steer": "NOT_FOUND", "Bar": `state:ABORTED attempt:4294967295 error{code:DENIED message:"r"}`},
			false, func(o op) error { return o.Abort(ctx, "w", "r") }, `
w is barred, so no attempt of it can commit. The log had none open: if you expected one, check the id and the cluster.
[{"workflow":"w","attempt":0,"reason":"r","stepless":false,"for_good":true}] <nil>`},
		{"abort comes too late to bar an id", map[string]string{"Steer": "NOT_FOUND", "Bar": `state:COMMITTED epoch:8`},
			false, func(o op) error { return o.Abort(ctx, "w", "r") }, `
w committed at epoch 8, with the result null
[{"workflow":"w","attempt":0,"reason":"r","stepless":false,"for_good":true}] "w" committed before it could be aborted`},
		{"abort names the decider that it waits for", map[string]string{
			"ListWorkflows": `workflows{workflow:"w" attempt:1 waits{resource:"(verdict of carrier)"}}`, "Abort": "DEADLINE_EXCEEDED",
		}, false, func(o op) error { return o.Abort(ctx, "w", "") }, `
[{"workflow":"w","attempt":1,"stepless":false,"for_good":false}] "w" has asked to commit, so only the answer of carrier can end it, and it may yet commit. See ` + "`sluice why`"},
		{"why names what keeps a submission from starting", map[string]string{"GetSubmission": `workflow:"w" state:WAITING name:"ship" reason:"it waits for db, which has halted"`},
			false, func(o op) error { return o.Why(ctx, "w") }, `
w was due at -, and waits for db, which has halted.
[] <nil>`},
		{"abort needs an id", map[string]string{"ListWorkflows": twoAttempts}, false, func(o op) error { return o.Abort(ctx, "", "") }, `
[] the workflow id is empty`},
		{"tools", map[string]string{"ListTools": `tools{name:"get" tier:"read" description:"Read." schema_json:'{"properties":{"key":{},"at":{}},"required":["key"]}'}`},
			false, func(o op) error { return o.Tools(ctx) }, `
TOOL  TIER  ARGUMENTS  DESCRIPTION
get   read  at? key    Read.
[] <nil>`},
		{"parked", map[string]string{"ListParked": `parked{effect:5 round:2 workflow:"w" service:"s" tool:"pay" compensation:true in_doubt:true reason:"silence" arguments_json:"{}" followers:6}`},
			false, func(o op) error { return o.Parked(ctx, 0, 1) }, `
EFFECT.ROUND  WORKFLOW  SERVICE  TOOL      STATE     FOLLOWERS  REASON   ARGUMENTS
5.2           w         s        undo pay  in doubt  1          silence  {}
Use --after 5 to see any others.
[] <nil>`},
		{"parked undos that are alike", map[string]string{"ListParked": `
			parked{effect:5 round:1 workflow:"w" service:"s" tool:"pay" compensation:true reason:"no" arguments_json:"{}" key:"k-5-0" call_result_json:'{"id":1}'}
			parked{effect:6 round:1 workflow:"w" service:"s" tool:"pay" compensation:true reason:"no" arguments_json:"{}" key:"k-6-0"}`},
			false, func(o op) error { return o.Parked(ctx, 0, 20) }, `
EFFECT.ROUND  WORKFLOW  SERVICE  TOOL      STATE    FOLLOWERS  REASON  ARGUMENTS
5.1           w         s        undo pay  refused  0          no      {}
6.1           w         s        undo pay  refused  0          no      {}
5.1 has the key k-5-0, and undoes the call that returned {"id":1}
6.1 has the key k-6-0
[] <nil>`},
		{"approvals hide nothing", map[string]string{"ListApprovals": `
			pending{workflow:"w" attempt:1 position:9 digest:"d1" age_ms:2000 left_ms:60000 preview{
				effects{tool:"pay" tier:"reversible" arguments_json:'{"to":"a\u202eb"}'} effects{tool:"book" hold:"keep" referenced_as:"{{sluice:1}}" needs_approval:true arguments_json:"{}"}}}
			decisions{workflow:"v" digest:"d0" kind:DENY by:"ops:ann" reason:"too dear"}`},
			false, func(o op) error { return o.Approvals(ctx, 0, 20) }, `
w (attempt 1) is at position 9.
It has waited 2s for approval of these effects, and may wait 1m0s more.
TOOL               NEEDS A YES  WHEN                         ARGUMENTS
pay                -            made; a no undoes it         {"to":"a\u202eb"}
book {{sluice:1}}  yes          at the commit; keep is made  {}
Its digest is d1

ANSWERED              BY       DECISION  WORKFLOW  DIGEST  REASON
1970-01-01T00:00:00Z  ops:ann  DENY      v         d0      too dear
[] <nil>`},
		{"resolve", nil, false, func(o op) error { return o.Resolve(ctx, "5.2", "done", `{"a":1}`, "ann") }, `
Effect 5 is recorded as done, on your word and for good: Sluice will never send it.
[{"without_hold":false,"effect":5,"action":"DONE","result":{"a":1},"round":2,"by":"ann","inexact":false}] <nil>`},
		{"give up with a word on followers", nil, false, func(o op) error { return o.Resolve(ctx, "5.2", "give-up --drop-followers", "", "ann") }, `
Effect 5 is given up, with all that follows it in its workflow.
[{"without_hold":false,"effect":5,"action":"GIVE_UP_AND_DROP_FOLLOWERS","round":2,"by":"ann","inexact":false}] <nil>`},
		{"resolve needs the round", nil, false, func(o op) error { return o.Resolve(ctx, "5", "retry", "", "ann") }, `
[] "5" is not EFFECT.ROUND, as ` + "`sluice parked`" + ` lists them`},
		{"resolve with no such action", nil, false, func(o op) error { return o.Resolve(ctx, "5.2", "drop", "", "ann") }, `
[] the action must be retry, done or give-up, not "drop"`},
	} {
		t.Run(tc.name, func(t *testing.T) {
			var out strings.Builder
			g := &gateway{responses: tc.responses}
			err := tc.run(admin.New(g, &out, tc.asJSON))
			if got := fmt.Sprintf("\n%s%v %v", &out, g.changes, err); got != tc.want {
				t.Errorf("got%s\n\nwant%s", got, tc.want)
			}
		})
	}
}

func TestStatusFailsUnlessTheReplicasAreOneClusterWithOneLeader(t *testing.T) {
	for third, want := range map[string]string{"FOLLOWER": "<nil>", "LEADER": "[1 3] each say that they lead", "WRONG_CLUSTER": "replica 3 is not of"} {
		g := &gateway{responses: map[string]string{"GetStatus": "leader:1 replicas{id:1 state:LEADER} replicas{id:3 state:" + third + "}"}}
		if err := admin.New(g, new(strings.Builder), false).Status(t.Context()); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("beside a %s: got %v, want %s", third, err, want)
		}
	}
}

func TestFinishingAnUpgradeThroughAnOldGatewayFailsAndNamesIt(t *testing.T) {
	g := &gateway{responses: map[string]string{
		"Upgrade":   "level:2",
		"GetStatus": `level:2 replicas{id:1 state:LEADER level:3} connected{name:"g1" level:2} connected{name:"g2" level:3}`,
	}}
	err := admin.New(g, new(strings.Builder), false).FinishUpgrade(t.Context())
	if !strings.HasSuffix(fmt.Sprint(err), "level 3 is not known to the gateway g1") {
		t.Errorf("got %v", err)
	}
}

func TestApproveSaysWhatHasBecomeOfTheYes(t *testing.T) {
	for want, responses := range map[string]map[string]string{
		"It has committed":     {"GetOutcome": "state:COMMITTED"},
		"aborted: no stock":    {"GetOutcome": `state:ABORTED error{message:"no stock"}`},
		"Its digest is second": {"ListWorkflows": `workflows{approval{digest:"second"}}`},
		"Your yes is kept":     {"Judge": "late:true"},
	} {
		var out strings.Builder
		err := admin.New(&gateway{responses: responses}, &out, false).Judge(t.Context(), &api.ApprovalDecision{Workflow: "w", Kind: api.ApprovalDecision_APPROVE})
		if err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("%q lacks %q: %v", &out, want, err)
		}
	}
}
