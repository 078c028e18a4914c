package node_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/transport/workstream"
)

// anyOf draws one of the choices. To repeat a choice makes it likelier.
func anyOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func oneIn(r *rand.Rand, n int) bool { return r.IntN(n) == 0 }

// wildWorker follows the protocol of a stream for long enough to get somewhere, and then bends it.
type wildWorker struct {
	*wild
	r            *rand.Rand
	mutatesOneIn int // of its requests, or 0
	lastGrant    uint64
	lease        atomic.Uint64
	clockUs      atomic.Int64

	writing sync.Mutex
	conn    *workstream.Conn

	mu       sync.Mutex
	requests uint64
	waiting  map[uint64]chan *api.Response
}

// wildAttempt is what a worker believes of an attempt.
type wildAttempt struct {
	id, name, input, prefix  string
	number, run, incarnation uint32
	grant                    uint64
	adopts                   bool
	calls                    []*api.MadeCall
	receipts                 [][]byte
}

func (k *wildWorker) work(ctx context.Context) {
	k.connect(ctx)
	var beats sync.WaitGroup
	beats.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if lease := k.lease.Load(); lease != 0 {
				k.post(&api.Request{Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Level: wire.Level, Lease: lease, ClockUs: k.clockUs.Load()}}})
			}
		}
		k.use(nil)
	})
	for r := k.r; ctx.Err() == nil; {
		if k.lease.Load() == 0 || oneIn(r, 30) {
			if oneIn(r, 2) {
				k.connect(ctx)
			}
			k.lease.Store(k.ask(&api.Request{Body: &api.Request_Heartbeat{Heartbeat: &api.Heartbeat{Level: wire.Level, Worker: "w"}}}, 500).GetLease().GetId())
		}
		switch r.IntN(5) {
		case 0:
			k.ask(&api.Request{Body: &api.Request_Submit{Submit: &api.SubmitRequest{Workflow: k.id(), Name: k.name(), DelayMs: anyOf[int64](r, 0, 0, 50)}}}, 50)
			k.ask(&api.Request{Body: &api.Request_Submission{Submission: &api.GetSubmissionRequest{Workflow: k.id(), WaitMs: anyOf[uint32](r, 0, 100)}}}, 0)
		case 1:
			k.play(ctx, &wildAttempt{id: k.id(), number: 1 + r.Uint32N(3), name: anyOf(r, "", "", "job")}, 0)
		default:
			k.take(ctx)
		}
	}
	beats.Wait()
	k.use(nil)
}

// id draws from a few that all workers use at about the same time.
func (k *wildWorker) id() string {
	return fmt.Sprint("w", time.Now().UnixMilli()/300-anyOf[int64](k.r, 0, 0, 0, 1, 2), "-", k.r.IntN(60))
}

func (k *wildWorker) name() string { return anyOf(k.r, "job", "job2") }

func (k *wildWorker) stepKey() []byte { return fmt.Appendf(nil, "%16d", k.r.IntN(3)) }

func (k *wildWorker) use(conn *workstream.Conn) {
	k.writing.Lock()
	defer k.writing.Unlock()
	if k.conn != nil {
		k.conn.Close()
	}
	k.conn = conn
}

func (k *wildWorker) connect(ctx context.Context) {
	conn, err := workstream.Dialer{TLS: k.clientTLS(), Token: k.workerToken}.Dial(ctx, anyOf(k.r, k.gateways...))
	if err != nil {
		time.Sleep(50 * time.Millisecond)
		return
	}
	if conn.Read(&api.Welcome{}) != nil {
		conn.Close()
		return
	}
	k.use(conn)
	go k.listen(conn, rand.New(rand.NewPCG(k.r.Uint64(), 1)))
	if !oneIn(k.r, 4) {
		k.register()
	}
}

func (k *wildWorker) listen(conn *workstream.Conn, r *rand.Rand) {
	var invoked []*api.Invocation
	for batch := new(api.WorkResponse); conn.Read(batch) == nil; batch = new(api.WorkResponse) {
		for _, response := range batch.Responses {
			if invocation := response.GetInvoke(); invocation != nil {
				invoked = append(invoked, invocation)
				k.serve(r, invoked)
				continue
			}
			if lease := response.GetLease(); lease != nil {
				k.clockUs.Store(lease.ClockUs)
			}
			k.mu.Lock()
			if waiter := k.waiting[response.Id]; waiter != nil {
				waiter <- response
			}
			delete(k.waiting, response.Id)
			k.mu.Unlock()
		}
	}
}

