package node_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"sluice/api"
	"sluice/client"
	"sluice/internal/replica"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/wire"
	"sluice/internal/transport/workstream"
)

func certify(t *testing.T) *tls.Config {
	dir, err := auth.Issue(t.TempDir(), "node")
	must(t, err)
	secure, err := auth.NodeTLS(dir)
	must(t, err)
	return secure
}

// guarded starts a cluster with certificates and tokens, and returns it as each token's holder sees it.
func guarded(t *testing.T) map[string]*cluster {
	file, tokens := filepath.Join(t.TempDir(), "tokens.toml"), map[string]string{"nobody": "", "guesser": "sluice_guess"}
	for holder, caller := range map[string]auth.Caller{
		"ann":           {Name: "ann", Role: auth.Worker, Tools: []string{"*"}, Offers: []string{"echo", "fail", "listen"}, MaxOpen: 10, MaxStreams: 10},
		"ann's reader":  {Name: "ann", Role: auth.Worker, Tools: []string{"get"}, MaxOpen: 10, MaxStreams: 10},
		"ann's webhook": {Name: "ann", Role: auth.Signaller, Signals: []string{"delivery/*"}, MaxStreams: 10},
		"eve":           {Name: "eve", Role: auth.Worker, Tools: []string{"get", "note"}, MaxOpen: 2, MaxStreams: 1},
		"viewer":        {Name: "viewer", Role: auth.Viewer},
		"operator":      {Name: "ops", Role: auth.Operator},
	} {
		var err error
		tokens[holder], err = auth.AddToken(file, caller)
		must(t, err)
	}
	c := prepare(t)
	var err error
	c.config.TLS = certify(t)
	c.config.Tokens, err = auth.LoadTokens(file)
	must(t, err)
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	as := map[string]*cluster{}
	for holder, token := range tokens {
		view := *c
		view.token, as[holder] = token, &view
	}
	return as
}

// line is a Work stream that is driven by hand.
type line struct {
	t testing.TB
	*workstream.Conn
	refusal error // why there is no Conn
	welcome *api.Welcome
}

func (c *cluster) line() line { return c.lineTo(c.t.Context(), c.gateways[0]) }

func (c *cluster) lineTo(ctx context.Context, gateway string) line {
	l := line{t: c.t, welcome: &api.Welcome{}}
	l.Conn, l.refusal = workstream.Dialer{TLS: c.clientTLS(), Token: c.token, Connect: fakeDial}.Dial(ctx, gateway)
	if l.refusal == nil {
		must(c.t, l.Read(l.welcome))
	}
	return l
}

// httpStatus returns the status with which a stream was refused, or 0.
func httpStatus(err error) int {
	if refusal, ok := errors.AsType[*client.HandshakeError](err); ok {
		return refusal.Status
	}
	return 0
}

func (l line) attempt(request *api.Request) (*api.Response, error) {
	if l.refusal != nil {
		return nil, l.refusal
	}
	_ = l.Write(&api.WorkRequest{Requests: []*api.Request{request}}) // Read says why not
	batch := &api.WorkResponse{}
	if err := l.Read(batch); err != nil {
		return nil, err
	}
	return batch.Responses[0], nil
}

func (l line) ask(request *api.Request) *api.Response {
	l.t.Helper()
	response, err := l.attempt(request)
	must(l.t, err)
	return response
}

func heartbeat(lease uint64) *api.Request {
	return &api.Request{Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Level: wire.Level, Lease: lease, Worker: "w", ClockUs: 1 << 60}}}
}

func TestEachRoleMayCallItsOwnMethodsAndNoOthers(t *testing.T) {
	as := guarded(t)
	view := []string{"ListTools", "GetOutcome", "GetStatus", "ListLeases", "ListWorkflows", "ListParked", "ListOwed", "ListResolutions", "ListApprovals", "GetActivity", "GetTimeline", "GetConfiguration", "GetSubmission", "ListSubmissions", "ListHistory", "GetHistory", "ListSchedules"}
	for holder, allowed := range map[string][]string{
		"nobody": nil, "guesser": nil, "viewer": view, "operator": slices.Concat(view, []string{"Abort", "Resolve", "Judge", "Configure", "Forget", "AddHome", "Upgrade", "Steer", "Signal"}),
		"ann's webhook": {"Work", "Signal"},
		"ann":           {"Work", "Begin", "Call", "Commit", "Abort", "GetOutcome", "ListTools", "Submit", "GetSubmission", "Steer", "Signal"},
	} {
		c, wantCode, wantStatus := as[holder], codes.PermissionDenied, http.StatusForbidden
		if allowed == nil {
			wantCode, wantStatus = codes.Unauthenticated, http.StatusUnauthorized
		}
		if _, err := c.line().attempt(heartbeat(0)); (httpStatus(err) == wantStatus) == slices.Contains(allowed, "Work") {
			t.Errorf("%s on a stream: %v", holder, err)
		}
		conn := c.connect(c.gateways[0])
		for _, service := range []grpc.ServiceDesc{api.Sluice_ServiceDesc, api.Admin_ServiceDesc} {
			for _, m := range service.Methods {
				err := conn.Invoke(t.Context(), "/"+service.ServiceName+"/"+m.MethodName, &api.GetStatusRequest{}, &api.ResolveResponse{})
				r, denied := c.curl(m.MethodName, "{}"), !slices.Contains(allowed, m.MethodName)
				if (status.Code(err) == wantCode) != denied || (r.status == wantStatus) != denied {
					t.Errorf("%s calls %s: %v over gRPC, %d over HTTP", holder, m.MethodName, err, r.status)
				}
			}
		}
	}
	if r := as["ann"].curl("Resolve/../Begin", "{'effect':1}"); r.status == http.StatusOK {
		t.Errorf("a path that names two methods got %s", r.Raw)
	}
}

