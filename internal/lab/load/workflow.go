package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

const (
	firstBackoff = 10 * time.Millisecond
	maxBackoff   = time.Second
)

var (
	errDeclined  = errors.New("declined after a refusal")
	errWithdrawn = errors.New("aborted by its own choice")
)

// WorkflowID is the id under which the runtime knows a workflow of a run. Like a UUID it
// starts at random, which is the hard case for a store that keeps outcomes in order.
func WorkflowID(seed uint64, workflow history.ID) string {
	draw := workload.NewRand(seed, "id", uint64(workflow))
	return fmt.Sprintf("%016x-%d", draw.Uint64(), workflow)
}

// workflow drives one arrival through the Sluice SDK, and writes its history.
type workflow struct {
	*generator
	client    *client.Client
	id        history.ID
	scheduled time.Time
	shape     *workload.Shape
	declared  []string // keys
	scope     []string // resources
	attempt   uint32
	branches  []branch
}

// branch is touched only by the goroutine that the SDK runs it on.
type branch struct {
	script                       *Script
	beginSent, beginAcked, ended history.Time
	err                          error // that ended its last attempt
}

func (g *generator) newWorkflow(c *client.Client, arrival workload.Arrival) *workflow {
	shape := g.Workload.Shape(g.Seed, arrival.Index)
	w := &workflow{generator: g, client: c, id: history.ID(arrival.Index + 1), scheduled: g.Start.Add(arrival.At), shape: shape}
	plans := make([]workload.Plan, shape.Branches)
	for i := range plans {
		plans[i] = g.Workload.Plan(g.Seed, arrival.Index, i)
		script := NewScript(w.id, plans[i])
		script.Databases = g.Workload.Databases()
		w.branches = append(w.branches, branch{script: script})
	}
	if shape.Declared {
		w.declared, w.scope = scopeOf(plans)
	}
	return w
}

func (w *workflow) run(ctx context.Context) {
	if !w.record(w.log.Arrival(history.Arrival{Workflow: w.id, Shape: w.shape.Name, Scheduled: history.At(w.scheduled)})) {
		return
	}
	limited, cancel := context.WithDeadline(ctx, w.scheduled.Add(hangLimit(w.Workload, w.shape)))
	defer cancel()
	deciding := w.retryUntilTimeout(limited)
	if ctx.Err() == nil { // Otherwise the process is stopping, and the workflow is lost.
		w.record(w.log.End(w.end(deciding)))
	}
}

// hangLimit is when even an attempt that is under way is given up, so that a run
// against a dead cluster ends. Patience only keeps new attempts from beginning.
func hangLimit(w *workload.Workload, shape *workload.Shape) time.Duration {
	var slowestStub time.Duration
	for _, service := range w.Services {
		slowestStub = max(slowestStub, service.Latency.High)
	}
	return w.Patience + time.Duration(len(shape.Steps))*(shape.Think.High+slowestStub) + time.Minute
}

// retryUntilTimeout returns the branch whose end was the workflow's.
func (w *workflow) retryUntilTimeout(ctx context.Context) *branch {
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		deciding := w.tryOnce(ctx)
		if !curable(deciding.err) {
			return deciding
		}
		hint, _ := client.Retryable(deciding.err)
		pause := hint + rand.N(backoff)
		if time.Since(w.scheduled)+pause > w.Workload.Patience || sleep(ctx, pause) != nil {
			return deciding
		}
	}
}

// curable reports whether the runtime refused or aborted an attempt for a reason other than a mistake in it,
// or the database's refusal.
func curable(err error) bool {
	cause, ok := errors.AsType[*api.Error](err)
	mistakes := []api.Error_Code{api.Error_INVALID, api.Error_UNKNOWN_TOOL, api.Error_TOO_LARGE, api.Error_ID_REUSED}
	return ok && !slices.Contains(mistakes, cause.Code) && !refusedAtCommit(err)
}

func refusedAtCommit(err error) bool {
	cause, ok := errors.AsType[*api.Error](err)
	return ok && cause.Code == api.Error_REFUSED_AT_COMMIT
}

