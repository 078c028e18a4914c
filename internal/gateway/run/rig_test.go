package run_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/run"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/table"
)

const companyConfig = `
[runtime]
max_calls = 1024
[services.company]
url = "http://company.invalid"
done = "2xx"
dedupe = "key"
remembers_refusals = true
[records]
funds = { service = "company", account = true, load = { path = "/{@record}" } }
item = { service = "company", load = { path = "/{@record}", absent.status = [404] }, store = { path = "/" }, gather = "0s" }
[tools]
get = { records = "item", key = "{key}", op = "get" }
put = { records = "item", key = "{key}", op = "put", value = "n" }
balance = { records = "funds", key = "{key}", op = "get" }
covers = { records = "funds", key = "{key}", op = "check", min = "n" }
charge = { records = "funds", key = "{key}", op = "add", amount = "n", fee = 0, negate = true, min = 0, undo_leaves_trace = false, request = { path = "/" }, undo = { path = "/" } }
credit = { records = "funds", key = "{key}", op = "add", amount = "n", fee = 0, max = inf, undo_leaves_trace = false, request = { path = "/" }, undo = { path = "/" } }
profile = { service = "company", tier = "read", resources = ["customer/{key}"], request = { path = "/" } }
open_order = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["customer/{key}/orders"], request = { path = "/" }, undo = { path = "/" } }
add_line = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["order/{key}"], request = { path = "/" }, undo = { path = "/" } }
ship = { service = "company", approval = "24h", request = { path = "/" } }
`

// rig is a real gateway, relay and state machine around a company's services, on a fake clock.
type rig struct {
	*testing.T
	*company
	config  *catalog.Catalog
	gateway *gateway.Gateway

	losesReports atomic.Bool // the commands that nobody waits for do not reach the log

	mu       sync.Mutex
	machine  *txn.Machine
	commands uint64
	waiting  map[uint64]chan *wire.Reply
	seals    []*wire.Seal
	intents  *wire.Job           // the last that were pushed to a lane, whose verdicts are up to the story
	before   func(*wire.Command) // is called, if set, before each command whose reply is awaited
	after    func(*wire.Command) // likewise, while its reply is on its way
}

// onRig runs a story. tools are added to those of companyConfig.
func onRig(t *testing.T, tools string, story func(*rig)) { onRigWith(t, companyConfig+tools, story) }

func onRigWith(t *testing.T, config string, story func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, company: newCompany(), machine: txn.Load(table.Memory{}), waiting: map[uint64]chan *wire.Reply{}}
		var err error
		r.config, err = catalog.Parse("sluice.toml", []byte(config))
		r.must(err)
		r.gateway, err = gateway.Join(t.Context(), gateway.Config{
			ID: 1, Catalog: r.config, Drivers: map[string]driver.Driver{"company": r.company, "bank": r.company},
			LeaderClient: rigLeaderClient{rig: r}, Identity: &wire.Identity{Cluster: "rig", Secret: []byte("secret")},
		})
		r.must(err)
		story(r)
	})
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) want(what string, got, want any) {
	r.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		r.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// apply logs a command, and returns where its reply will come.
func (r *rig) apply(c *wire.Command, elapsed time.Duration) chan *wire.Reply {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.commands++
	c = proto.CloneOf(c)
	c.Id = r.commands
	replies := make(chan *wire.Reply, 1)
	r.waiting[c.Id] = replies
	if seal := c.GetSeal(); seal != nil {
		r.seals = append(r.seals, seal)
	}
	batch := &wire.Batch{Gateway: 1, Commands: []*wire.Command{c}}
	entry := &wire.Entry{ElapsedUs: elapsed.Microseconds(), WallMs: time.Now().UnixMilli(), Batches: []*wire.Batch{batch}}
	r.machine.Apply(entry, func(_ uint64, reply *wire.Reply) {
		reply = proto.CloneOf(reply)
		if reply.Id == 0 && reply.Jobs[0].Intents != nil {
			r.intents = reply.Jobs[0]
		} else if reply.Id == 0 {
			go func() { _, _, _ = r.gateway.Relay.Deliver(r.Context(), reply.Jobs[0]) }()
		} else if waiter := r.waiting[reply.Id]; waiter != nil {
			delete(r.waiting, reply.Id)
			waiter <- reply
		}
	})
	return replies
}

// pass lets everything run that can, while the log's time goes by.
func (r *rig) pass(d time.Duration) {
	for left := d; left > 0; left -= time.Second {
		synctest.Wait()
		reply := <-r.apply(&wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}, min(left, time.Second))
		hear(r.gateway, &wire.Reply{ClockUs: reply.ClockUs})
	}
	synctest.Wait()
}