// serve answers the last invocation once, twice or never, and perhaps with the ticket of another.
func (k *wildWorker) serve(r *rand.Rand, invoked []*api.Invocation) {
	k.count("a function was invoked")
	last := invoked[len(invoked)-1]
	for range anyOf(r, 1, 1, 1, 1, 1, 1, 1, 0, 2) {
		answer := &api.Return{
			Invocation: last.Id, Ticket: last.Ticket, Kind: anyOf[api.Return_Kind](r, 1, 1, 1, 1, 1, 1, 1, 0, 2, 3, 9),
			ValueJson: anyOf(r, `{"seat":"1"}`, `{"seat":"1"}`, "1", "null", "", "{"), Message: anyOf(r, "", "m"), RetryAfterMs: r.Uint32N(2),
		}
		if oneIn(r, 6) {
			answer.Ticket, answer.Invocation = anyOf(r, invoked...).Ticket, anyOf(r, 0, last.Id)
		}
		time.AfterFunc(anyOf[time.Duration](r, 0, 0, 0, 0, 5, 50, 400)*time.Millisecond, func() {
			k.post(&api.Request{Body: &api.Request_Return{Return: answer}})
		})
	}
}

func (k *wildWorker) register() {
	r := k.r
	function := func(name, tier string, keyed bool, approvalMs int64, resources ...string) *api.Declaration {
		return &api.Declaration{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{
			Name: name, Tier: tier, Keyed: keyed, Unkeyed: !keyed && tier != "read", MayRefuse: tier == "irreversible",
			ApprovalMs: approvalMs, Resources: resources, TimeoutMs: 200, KeyLifetimeMs: 86_400_000,
		}}}
	}
	declarations := []*api.Declaration{
		function("look", "read", false, 0, "h/{key}"),
		function("lend", "reversible", true, 0, "h/{key}"), function("lend_unkeyed", "reversible", false, 0, "h/{key}", "seat/{key}"),
		function("post", "irreversible", true, 0, "h/{key}"), function("post_approved", "irreversible", false, 1000, "h"),
	}
	if oneIn(r, 10) {
		tier, resource := anyOf(r, "read", "reversible", "irreversible", "bufferable"), anyOf(r, "h/{key...}", "docs/{key}", "stock/{key}", "bank", "seat")
		declarations = append(declarations, function("varying", tier, oneIn(r, 2), 0, resource))
	}
	if oneIn(r, 10) {
		collection := &api.CollectionDeclaration{Name: anyOf(r, "docs", "more", "counts"), Index: []string{anyOf(r, "by", "x", "y")}}
		declarations = append(declarations, &api.Declaration{Kind: &api.Declaration_Collection{Collection: collection}})
	}
	k.ask(&api.Request{Body: &api.Request_Register{Register: &api.Register{Declarations: declarations, Slots: 8, First: true, Completes: true}}}, 300)
}

func (k *wildWorker) post(request *api.Request) <-chan *api.Response {
	response := make(chan *api.Response, 1)
	k.mu.Lock()
	k.requests++
	request.Id, k.waiting[k.requests] = k.requests, response
	k.mu.Unlock()
	k.writing.Lock()
	defer k.writing.Unlock()
	if k.conn != nil {
		k.conn.SetWriteDeadline(time.Now().Add(time.Second))
		_ = k.conn.Write(&api.WorkRequest{Requests: []*api.Request{request}})
	}
	return response
}

// ask may mutate a request, send it twice, or not wait for it. It returns nil if there is no response in time.
func (k *wildWorker) ask(request *api.Request, patienceMs int) *api.Response {
	body := request.ProtoReflect().WhichOneof(request.ProtoReflect().Descriptor().Oneofs().Get(0))
	if k.mutatesOneIn > 0 && oneIn(k.r, k.mutatesOneIn) && request.GetRegister() == nil {
		request = proto.CloneOf(request)
		for range 1 + k.r.IntN(2) {
			mutate(k.r, request.ProtoReflect().Mutable(body).Message())
		}
	}
	if oneIn(k.r, 25) {
		k.post(proto.CloneOf(request))
	}
	responded := k.post(request)
	if oneIn(k.r, 40) {
		return nil
	}
	select {
	case response := <-responded:
		if strings.Contains(response.GetError().GetMessage()+response.GetCall().GetAnswer().GetError().GetMessage(), survivedPanic) {
			k.t.Errorf("%v: %v", request, response)
		}
		k.count(fmt.Sprint(body.Name(), ": ", describeResponse(response)))
		return response
	case <-time.After(time.Duration(patienceMs) * time.Millisecond):
		return nil
	}
}

