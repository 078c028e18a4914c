package router

import (
	"context"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// scripted is a group that answers at once, as its function says. A nil reply never comes.
type scripted struct {
	answer   func(*wire.Command, *wire.Query) *wire.Reply
	requests int
}

func (g *scripted) Do(_ context.Context, c *wire.Command) (*wire.Reply, error) {
	g.requests++
	return g.answer(c, c.GetQuery()), nil
}

func (g *scripted) Ask(_ context.Context, q *wire.Query) (*wire.Reply, error) {
	g.requests++
	return g.answer(nil, q), nil
}

func (g *scripted) Start(ctx context.Context, c *wire.Command, done func(*wire.Reply, error)) func() {
	reply, _ := g.Do(ctx, c)
	if reply == nil {
		return func() { panic("waited for a group that never answers") }
	}
	return func() { done(reply, nil) }
}

func (g *scripted) StartQuery(ctx context.Context, q *wire.Query, _ func(*wire.Reply)) func() (*wire.Reply, error) {
	return func() (*wire.Reply, error) { return g.Ask(ctx, q) }
}

func (g *scripted) Send(*wire.Command) { g.requests++ }
func (g *scripted) Backlog() int       { return 0 }
func (g *scripted) Close()             {}

type clock struct{ now time.Time }

func (c *clock) Now() time.Time { return c.now }

func (c *clock) Sleep(_ context.Context, d time.Duration) error {
	c.now = c.now.Add(d)
	return nil
}

const homeGroup = 7

var (
	oneHome = &wire.Placement{InUse: 1, Homes: []*wire.Home{{Number: 1, Group: homeGroup}}}
	attempt = &wire.Attempt{Workflow: "w", Attempt: 1}
)

func withOneHome(orderer, home *scripted) (*Router, *clock) {
	c := &clock{now: time.Unix(1e9, 0)}
	r := New(Config{Orderer: orderer, Connect: func(*wire.Home) Group { return home }, Clock: c, Go: func(func()) {}})
	r.learn(&wire.Reply{Placement: oneHome})
	return r, c
}

func TestWithoutHomesARouterAddsNoRequestAndAllocatesNothing(t *testing.T) {
	reply := &wire.Reply{}
	orderer := &scripted{answer: func(*wire.Command, *wire.Query) *wire.Reply { return reply }}
	r, ctx := New(Config{Orderer: orderer}), t.Context()
	peek := &wire.Query{Body: &wire.Query_Peek{Peek: attempt}}
	seal := &wire.Command{Attempt: attempt, Body: &wire.Command_Seal{Seal: &wire.Seal{}}}
	report := &wire.Command{Body: &wire.Command_Report{Report: &wire.Report{}}}
	const runs = 100
	allocations := testing.AllocsPerRun(runs-1, func() {
		_, _ = r.Ask(ctx, peek)
		_, _ = r.Do(ctx, seal)
		r.Send(report)
	})
	if allocations != 0 || orderer.requests != 3*runs || peek.Lookup != nil || seal.Lookup != nil {
		t.Errorf("%v allocations, %d requests, and the lookups %v and %v", allocations, orderer.requests, peek.Lookup, seal.Lookup)
	}
}

// The orderer has forgotten the commit, and the home does not have it yet.
func TestAnOutcomeIsNotCalledUnknownWhileItsHomeLags(t *testing.T) {
	orderer := &scripted{answer: func(*wire.Command, *wire.Query) *wire.Reply {
		return &wire.Reply{Outcome: &api.Outcome{}, Lookup: &wire.Lookup{Homes: 1, Position: 3}}
	}}
	home := &scripted{}
	home.answer = func(*wire.Command, *wire.Query) *wire.Reply {
		reply := &wire.Reply{Outcome: &api.Outcome{}, Lookup: &wire.Lookup{Group: homeGroup, Position: uint64(home.requests)}}
		if home.requests == 3 {
			reply.Outcome = &api.Outcome{State: api.Outcome_COMMITTED, Epoch: 3}
		}
		return reply
	}
	r, _ := withOneHome(orderer, home)
	q := &wire.Query{Body: &wire.Query_Outcome{Outcome: &api.GetOutcomeRequest{Workflow: "w"}}}
	reply, err := r.Do(t.Context(), &wire.Command{Body: &wire.Command_Query{Query: q}})
	if err != nil || reply.Outcome.State != api.Outcome_COMMITTED {
		t.Errorf("got %v, %v", reply, err)
	}
}

// The seal committed, its reply was lost, and the orderer had forgotten the commit when it got the seal again.
func TestAResentSealWhoseLookupHasExpiredGetsItsCommitFromTheHome(t *testing.T) {
	orderer := &scripted{answer: func(c *wire.Command, _ *wire.Query) *wire.Reply {
		return &wire.Reply{LookupExpired: c.GetSeal() != nil, Lookup: &wire.Lookup{Homes: 1, Position: 9}}
	}}
	home := &scripted{answer: func(*wire.Command, *wire.Query) *wire.Reply {
		return &wire.Reply{Outcome: &api.Outcome{State: api.Outcome_COMMITTED}, Lookup: &wire.Lookup{Group: homeGroup, Position: 9}}
	}}
	r, _ := withOneHome(orderer, home)
	seal := &wire.Command{Attempt: attempt, Lookup: &wire.Lookup{Homes: 1, Position: 1}, Body: &wire.Command_Seal{Seal: &wire.Seal{}}}
	reply, err := r.Do(t.Context(), seal)
	if err != nil || reply.Outcome.GetState() != api.Outcome_COMMITTED || seal.Lookup.Position != 1 {
		t.Errorf("got %v, %v, and the attempt's lookup is %v", reply, err, seal.Lookup)
	}
}

func TestHeartbeatsNeitherWaitForADeadHomeNorPileUpThere(t *testing.T) {
	orderer := &scripted{answer: func(*wire.Command, *wire.Query) *wire.Reply { return &wire.Reply{Placement: oneHome} }}
	dead := &scripted{answer: func(*wire.Command, *wire.Query) *wire.Reply { return nil }}
	r, c := withOneHome(orderer, dead)
	answered := 0
	for range 100 {
		heartbeats := &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}
		r.Start(t.Context(), heartbeats, func(*wire.Reply, error) { answered++ })()
		c.now = c.now.Add(time.Second)
	}
	if answered != 100 || dead.requests != 1 {
		t.Errorf("%d heartbeat batches were answered, and the home was sent %d", answered, dead.requests)
	}
	if reply, _ := r.Do(t.Context(), &wire.Command{Body: &wire.Command_Leave{Leave: &wire.Leave{}}}); reply.JobsLeft != 0 {
		t.Error("a drain waits for the dead home")
	}
}