func (r *rig) query(q *wire.Query) *wire.Reply {
	r.mu.Lock()
	defer r.mu.Unlock()
	return proto.CloneOf(r.machine.Query(q))
}

func (r *rig) parked() []*wire.Effect {
	synctest.Wait()
	return r.query(&wire.Query{Body: &wire.Query_Parked{Parked: &api.ListParkedRequest{}}}).Parked
}

func (r *rig) approvalRequests() []*api.Approval {
	synctest.Wait()
	return r.query(&wire.Query{Body: &wire.Query_Approvals{Approvals: &api.ListApprovalsRequest{}}}).Approvals.Pending
}

func (r *rig) approve() {
	r.Helper()
	approvalRequests := r.approvalRequests()
	r.want("approval_requests", len(approvalRequests), 1)
	yes := &api.ApprovalDecision{Workflow: approvalRequests[0].Workflow, Digest: approvalRequests[0].Digest, Kind: api.ApprovalDecision_APPROVE}
	r.apply(&wire.Command{Body: &wire.Command_ApprovalDecision{ApprovalDecision: yes}}, 0)
}

type rigLeaderClient struct {
	run.LeaderClient
	*rig
}

func (u rigLeaderClient) Backlog() int { return 0 }

func (u rigLeaderClient) Send(c *wire.Command) {
	if !u.losesReports.Load() {
		u.apply(c, 0)
	}
}

func (u rigLeaderClient) Ask(_ context.Context, q *wire.Query) (*wire.Reply, error) {
	return u.query(q), nil
}