func TestTheSDKWorksUnderATokenAndFailsAtOnceWithout(t *testing.T) {
	as := guarded(t)
	ann := as["ann"]
	_, err := client.Run(t.Context(), ann.dial(ann.gateways...), client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return client.Call[any](ctx, tx, "charge", client.Args{"key": "ann", "n": 1})
	})
	must(t, err)
	as["viewer"].curl("GetOutcome", "{'workflow':'ann:w'}").has("state", "COMMITTED")
	as["viewer"].delivered("ann-1")
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	defer cancel()
	if _, err := client.Dial(ctx, client.Config{Gateways: ann.gateways, TLS: ann.clientTLS()}); httpStatus(err) != http.StatusUnauthorized {
		t.Errorf("without a token: %v", err)
	}
}

func TestNobodyTouchesAnothersWorkflow(t *testing.T) {
	as := guarded(t)
	ann, eve := as["ann"], as["eve"]
	w := ann.begin("w")
	w.call("charge", "{'key':'ann','n':1}")
	for _, id := range []string{"w", "ann:w", ":ann:w", "../ann:w"} {
		for gateway := range 2 {
			theirs := eve.named(id)
			theirs.gateway = gateway
			if r := theirs.call("note", "{'key':'1'}"); r.Get("answer.kind").Exists() {
				t.Errorf("a call on %s got %s", id, r.Raw)
			}
			theirs.send("Commit", w.count())        // so that a wrong count is not what stops it
			theirs.send("Begin", "'incarnation':9") // would fence the owner
			theirs.send("Abort", "")
		}
		eve.curl("Abort", "{'workflow':'"+id+"','attempt':2}")
	}
	w.send("Commit", "'result':'secret',"+w.count()).has("outcome.state", "COMMITTED")
	as["viewer"].delivered("ann-1")
	eve.curl("GetOutcome", "{'workflow':'w'}").has("state", "ABORTED")
	eve.curl("GetOutcome", "{'workflow':'ann:w'}").has("state", "ABORTED")
	eve.curl("Begin", "{'workflow':'w','attempt':3}").has("outcome.state", "OPEN")
	as["ann's reader"].curl("GetOutcome", "{'workflow':'w'}").has("result", "secret")

	other := ann.begin("other")
	as["operator"].curl("Abort", "{'workflow':'ann:other','attempt':1}")
	other.commit().has("outcome.state", "ABORTED")
}

func TestNobodyUsesAnothersLease(t *testing.T) {
	as := guarded(t)
	ann, eve := as["ann"].line(), as["eve"].line()
	lease := ann.ask(heartbeat(0)).GetLease().Id
	expiry := func() int64 { return as["viewer"].curl("ListLeases", "{}").Get("leases.0.clock_us").Int() }
	granted := expiry()
	for range 3 {
		if r := eve.ask(heartbeat(lease)); r.GetError().GetCode() != api.Error_LEASE_LOST {
			t.Errorf("a stranger's heartbeat got %v", r)
		}
	}
	if expiry() != granted {
		t.Error("a stranger can keep a stalled worker's lease alive")
	}
	if ann.ask(heartbeat(lease)).GetLease().GetId() != lease || expiry() <= granted {
		t.Error("its owner cannot renew it")
	}
	begin := fmt.Sprintf("{'workflow':'w','lease':%d,'scope':['seat']}", lease)
	as["eve"].curl("Begin", begin).has("outcome.error.code", "LEASE_LOST")
	as["ann"].curl("Begin", begin).has("outcome.state", "OPEN")
}

