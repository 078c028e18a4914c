package run

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"sluice/api"
	"sluice/internal/gateway/relay"
	"sluice/internal/gateway/valid"
	"sluice/internal/gateway/view"
	"sluice/internal/transport/wire"
)

// MaxLeaderClientBacklog is how many commands may wait for the leader before new workflows are turned away.
const MaxLeaderClientBacklog = 20_000

// LeaderClient is the connection to the leader.
type LeaderClient interface {
	relay.Log
	Ask(ctx context.Context, q *wire.Query) (*wire.Reply, error)
	// StartQuery puts a query without blocking, and wait must be called. heard, if set, is
	// told of the reply first, and must not block. The reply may say that q's Lookup has expired.
	StartQuery(ctx context.Context, q *wire.Query, heard func(*wire.Reply)) (wait func() (*wire.Reply, error))
	// Start sends a command without blocking. done is called once, by the time that
	// wait returns, which must be called. It gets what Do would return, and must not block.
	Start(ctx context.Context, c *wire.Command, done func(*wire.Reply, error)) (wait func())
	Backlog() int
}

// Config is what a Runner works with.
type Config struct {
	ID           uint64 // the gateway's
	LeaderClient LeaderClient
	View         *view.View
	Relay        *relay.Relay
	Clock        relay.Clock
	Secret       []byte // the cluster's
	// FlushSteps sends the steps that the gateway has gathered, ahead of any later command.
	FlushSteps func(context.Context)
	// Await, DetailsByDefault and HasTokens are as in gateway.Config.
	Await            func(<-chan struct{})
	DetailsByDefault bool
	HasTokens        bool
}

// Runner begins a gateway's attempts, and holds what they share. It is safe for concurrent use.
type Runner struct {
	Config
	drain

	// life ends when the gateway stops. A reversible call is seen through to its
	// answer under it, whatever becomes of the worker that made the call.
	life         context.Context
	begun        atomic.Uint64 // counts the Begins
	offers       sync.Map      // by tool: see offer.go
	laneReads    laneReads
	obstacles    obstacles
	recentWrites recentWrites
	contention   contention
	macs         sync.Pool // of signers, keyed with the cluster's secret
}

// New returns a Runner that works until life ends.
func New(life context.Context, config Config) *Runner { return &Runner{Config: config, life: life} }

// Begun counts the attempts that have been begun or resumed here.
func (rn *Runner) Begun() uint64 { return rn.begun.Load() }

// Abort ends an attempt, wherever it is open, and returns its outcome. That may be a commit, which won the race.
func (rn *Runner) Abort(ctx context.Context, r *api.AbortRequest) (*api.Outcome, error) {
	if r.ForGood { // a denial is final for its id, whichever attempt gets it
		denial := api.Errorf(api.Error_DENIED, "aborted for good: %.256s", r.Reason)
		return rn.abort(ctx, &wire.Attempt{Workflow: r.Workflow, Attempt: math.MaxUint32}, &wire.Abort{Reason: denial})
	}
	return rn.abort(ctx, &wire.Attempt{Workflow: r.Workflow, Attempt: r.Attempt, Grant: r.Grant}, &wire.Abort{Reason: requested(r)})
}

func (rn *Runner) abort(ctx context.Context, id *wire.Attempt, abort *wire.Abort) (*api.Outcome, error) {
	if err := valid.Name("workflow", id.Workflow); err != nil {
		return nil, err
	}
	if id.Attempt == 0 {
		return nil, api.Errorf(api.Error_INVALID, "attempt is missing")
	}
	reply, err := wire.UnlessRefused(rn.LeaderClient.Do(ctx, &wire.Command{Attempt: id, Body: &wire.Command_Abort{Abort: abort}}))
	if err != nil {
		return nil, err
	}
	return reply.Outcome, nil
}

// requested is the reason of an Abort. Whoever asks for the outcome must be able to tell it from a validated decline.
// An SDK tells its own Abort from an operator's by the first three words, and by the reason at the end.
func requested(r *api.AbortRequest) *api.Error {
	return api.Errorf(api.Error_REQUESTED, "aborted on request, for a reason that was not validated and may rest on stale reads: %.256s", r.Reason)
}

// confirm puts a query through the log, so that the answer cannot come from a deposed leader.
func (rn *Runner) confirm(ctx context.Context, q *wire.Query) (*wire.Reply, error) {
	return rn.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Query{Query: q}})
}
