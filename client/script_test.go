package client_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/client"
	"sluice/internal/transport/workstream"
)

// A script lets a test play the gateways, over a real WebSocket and on a simulated clock.
// Heartbeats are answered for it; it reads every other request and writes the reply.
type script struct {
	*testing.T
	client   *client.Client
	config   client.Config
	requests chan *request
	welcome  *api.Welcome

	mu         sync.Mutex
	streams    []*gatewayStream
	leases     uint64 // the newest; all others have expired
	heartbeats []*api.Heartbeat
	hurries    int // empty batches
	leaderless bool
	backlogged bool
	busy       bool
	level      uint32
	slow       map[string]bool // gateways that tell workers to move
	refusing   map[string]bool // gateways that no longer know the token
}

type gatewayStream struct {
	gateway string
	conn    *workstream.Conn
	broken  chan struct{}
	silent  bool
	gate    chan struct{} // if set, each further message is read only after a receive from it
}

type request struct {
	*api.Request
	s      *script
	stream *gatewayStream
}

const token = "open-sesame"

// play runs a test with a client that is connected to one of three gateways.
func play(t *testing.T, test func(*script)) { playWith(t, &api.Welcome{Tools: tools}, test) }

func playWith(t *testing.T, welcome *api.Welcome, test func(*script)) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{T: t, welcome: welcome, requests: make(chan *request, 1000), config: client.Config{Name: "worker", Token: token}}
		s.config.Gateways = []string{"a:1", "b:1", "c:1"}
		s.config.Dialer = func(_ context.Context, name string) (net.Conn, error) {
			listener := bufconn.Listen(1 << 20)
			defer listener.Close()
			go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serve(name, w, r) }))
			return listener.Dial()
		}
		var err error
		if s.client, err = client.Dial(t.Context(), s.config); err != nil {
			t.Fatal(err)
		}
		defer s.client.Close()
		test(s)
		s.expectNothing()
	})
}

var tools = []*api.Tool{{Name: "get", Tier: "read"}, {Name: "charge"}, {Name: "put", Blind: true}, {Name: "book", Blind: true, Held: true}}

func (s *script) serve(gateway string, w http.ResponseWriter, r *http.Request) {
	var refusing bool
	s.locked(func() { refusing = s.refusing[gateway] })
	if refusing || r.Header.Get("Authorization") != "Bearer "+token {
		http.Error(w, `{"message": "wrong token"}`, http.StatusUnauthorized)
		return
	}
	conn, err := workstream.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	stream := &gatewayStream{gateway: gateway, conn: conn, broken: make(chan struct{})}
	_ = conn.Write(s.welcome)
	s.locked(func() { s.streams = append(s.streams, stream) })
	left := make(chan struct{})
	go func() {
		defer close(left)
		for batch := new(api.WorkRequest); conn.Read(batch) == nil; batch = new(api.WorkRequest) {
			var gate chan struct{}
			if len(batch.Requests) == 0 {
				s.locked(func() { s.hurries++ })
			}
			for _, r := range batch.Requests {
				s.locked(func() { s.receive(&request{r, s, stream}); gate = stream.gate })
			}
			if gate != nil {
				<-gate
			}
		}
	}()
	select {
	case <-stream.broken:
	case <-left:
	}
}

func (s *script) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *script) receive(r *request) {
	if asked := r.GetOutcome(); asked != nil {
		if !s.leaderless {
			r.send(&api.Response{Body: &api.Response_Outcome{Outcome: &api.Outcome{State: api.Outcome_COMMITTED, ResultJson: asked.Workflow}}})
		}
		return
	}
	heartbeat := r.GetHeartbeat()
	if heartbeat == nil {
		s.requests <- r
		return
	}
	s.heartbeats = append(s.heartbeats, heartbeat)
	switch {
	case r.stream.silent || s.leaderless:
	case heartbeat.Lease == 0:
		s.leases++
		fallthrough
	case heartbeat.Lease == s.leases:
		r.send(&api.Response{Body: &api.Response_Lease{Lease: &api.Lease{Id: s.leases, ClockUs: time.Now().UnixMicro(), Backlogged: s.backlogged, Busy: s.busy, Level: cmp.Or(s.level, 5), Move: s.slow[r.stream.gateway]}}})
	default:
		r.send(&api.Response{Body: &api.Response_Error{Error: api.Errorf(api.Error_LEASE_LOST, "expired")}})
	}
}