func TestAToolThatIsNotPermittedIsNeitherCalledNorSealed(t *testing.T) {
	as := guarded(t)
	eve := as["eve"]
	eve.curl("ListTools", "{}").has("tools.#.name", `["get","note"]`)
	eve.begin("direct").call("mail", "{'key':'1'}").fails(http.StatusBadRequest, "UNKNOWN_TOOL", "mail")

	// With these tags, a token that had the tools would commit.
	forged := []*api.MadeCall{made(0, "mail", `{"key":"1"}`, 0), made(1, "put", `{"key":"a","n":0}`, 0)}
	w := eve.rogue(t, "w")
	if r := w.commit(1, forged...); len(r.Repair.GetChanges()) != 2 {
		t.Errorf("a forged transcript got %v", r)
	}
	if err := w.resume(as["ann"].rogue(t, "w").call(1, 0, "get", recordA).Receipt); err == nil {
		t.Error("a receipt of another's workflow with the same id is taken")
	}

	// A weaker token of the same name resumes an attempt that has made a call, and cannot keep it.
	charge := `{"key":"ann","n":1}`
	tag := as["ann"].rogue(t, "shared").call(1, 0, "charge", charge).Tag
	weak := as["ann's reader"].rogue(t, "shared")
	must(t, weak.resume())
	if r := weak.commit(1, made(0, "charge", charge, tag)); r.Repair == nil {
		t.Errorf("a weaker token got %v", r)
	}
	weak.commit(2)
	as["viewer"].delivered("ann-1", "ann+1")

	if r := as["ann"].rogue(t, "honest").commit(1, forged...); r.Outcome.GetState() != api.Outcome_COMMITTED {
		t.Errorf("the same transcript under a token with the tools got %v", r)
	}
}

func TestATokenIsBoundedAndOthersGoOn(t *testing.T) {
	as := guarded(t)
	eve := as["eve"]
	first, _ := eve.begin("1"), eve.begin("2")
	eve.curl("Begin", "{'workflow':'3'}").fails(http.StatusTooManyRequests, "OVERLOADED", "eve")
	as["ann"].begin("3")
	first.send("Abort", "")
	eve.begin("3")
	eve.curl("Begin", "{'workflow':'4','incarnation':1}").has("outcome.state", "OPEN")
	eve.curl("Begin", "{'workflow':'5','incarnation':1}").has("outcome.state", "OPEN")
	eve.curl("Begin", "{'workflow':'6','incarnation':1}").fails(http.StatusTooManyRequests, "OVERLOADED", "eve")

	only := eve.line()
	only.ask(heartbeat(0))
	if _, err := eve.line().attempt(heartbeat(0)); httpStatus(err) != http.StatusTooManyRequests {
		t.Errorf("a second stream: %v", err)
	}
	only.Close()
	eve.await("its stream is given back", func() bool { _, err := eve.line().attempt(heartbeat(0)); return err == nil })
}

func TestOnlyANodeReachesAReplica(t *testing.T) {
	c := guarded(t)["viewer"]
	c.status()
	address, wrongCluster := c.config.Replicas[1], certify(t)
	wrongCluster.RootCAs = c.config.TLS.RootCAs
	for who, secure := range map[string]*tls.Config{"plain text": nil, "a client": c.clientTLS(), "another cluster's node": wrongCluster} {
		if _, err := replica.Ask(t.Context(), address, secure); err == nil {
			t.Errorf("%s is answered", who)
		}
		if err := replica.Backup(t.Context(), address, secure, io.Discard); err == nil {
			t.Errorf("%s gets a backup", who)
		}
	}
	c.await("a node is answered", func() bool { _, err := replica.Ask(t.Context(), address, c.config.TLS); return err == nil })
	if r, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + c.gateways[0] + "/health"); err == nil {
		t.Errorf("a gateway answers in plain text: %s", r.Status)
	}
}

func TestWhoResolvedAnEffectIsRecorded(t *testing.T) {
	as := guarded(t)
	ops := as["operator"]
	ops.shop.fail("/page", http.StatusInternalServerError)
	as["ann"].once("w", "page", "{'key':'1'}")
	for _, action := range []string{"RETRY", "GIVE_UP"} {
		ops.await("it is parked", func() bool { return ops.status().Get("parked").Int() == 1 })
		parked := ops.curl("ListParked", "{}").Get("parked.0")
		ops.curl("Resolve", "{'round':"+parked.Get("round").String()+",'effect':"+parked.Get("effect").String()+",'action':'"+action+"','by':'viewer:bob'}")
	}
	ops.curl("Resolve", "{'round':1,'effect':1,'action':'DONE'}").fails(http.StatusNotFound, "NOT_FOUND", "parked")
	as["viewer"].curlAt(1, "ListResolutions", "{}").has(
		"resolutions.#.action", `["GIVE_UP","RETRY"]`, "resolutions.0.by", "ops:viewer:bob", "resolutions.0.workflow", "ann:w")
}