// Another cluster's home has the addresses for a while. It is far ahead, and knows nothing of this cluster's ids.
func TestAnAnswerFromAnotherGroupCoversNothing(t *testing.T) {
	orderer := &scripted{answer: func(*wire.Command, *wire.Query) *wire.Reply {
		return &wire.Reply{Lookup: &wire.Lookup{Homes: 1, Position: 9}}
	}}
	home := &scripted{}
	home.answer = func(*wire.Command, *wire.Query) *wire.Reply {
		if home.requests < 3 {
			return &wire.Reply{Lookup: &wire.Lookup{Group: homeGroup + 1, Position: 1000}}
		}
		return &wire.Reply{Outcome: &api.Outcome{State: api.Outcome_COMMITTED}, Lookup: &wire.Lookup{Group: homeGroup, Position: 9}}
	}
	r, _ := withOneHome(orderer, home)
	reply, err := r.Ask(t.Context(), &wire.Query{Body: &wire.Query_Peek{Peek: attempt}})
	if err != nil || reply.Outcome.GetState() != api.Outcome_COMMITTED {
		t.Errorf("got %v, %v", reply, err)
	}
}

// With a Lookup, a later command of that attempt, such as its Abort, would open the id again.
func TestAnAttemptThatMayNotOpenGetsNoLookup(t *testing.T) {
	orderer := &scripted{answer: func(*wire.Command, *wire.Query) *wire.Reply {
		return &wire.Reply{Lookup: &wire.Lookup{Homes: 1, Position: 9}}
	}}
	for _, answer := range []*wire.Reply{
		{Outcome: &api.Outcome{State: api.Outcome_COMMITTED}},
		{Outcome: &api.Outcome{State: api.Outcome_ABORTED}},
		{Error: api.Errorf(api.Error_ID_REUSED, "")},
		{},
	} {
		answer.Lookup = &wire.Lookup{Group: homeGroup, Position: 9}
		r, _ := withOneHome(orderer, &scripted{answer: func(*wire.Command, *wire.Query) *wire.Reply { return answer }})
		peek := &wire.Query{Body: &wire.Query_Peek{Peek: attempt}}
		_, err := r.Ask(t.Context(), peek)
		if mayOpen := answer.Outcome == nil && answer.Error == nil; err != nil || (peek.Lookup != nil) != mayOpen {
			t.Errorf("after %v, the attempt has the lookup %v; %v", answer, peek.Lookup, err)
		}
	}
}

func TestNoLeaseIsAskedOfAHomeThatHasNotHeardOfTheOrderersRecovery(t *testing.T) {
	for _, unaware := range []bool{true, false} {
		reply := &wire.Reply{Placement: &wire.Placement{InUse: 1, Homes: []*wire.Home{{Number: 1, Group: homeGroup, UnawareOfRestore: unaware}}}}
		var renewal *wire.HeartbeatBatch
		orderer := &scripted{answer: func(*wire.Command, *wire.Query) *wire.Reply { return reply }}
		r, _ := withOneHome(orderer, &scripted{answer: func(c *wire.Command, _ *wire.Query) *wire.Reply {
			renewal = c.GetHeartbeatBatch()
			return &wire.Reply{}
		}})
		r.config.Go = func(wait func()) { wait() }
		r.learn(reply)
		r.Start(t.Context(), &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: &wire.HeartbeatBatch{}}}, func(*wire.Reply, error) {})()
		if renewal == nil || renewal.NoRelayLease != unaware {
			t.Errorf("the home is unaware: %t, and gets %v", unaware, renewal)
		}
	}
}