func describeResponse(r *api.Response) string {
	switch {
	case r.GetError() != nil:
		return r.GetError().Code.String()
	case r.GetCommit().GetRepair() != nil:
		return "a repair"
	case r.GetCommit() != nil:
		return r.GetCommit().Outcome.GetState().String()
	case r.GetCall().GetAnswer() != nil:
		return r.GetCall().Answer.Kind.String()
	}
	return "answered"
}

// mutate gives one field of a message, at any depth, an awkward value.
func mutate(r *rand.Rand, m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	if fields.Len() == 0 {
		return
	}
	switch field := fields.Get(r.IntN(fields.Len())); {
	case field.IsList() && field.Message() != nil:
		list := m.Mutable(field).List()
		if list.Len() == 0 || oneIn(r, 4) {
			list.AppendMutable()
		} else if element := list.Get(r.IntN(list.Len())).Message(); oneIn(r, 3) {
			list.Append(protoreflect.ValueOfMessage(proto.Clone(element.Interface()).ProtoReflect()))
		} else {
			mutate(r, element)
		}
	case field.IsList():
		m.Mutable(field).List().Append(protoreflect.ValueOf(awkward(r, field.Kind())))
	case field.Message() == nil:
		m.Set(field, protoreflect.ValueOf(awkward(r, field.Kind())))
	case oneIn(r, 3):
		m.Clear(field)
	default:
		mutate(r, m.Mutable(field).Message())
	}
}

func awkward(r *rand.Rand, kind protoreflect.Kind) any {
	switch kind {
	case protoreflect.StringKind:
		return anyOf(r, "", "a", "\xff", "{}", "null", "/", "//", "docs", "docs/", "(person)", "(embedded)", "a\x00",
			"{{sluice:0}}", strings.Repeat("a", 250), `{"key":"a","n":1}`)
	case protoreflect.BytesKind:
		return make([]byte, anyOf(r, 0, 1, 16, 32))
	case protoreflect.BoolKind:
		return oneIn(r, 2)
	case protoreflect.EnumKind:
		return anyOf[protoreflect.EnumNumber](r, 0, 1, 2, 3, 4, -1, 99)
	case protoreflect.Uint32Kind:
		return anyOf[uint32](r, 0, 1, 2, 3, 20, math.MaxUint32, math.MaxInt32)
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return anyOf[uint64](r, 0, 1, 2, 3, math.MaxUint64, math.MaxInt64)
	case protoreflect.Int64Kind:
		return anyOf[int64](r, 0, 1, -1, math.MinInt64, math.MaxInt64)
	}
	panic(fmt.Sprint("no awkward value of kind ", kind))
}

// take runs submitted workflows, also without their grants, before them and after them.
func (k *wildWorker) take(ctx context.Context) {
	r := k.r
	take := &api.Take{Lease: k.lease.Load(), Names: []string{"job", "job2"}, Offers: []*api.Offer{{Branches: 2}, {Tries: 1}}, Slots: anyOf[uint32](r, 1, 2, 4), After: k.lastGrant}
	for i, given := range k.ask(&api.Request{Body: &api.Request_Take{Take: take}}, 30).GetAssignments().GetAssignments() {
		if i > 4 || ctx.Err() != nil {
			k.lease.Store(0)
			return
		}
		k.lastGrant = max(k.lastGrant, given.Grant)
		t := &wildAttempt{id: given.Workflow, name: given.Name, input: given.InputJson, number: 1 + r.Uint32N(6)}
		if given.Attempt != 0 && !oneIn(r, 4) {
			t.number, t.adopts = given.Attempt, !oneIn(r, 5)
			k.count("an attempt was adopted")
		}
		if oneIn(r, 3) {
			k.play(ctx, new(*t), 0)
		}
		t.grant = given.Grant
		k.play(ctx, t, 0)
		if oneIn(r, 3) {
			t.grant, t.incarnation = anyOf(r, 0, t.grant), r.Uint32N(2)
			k.play(ctx, t, 0)
		}
	}
}

func (k *wildWorker) begin(t *wildAttempt) (goOn bool) {
	r := k.r
	begin := &api.BeginRequest{
		Workflow: t.id, Attempt: t.number, InputJson: t.input, Incarnation: t.incarnation, Grant: t.grant, Name: t.name, Adopts: t.adopts,
		Scope:     anyOf(r, nil, nil, nil, nil, nil, []string{"stock"}, []string{"docs", "seat/1"}, []string{"h", "h/a", "bank/ann"}),
		TimeoutMs: anyOf[uint32](r, 0, 0, 0, 0, 30, 500), Receipts: t.receipts,
	}
	if !oneIn(r, 5) {
		begin.Lease = k.lease.Load()
	}
	begun := k.ask(&api.Request{Body: &api.Request_Begin{Begin: begin}}, 200).GetBegin()
	t.prefix = begun.GetPlaceholderPrefix()
	return begun.GetOutcome().GetState() == api.Outcome_OPEN || oneIn(r, 5)
}

