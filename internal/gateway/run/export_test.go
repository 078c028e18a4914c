package run

import (
	"context"
	"hash"

	"sluice/api"
	"sluice/internal/gateway/relay"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/loops"
)

// The stories need a whole gateway, which imports this package, so they are in package run_test. This is what they see of its insides.

const (
	MaxCommitMoves   = loops.MaxCommitMoves
	MaxDeclineMoves  = loops.MaxDeclineMoves
	MaxFutileRepairs = loops.MaxFutileRepairs
	FailedTag        = failedTag
	QueueFor         = queueFor
)

var Conditions, MaxAmount = conditions, maxAmount

func (rn *Runner) FetchWrites(ctx context.Context) error { return rn.fetchWrites(ctx) }
func (rn *Runner) SignWith(newMAC func() any) {
	rn.macs.New = func() any { return &signer{mac: newMAC().(hash.Hash)} }
}
func (rn *Runner) LoggedAttempt() *Attempt {
	return &Attempt{runner: rn, id: &wire.Attempt{}, logged: true}
}

func (rn *Runner) SignInput(workflow string, text []byte) [signatureBytes]byte {
	return rn.sign(forInput, workflow, 0, text)
}

func (rn *Runner) LogAbort(ctx context.Context, id *wire.Attempt, abort *wire.Abort) (*api.Outcome, error) {
	return rn.abort(ctx, id, abort)
}

func (t *Attempt) ID() *wire.Attempt                 { return t.id }
func (t *Attempt) Outcome() *api.Outcome             { return t.outcome }
func (t *Attempt) Repair() *api.Repair               { return t.repair }
func (t *Attempt) Seals() uint32                     { return t.seals }
func (t *Attempt) Calls() []*Call                    { return t.calls }
func (t *Attempt) PendingCalls() []*wire.PendingCall { return t.pendingCalls.list }
func (t *Attempt) PlaceholderPrefix() string         { return t.placeholderPrefix() }
func (t *Attempt) Result(c *Call) *wire.Result       { return t.result(c) }

func (t *Attempt) Evaluate(c *Call) *api.Answer {
	answer, _ := t.evaluate(c)
	return answer
}

func (t *Attempt) Log(ctx context.Context, command *wire.Command) (*wire.Reply, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.log(ctx, command)
}

func (t *Attempt) AwaitVerdicts(ctx context.Context, view *relay.View, service string, position uint64, before ...*wire.LaneState) (bool, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.awaitVerdicts(ctx, &moment{View: view, service: service, position: position}, before)
}