// tryOnce returns the branch that committed; else one that failed, since it might
// have; else the last to give up by itself.
func (w *workflow) tryOnce(ctx context.Context) *branch {
	w.attempt++
	result, err := client.Run(ctx, w.client, client.Workflow{
		ID: WorkflowID(w.Seed, w.id), Input: w.shape.Name, Scope: w.scope, Branches: len(w.branches), MaxAttempts: 1,
		Observe: client.Observer{
			Beginning: func(t client.Attempt) { w.branches[t.Branch].beginSent = history.Now() },
			Begun:     func(t client.Attempt) { w.branches[t.Branch].beginAcked = history.Now() },
			Ended:     w.ended,
		},
	}, w.function)
	deciding := &w.branches[result.Branch]
	if err == nil {
		return deciding
	}
	for i := range w.branches {
		if b := &w.branches[i]; statusOf(deciding.err) != history.Failed && (statusOf(b.err) == history.Failed || b.ended > deciding.ended) {
			deciding = b
		}
	}
	if deciding.err == nil { // No branch saw the error, so it is Run's own.
		deciding.err, deciding.ended = err, history.Now()
	}
	return deciding
}

func (w *workflow) function(ctx context.Context, tx *client.Tx) (string, error) {
	b := &w.branches[tx.Branch()]
	run, err := b.script.Run(ctx, session{tx}, history.RunID{Attempt: w.attempt, Branch: uint32(tx.Branch()), Run: uint32(tx.Run())})
	if err != nil {
		return "", err
	}
	run.BeginSent, run.BeginAcked, run.Declared = b.beginSent, b.beginAcked, w.declared
	if err := w.log.Run(run); !w.record(err) {
		return "", err
	}
	switch run.Ending {
	case history.Refused:
		return "", errDeclined
	case history.Withdrawn:
		return "", errWithdrawn
	}
	return run.RunID.String(), nil
}

func (w *workflow) ended(attempt client.Attempt, outcome *api.Outcome, err error) {
	b := &w.branches[attempt.Branch]
	b.ended, b.err = history.Now(), err
	if outcome != nil {
		told := OutcomeOf(w.id, outcome)
		told.Attempt, told.Branch, told.At = w.attempt, uint32(attempt.Branch), b.ended
		w.record(w.log.Outcome(told))
	}
}

// OutcomeOf is the history's form of what the runtime has just said of a workflow id.
func OutcomeOf(workflow history.ID, outcome *api.Outcome) history.Outcome {
	told := history.Outcome{Workflow: workflow, Decision: history.Decision(outcome.State), At: history.Now()}
	switch outcome.State {
	case api.Outcome_COMMITTED:
		told.Epoch = outcome.Epoch
		told.Winner, _ = history.ParseRunID(outcome.ResultJson) // The checker reports a winner that is no run.
	case api.Outcome_ABORTED:
		told.Code = outcome.Error.GetCode().String()
	}
	return told
}

func (w *workflow) end(deciding *branch) history.End {
	end := history.End{
		Workflow: w.id, Status: statusOf(deciding.err), At: deciding.ended, Attempts: w.attempt,
		Think: deciding.script.Think, StubWait: deciding.script.StubWait, Waits: deciding.script.Waits,
	}
	for _, b := range w.branches {
		end.Repairs += b.script.Repairs
		end.Rethinks += b.script.Rethinks
		end.RepeatedSteps += b.script.RepeatedSteps
	}
	if end.Status == history.Failed {
		cause, _ := errors.AsType[*api.Error](deciding.err)
		end.Code = cause.GetCode().String()
		slog.Warn("a workflow failed", "workflow", w.id, "shape", w.shape.Name, "attempts", w.attempt, "error", deciding.err)
	}
	return end
}

func statusOf(err error) history.Status {
	switch {
	case err == nil:
		return history.Committed
	case errors.Is(err, errDeclined), refusedAtCommit(err):
		return history.Declined
	case errors.Is(err, errWithdrawn):
		return history.Aborted
	}
	return history.Failed
}

// session is a [Session] on Sluice.
type session struct{ tx *client.Tx }

func (s session) Call(ctx context.Context, tool string, arguments []byte) (Answer, error) {
	told, err := s.tx.Call(client.Repeat(ctx), tool, arguments)
	answer := Answer{Value: told.Value, Refused: told.Kind == api.Answer_REFUSED}
	for _, wait := range told.Waits {
		answer.Waits = append(answer.Waits, Wait{
			Answered: wait.Answered,
			Elapsed:  time.Duration(wait.ElapsedUs) * time.Microsecond,
			Reported: time.Duration(wait.ServiceUs) * time.Microsecond,
		})
	}
	if answer.Refused {
		return answer, nil
	}
	return answer, err
}

func (s session) Fenced() bool { return s.tx.Fenced() }

func (s session) Model(ctx context.Context, name string, think func(context.Context) error) error {
	_, err := client.PureStep(ctx, s.tx, name, nil, func(ctx context.Context) (bool, error) { return true, think(ctx) })
	return err
}