func (r *request) send(resp *api.Response) {
	resp.Id = r.Id
	_ = r.stream.conn.Write(&api.WorkResponse{Responses: []*api.Response{resp}}) // the client may have left
}

func parse[M proto.Message](s *script, m M, text string) M {
	s.Helper()
	if err := prototext.Unmarshal([]byte(text), m); err != nil {
		s.Fatalf("%s: %v", text, err)
	}
	return m
}

// reply answers with a Response in protobuf's text format.
func (r *request) reply(format string, args ...any) {
	r.s.Helper()
	resp := parse(r.s, &api.Response{}, fmt.Sprintf(format, args...))
	r.s.locked(func() { r.send(resp) })
}

func (r *request) attempt() uint32 {
	return r.GetBegin().GetAttempt() | r.GetCall().GetAttempt() | r.GetCommit().GetAttempt() | r.GetAbort().GetAttempt()
}

func (r *request) opens() *request { r.reply(`begin{outcome{state:OPEN}}`); return r }
func (r *request) aborts()         { r.reply(`abort{state:ABORTED error{code:REQUESTED}}`) }
func (r *request) commits() {
	r.reply(`commit{outcome{state:COMMITTED epoch:9 attempt:%d}}`, r.attempt())
}

// expect takes the next request, which must be want apart from its ids and reason.
func (s *script) expect(want string) *request {
	s.Helper()
	select {
	case r := <-s.requests:
		got := proto.CloneOf(r.Request)
		got.Id = 0
		body := got.ProtoReflect().Mutable(got.ProtoReflect().WhichOneof(got.ProtoReflect().Descriptor().Oneofs().Get(0))).Message()
		for _, name := range []string{"workflow", "attempt", "reason"} {
			if f := body.Descriptor().Fields().ByTextName(name); f != nil {
				body.Clear(f)
			}
		}
		if !proto.Equal(got, parse(s, &api.Request{}, want)) {
			s.Fatalf("got  %v\nwant %s", got, want)
		}
		return r
	case <-time.After(time.Minute):
		s.Fatalf("got nothing, want %s", want)
		return nil
	}
}

func (s *script) expectNothing() {
	s.Helper()
	synctest.Wait()
	if len(s.requests) > 0 {
		s.Fatalf("unexpected request %v", (<-s.requests).Request)
	}
}

type workflowFunc = func(context.Context, *client.Tx) (int, error)

// running is a call of Run in the background.
type running struct {
	s      *script
	cancel context.CancelFunc
	done   chan struct{}
	result client.Result[int]
	err    error
}

func (s *script) run(w client.Workflow, fn workflowFunc) *running {
	ctx, cancel := context.WithCancel(s.Context())
	r := &running{s: s, cancel: cancel, done: make(chan struct{})}
	w.ID = "w"
	go func() {
		defer close(r.done)
		r.result, r.err = client.Run(ctx, s.client, w, fn)
	}()
	return r
}

// start runs a workflow with one attempt, and acknowledges its Begin.
func (s *script) start(fn workflowFunc) *running {
	s.Helper()
	r := s.run(client.Workflow{MaxAttempts: 1}, fn)
	s.expect(`begin{lease:1}`).opens()
	return r
}

func (r *running) wait() error {
	r.s.Helper()
	select {
	case <-r.done:
	case <-time.After(time.Minute):
		r.s.Fatal("Run did not return")
	}
	return r.err
}

func (r *running) wantValue(want int) client.Result[int] {
	r.s.Helper()
	if err := r.wait(); err != nil || r.result.Value != want {
		r.s.Fatalf("Run returned %+v, %v; want the value %d", r.result, err, want)
	}
	return r.result
}

func (r *running) wantStillRunning() {
	r.s.Helper()
	r.s.expectNothing()
	select {
	case <-r.done:
		r.s.Fatalf("Run returned early: %v", r.err)
	default:
	}
}

func get(ctx context.Context, tx *client.Tx) (int, error) {
	return client.Call[int](ctx, tx, "get", nil)
}
func one(context.Context, *client.Tx) (int, error) { return 1, nil }

const (
	firstGet  = `call{run:1 index:0 tool:"get" arguments_json:"{}"}`
	commitOne = `commit{run:1 calls:0 result_json:"1"}`
)