func (k *wildWorker) release(t *wildAttempt) {
	if t.grant != 0 {
		k.ask(&api.Request{Body: &api.Request_Release{Release: &api.Release{
			Workflow: t.id, Grant: t.grant, Attempt: t.number, Kind: anyOf[api.Release_Kind](k.r, 0, 1, 2, 3, 3, 3),
			Question: &api.Question{Key: k.stepKey(), ValueJson: "1"},
		}}}, 100)
	}
}

func (k *wildWorker) play(ctx context.Context, t *wildAttempt, depth int) {
	if !k.begin(t) {
		k.release(t)
		return
	}
	t.run = max(t.run, 1)
	for steps, goOn := 0, true; goOn && steps < 14 && ctx.Err() == nil; steps++ {
		switch n := k.r.IntN(40); {
		case n < 25:
			goOn = k.call(t)
		case n < 30:
			goOn = k.commit(t)
		default:
			k.misbehave(ctx, t, depth)
		}
	}
	if !oneIn(k.r, 4) {
		k.ask(&api.Request{Body: &api.Request_Abort{Abort: &api.AbortRequest{Workflow: t.id, Attempt: t.number, Grant: t.grant}}}, 0)
		k.release(t)
	}
}

func (k *wildWorker) call(t *wildAttempt) (goOn bool) {
	r := k.r
	made := &api.MadeCall{Index: uint32(len(t.calls))}
	made.Tool, made.ArgumentsJson = k.drawCall(t)
	call := &api.CallRequest{Workflow: t.id, Attempt: t.number, Tool: made.Tool, ArgumentsJson: made.ArgumentsJson, Run: t.run, Index: made.Index}
	if t.incarnation > 0 || t.run > 1 || oneIn(r, 3) {
		call.Made = t.calls
	}
	t.calls = append(t.calls, made)
	if oneIn(r, 30) {
		made.Tag = r.Uint64N(8) // which it only claims to have been told
		return true
	}
	response := k.ask(&api.Request{Body: &api.Request_Call{Call: call}}, 150)
	answer := response.GetCall().GetAnswer()
	if made.Tag = answer.GetTag(); answer.GetReceipt() != nil {
		t.receipts = append(t.receipts, answer.Receipt)
	}
	return answer != nil || oneIn(r, 3)
}

// wildThemes are tools that meet each other. All workers favour the same theme at the same time.
var wildThemes = [][]string{
	{"wire", "charge", "credit", "balance", "get", "put", "delete", "check", "take", "blind"},
	{"docs.get", "docs.put", "docs.find", "docs.delete", "asked.put", "ship", "mail"},
	{"counts.put", "counts.get", "counts.find", "counts.delete", "bump", "bump2", "count_log", "bin", "ship", "wire", "charge"},
	{"sit", "seats", "book", "note", "wire", "look", "lend", "lend_unkeyed", "post", "post_approved", "varying"},
}

func (k *wildWorker) drawCall(t *wildAttempt) (tool, arguments string) {
	r := k.r
	theme := anyOf(r, wildThemes[time.Now().Unix()/2%int64(len(wildThemes))], anyOf(r, wildThemes...))
	tool, key := anyOf(r, theme...), anyOf(r, "a", "a", "b", "1", "2", "ann", "a/b")
	switch _, op, _ := strings.Cut(tool, "."); {
	case tool == "balance" || tool == "charge" || tool == "credit":
		key = anyOf(r, "ann", "ann", "bob")
	case (tool == "mail" || tool == "post" || tool == "wire") && len(t.calls) > 0 && oneIn(r, 3):
		return tool, fmt.Sprintf(`{"key":"a","x":"{{sluice:%s%d%s}}"}`, t.prefix, r.IntN(len(t.calls)), anyOf(r, "", ".seat", ".nope"))
	case op == "get" || op == "delete":
		return tool, fmt.Sprintf(`{"key":%q}`, key)
	case op == "put":
		return tool, fmt.Sprintf(`{"key":%q,"value":%s}`, key, anyOf(r, `{"by":"x","n":1}`, `{"by":"y","x":2,"n":9223372036854775807}`,
			`{"by":1.0}`, "1", `"s"`, "[]", `{"by":1e400,"n":"x"}`, "null", `{"by":"\u0000"}`))
	case op == "find":
		return tool, anyOf(r, `{}`, `{"field":"by","equals":"x"}`, `{"field":"by","equals":1}`, `{"field":"x","equals":2}`,
			`{"prefix":"a","limit":1}`, `{"prefix":"a/"}`, `{"prefix":"/"}`, `{"after":"a","limit":1e0}`, `{"after":"z","prefix":"a"}`,
			`{"prefix":"a//..","after":"\uffff"}`, `{"limit":0.1e1}`)
	}
	return tool, fmt.Sprintf(`{"key":%q,"n":%s}`, key, anyOf(r, "1", "1", "1", "7", "0", "-9", "9223372036854775807", "null"))
}