func (u rigLeaderClient) Do(ctx context.Context, c *wire.Command) (*wire.Reply, error) {
	if u.before != nil {
		u.before(c)
	}
	select {
	case reply := <-u.apply(c, 0):
		if u.after != nil {
			u.after(c)
		}
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// agent is one attempt, driven by hand. It asks the gateway for every answer.
type agent struct {
	*rig
	attempt  *run.Attempt
	request  *api.BeginRequest
	run      uint32
	calls    []*api.MadeCall
	reported int // how many of calls the attempt's gateway has seen
}

func (r *rig) begin(workflow string) *agent {
	a := &agent{rig: r, request: &api.BeginRequest{Workflow: workflow, Attempt: 1}, run: 1}
	a.open()
	return a
}

func (a *agent) open() {
	var err error
	a.attempt, _, err = a.gateway.Runner.Begin(a.Context(), a.request, nil)
	a.must(err)
}

// resume begins the attempt again, as on a gateway that has just started.
func (a *agent) resume() {
	a.request.Incarnation++
	a.reported = 0
	a.open()
}

func arguments(key any, n int) string { return fmt.Sprintf(`{"key":"%v","n":%d}`, key, n) }

// startCall makes a call, whose answer may take a while.
func (a *agent) startCall(tool string, key any, n int) pending[string] {
	return a.startCallWith(tool, arguments(key, n))
}

func (a *agent) startCallWith(tool, arguments string) pending[string] {
	made := &api.MadeCall{Index: uint32(len(a.calls)), Tool: tool, ArgumentsJson: arguments}
	c, err := a.attempt.Accept(&api.CallRequest{
		Run: a.run, Index: made.Index, Tool: tool, ArgumentsJson: made.ArgumentsJson, Made: a.calls[a.reported:],
	})
	a.must(err)
	a.calls = append(a.calls, made)
	a.reported = len(a.calls)
	return start(a.rig, func() string {
		response, err := a.attempt.Answer(a.Context(), c)
		answer := response.GetAnswer()
		if answer == nil {
			return describe(response.GetOutcome(), err)
		}
		made.Tag = answer.Tag
		if len(answer.Receipt) > 0 {
			a.mu.Lock() // calls end side by side
			a.request.Receipts = append(a.request.Receipts, answer.Receipt)
			a.mu.Unlock()
		}
		switch answer.Kind {
		case api.Answer_OK:
			return answer.ValueJson
		case api.Answer_FAILED:
			return "FAILED " + answer.Error.Code.String()
		}
		return answer.Kind.String()
	})
}

func (a *agent) call(tool string, key any, n int) string {
	a.Helper()
	return a.startCall(tool, key, n).result()
}

// startCommit ends the run. Its result is "REPAIR", after which the next run begins, or an outcome.
func (a *agent) startCommit() pending[string] { return a.startEnd(&api.CommitRequest{}) }

func (a *agent) startEnd(request *api.CommitRequest) pending[string] {
	attempt := a.attempt
	request.Run, request.Calls, request.Made = a.run, new(uint32(len(a.calls))), a.calls[a.reported:]
	return start(a.rig, func() string {
		response, err := attempt.Commit(a.Context(), request)
		if response.GetRepair() == nil {
			return describe(response.GetOutcome(), err)
		}
		a.rerun()
		return "REPAIR"
	})
}

func (a *agent) rerun() { a.run, a.calls, a.reported = a.run+1, nil, 0 }

func (a *agent) commit() string {
	a.Helper()
	return a.startCommit().result()
}

func (a *agent) abort() {
	_, err := a.attempt.Abort(a.Context(), &api.AbortRequest{})
	a.must(err)
	synctest.Wait()
}

func describe(outcome *api.Outcome, err error) string {
	switch {
	case err != nil:
		return err.Error()
	case outcome.Error != nil:
		return "ABORTED " + outcome.Error.Code.String()
	}
	return outcome.State.String()
}

// pending is the result of something that runs beside the story.
type pending[T any] struct {
	*rig
	done chan T
}

func start[T any](r *rig, do func() T) pending[T] {
	p := pending[T]{r, make(chan T, 1)}
	go func() { p.done <- do() }()
	synctest.Wait()
	return p
}

func (p pending[T]) waits() bool {
	synctest.Wait()
	return len(p.done) == 0
}

func (p pending[T]) result() T {
	p.Helper()
	if p.waits() {
		p.Fatal("it is still waiting")
	}
	return <-p.done
}

// company is a ledger, a record store and an order book. The ledger has the habits that a story gives it.
type company struct {
	driver.Unsupported
	lock     sync.Mutex
	balances map[string]int64
	versions map[string]uint64
	items    map[string][]byte
	lines    map[string]int // by order
	orders   int
	requests []string // that changed something, or were refused

	fee            int64 // on each debit
	returnsFees    bool  // with an undo
	dailyLimit     int64 // on the debits that stand, if not 0
	spent          int64
	ceiling        int64 // on each balance, if not 0
	profile        int   // another program's part of what the profile tool returns
	bareRefusals   bool  // they have no balance
	noOverdrafts   bool  // even by an undo
	frozenVersions bool  // as with a coarse timestamp
	refuseRefunds  bool
	numbersNoes    bool // each refusal of an entry has a request id
	quotesVersions bool // each refusal of an entry has the account's version in its words, as over HTTP
	down           bool // the profile tool is
	raises         bool // as its function does in an outage
	raisedIDs      int  // unless 0, each such error has a request id, which this counts
	hotel          *hotel
	slow           map[string]chan struct{} // by request: it takes effect at once, and is answered when this closes

	verdict                    *wire.Verdict // on the next intent
	rowsStandAlone, reachesAll bool          // see Reach
}

func newCompany() *company {
	return &company{
		balances: map[string]int64{}, versions: map[string]uint64{}, items: map[string][]byte{},
		lines: map[string]int{}, slow: map[string]chan struct{}{},
	}
}

// move changes a balance, as an entry or another program does.
func (f *company) move(account string, amount int64) {
	f.balances[account] += amount
	if !f.frozenVersions {
		f.versions[account]++
	}
}

func (f *company) count(request string) int {
	synctest.Wait()
	return len(slices.DeleteFunc(slices.Clone(f.requests), func(other string) bool { return other != request }))
}

func (f *company) Load(_ context.Context, _ time.Time, records *catalog.Records, key string) driver.Answer {
	f.lock.Lock()
	defer f.lock.Unlock()
	answer := driver.Answer{Kind: driver.Done, Value: f.items[key], Version: f.versions[key]}
	if records.Account {
		answer.Value, answer.Balance = nil, new(f.balances[key])
	}
	if slow := f.slow["load "+key]; slow != nil { // only one load is
		delete(f.slow, "load "+key)
		f.lock.Unlock()
		<-slow
		f.lock.Lock()
	}
	return answer
}

func (f *company) Store(_ context.Context, _ time.Time, _ *catalog.Records, writes []driver.Write) driver.Answer {
	f.lock.Lock()
	defer f.lock.Unlock()
	for _, w := range writes {
		f.items[w.Key], f.versions[w.Key] = w.Value, w.Version+1
	}
	return driver.Answer{Kind: driver.Done}
}

func (f *company) Send(_ context.Context, _ time.Time, c *driver.Call) driver.Answer {
	var given struct {
		Key string
		N   int
	}
	_ = json.Unmarshal(c.Arguments, &given)
	request := fmt.Sprint(c.Tool.Name, " ", given.Key, " ", given.N)
	if c.Undo {
		request = "undo " + request
	}
	f.lock.Lock()
	answer := f.serve(c, given.Key)
	if c.Tool.Tier != catalog.Read {
		f.requests = append(f.requests, request)
	}
	slow := f.slow[request]
	f.lock.Unlock()
	if slow != nil {
		<-slow
	}
	return answer
}

func (f *company) serve(c *driver.Call, key string) driver.Answer {
	switch name := c.Tool.Name; {
	case c.Account != "":
		return f.enter(c)
	case f.hotel != nil && (name == "book" || name == "vacancies"):
		return f.hotel.serve(c)
	case name == "profile" && f.raises && f.raisedIDs > 0:
		f.raisedIDs++
		return driver.Answer{Kind: driver.Failed, Raised: true, Reason: fmt.Sprint("there is no order, says request ", f.raisedIDs)}
	case name == "profile" && f.raises:
		return driver.Answer{Kind: driver.Failed, Raised: true, Reason: "the connection was refused"}
	case name == "profile" && f.down:
		return driver.Answer{Kind: driver.Retry, Reason: "it is down"}
	case name == "profile":
		return driver.Answer{Kind: driver.Done, Value: fmt.Appendf(nil, "[%d,%d]", f.profile, f.orders)}
	case name == "open_order" && !c.Undo:
		f.orders++
		return driver.Answer{Kind: driver.Done, Value: strconv.AppendInt(nil, int64(f.orders), 10)}
	case name == "open_order" && f.lines[string(c.Result)] > 0:
		return driver.Answer{Kind: driver.Refused, Reason: "the order has lines"}
	case c.Undo:
		f.lines[key]--
	case c.Tool.Lifetime > 0: // the answer to a hold is an id that is never used again
		f.lines[key]++
		return driver.Answer{Kind: driver.Done, Value: fmt.Append(nil, len(f.requests))}
	case name == "pin" && f.lines[key] >= 2:
		return driver.Answer{Kind: driver.Refused, Reason: "the board is full"}
	case c.Tool.Tier == catalog.Reversible:
		f.lines[key]++
	}
	return driver.Answer{Kind: driver.Done, Value: []byte("null")}
}

func (f *company) enter(c *driver.Call) driver.Answer {
	amount, debited := c.Amount, max(0, -c.Amount)
	if c.Undo {
		amount, debited = -amount, -debited
	}
	overdraws := amount < 0 && f.balances[c.Account]+amount < 0 && (!c.Undo || f.noOverdrafts)
	overLimit := debited > 0 && f.dailyLimit > 0 && f.spent+debited > f.dailyLimit
	overLimit = overLimit || amount > 0 && f.ceiling > 0 && f.balances[c.Account]+amount > f.ceiling
	answer := driver.Answer{Kind: driver.Refused, Reason: "the ledger says no"}
	if f.numbersNoes {
		answer.Reason += fmt.Sprint(" to request ", len(f.requests))
	}
	if f.quotesVersions {
		answer.Reason += fmt.Sprint(" at version ", f.versions[c.Account])
	}
	if !overdraws && !overLimit && !(f.refuseRefunds && debited < 0) {
		if debited > 0 {
			amount -= f.fee
		}
		if debited < 0 && f.returnsFees {
			amount += f.fee
		}
		f.spent += debited
		f.move(c.Account, amount)
		answer = driver.Answer{Kind: driver.Done, Value: []byte("null")}
	}
	if answer.Kind == driver.Done || !f.bareRefusals {
		answer.Balance, answer.Version = new(f.balances[c.Account]), f.versions[c.Account]
	}
	return answer
}

// useLeader puts something between a gateway and its log.
func useLeader(g *gateway.Gateway, leader run.LeaderClient) {
	g.LeaderClient, g.Runner.LeaderClient = leader, leader
}

// hear tells a gateway a part of what a heartbeat would, and leaves the rest as it was.
func hear(g *gateway.Gateway, news *wire.Reply) {
	g.View.Hear(&wire.Reply{
		ClockUs: cmp.Or(news.ClockUs, g.View.ClockUs()), Status: cmp.Or(news.Status, g.View.Status()), ClosedLanes: g.View.ClosedLanes(),
		ConfigurationVersion: cmp.Or(news.ConfigurationVersion, g.View.LatestVersion()),
	})
}