// commit starts the next run, after a repair, with some of the last one's calls.
func (k *wildWorker) commit(t *wildAttempt) (goOn bool) {
	r := k.r
	commit := &api.CommitRequest{
		Workflow: t.id, Attempt: t.number, Run: t.run, Calls: new(uint32(len(t.calls))), Made: t.calls,
		Decline: anyOf(r, "", "", "", "", "", "no"), ResultJson: `{"password":"abcd"}`,
	}
	for range anyOf(r, 0, 0, 0, 1, 2) {
		commit.Submissions = append(commit.Submissions, &api.SubmitRequest{Workflow: k.id(), Name: k.name(), InputJson: anyOf(r, "", "", "", "1")})
	}
	repair := k.ask(&api.Request{Body: &api.Request_Commit{Commit: commit}}, anyOf(r, 5, 100, 300)).GetCommit().GetRepair()
	if repair == nil {
		return oneIn(r, 8)
	}
	t.run++
	last := t.calls[:min(len(repair.Answers), anyOf(r, len(t.calls), len(t.calls), r.IntN(len(t.calls)+1)))]
	t.calls = nil
	for i, c := range last {
		t.calls = append(t.calls, &api.MadeCall{Index: c.Index, Tool: c.Tool, ArgumentsJson: c.ArgumentsJson, Tag: repair.Answers[i].Tag})
	}
	return true
}

// misbehave does something in the middle of a run that belongs elsewhere.
func (k *wildWorker) misbehave(ctx context.Context, t *wildAttempt, depth int) {
	switch r := k.r; r.IntN(10) {
	case 0:
		k.ask(&api.Request{Body: &api.Request_Abort{Abort: &api.AbortRequest{Workflow: t.id, Attempt: t.number, Grant: anyOf(r, t.grant, t.grant, 0)}}}, 100)
	case 1:
		if oneIn(r, 3) {
			k.connect(ctx)
		}
		t.incarnation++
		k.begin(t)
	case 2, 3:
		if depth < 2 {
			k.play(ctx, &wildAttempt{
				id: t.id, name: t.name, input: t.input, number: t.number + r.Uint32N(2), incarnation: r.Uint32N(3),
				grant: anyOf(r, t.grant, t.grant, 0), adopts: oneIn(r, 2),
			}, depth+1)
		}
	case 4:
		k.release(t)
	case 5:
		steps := []*api.RecordedStep{{Key: k.stepKey(), ResultJson: anyOf(r, "", "1")}}
		k.ask(&api.Request{Body: &api.Request_RecordSteps{RecordSteps: &api.RecordSteps{Workflow: t.id, Grant: t.grant, Steps: steps}}}, 0)
	case 6:
		steer := &api.SteerRequest{Workflow: t.id, Action: anyOf[api.SteerRequest_Action](r, 1, 1, 2), Key: k.stepKey(), AnswerJson: anyOf(r, "", "1")}
		k.ask(&api.Request{Body: &api.Request_Steer{Steer: steer}}, 50)
	case 7:
		k.ask(&api.Request{Body: &api.Request_Submit{Submit: &api.SubmitRequest{Workflow: t.id, Name: anyOf(r, "job", t.name), InputJson: t.input}}}, 50)
	case 8:
		note := &api.Note{Workflow: t.id, Attempt: t.number, Run: t.run + r.Uint32N(2), Made: t.calls[:r.IntN(len(t.calls)+1)]}
		k.ask(&api.Request{Body: &api.Request_Note{Note: note}}, 0)
	case 9:
		if len(t.calls) > 0 {
			c := anyOf(r, t.calls...)
			again := &api.CallRequest{Workflow: t.id, Attempt: t.number, Tool: c.Tool, ArgumentsJson: c.ArgumentsJson, Run: t.run, Index: c.Index}
			k.ask(&api.Request{Body: &api.Request_Call{Call: again}}, 20)
		}
	}
}
