package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice/api"
	"sluice/client"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// With Options.Durable, one process is the caller of every workflow: it submits each by name, and waits for its result.
// No fault hits that process. The workers run whatever the cluster gives them, until the caller has finished.

const (
	workflowName = "bench"
	// slots is so many that a worker is never full.
	slots = 100_000
	// callerFinished is the file, in the run directory, that tells the workers to stop.
	callerFinished = "caller-finished"
)

// callAll submits every arrival, through one client after another.
func (g *generator) callAll(ctx context.Context) {
	var open sync.WaitGroup
	for arrival := range g.Workload.Arrivals(g.Seed) {
		if sleep(ctx, time.Until(g.Start.Add(arrival.At))) != nil {
			break
		}
		open.Go(func() { g.call(ctx, g.clients[g.Workers[arrival.Index%uint64(len(g.Workers))]], arrival) })
	}
	open.Wait()
	_ = sleep(ctx, time.Until(g.Start.Add(g.Workload.Duration()))) // a fault may yet hit an idle worker
	g.record(Dismiss(g.Dir))
}

// Dismiss tells the workers that have this run directory that their caller has finished.
func Dismiss(dir string) error { return os.WriteFile(filepath.Join(dir, callerFinished), nil, 0o644) }

func (g *generator) call(ctx context.Context, c *client.Client, arrival workload.Arrival) {
	id, shape, scheduled := history.ID(arrival.Index+1), g.Workload.Shape(g.Seed, arrival.Index), g.Start.Add(arrival.At)
	if !g.record(g.log.Arrival(history.Arrival{Workflow: id, Shape: shape.Name, Scheduled: history.At(scheduled)})) {
		return
	}
	limited, cancel := context.WithDeadline(ctx, scheduled.Add(hangLimit(g.Workload, shape)))
	defer cancel()
	outcome, err := submitAndAwait(limited, c, client.Submission{Name: workflowName, ID: WorkflowID(g.Seed, id), Input: g.input(arrival)})
	if ctx.Err() != nil {
		return
	}
	end := history.End{Workflow: id, At: history.Now(), Status: statusOfOutcome(outcome)}
	if outcome != nil {
		g.record(g.log.Outcome(OutcomeOf(id, outcome)))
	}
	if end.Status == history.Failed {
		end.Code = outcome.GetError().GetCode().String()
		slog.Warn("a workflow failed", "workflow", id, "shape", shape.Name, "outcome", outcome, "error", err)
		giveUp, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		_, _ = c.Cancel(giveUp, WorkflowID(g.Seed, id), "its caller has given up") // or it could commit after the check
	}
	g.record(g.log.End(end))
}

// input is the arrival's index, or its whole plan for a worker in another language, which makes no draws.
func (g *generator) input(arrival workload.Arrival) any {
	if g.SDK.Interpreted() {
		return g.planLine(arrival)
	}
	return arrival.Index
}

func submitAndAwait(ctx context.Context, c *client.Client, s client.Submission) (*api.Outcome, error) {
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		_, err := c.Submit(ctx, s)
		if err == nil {
			break
		}
		if hint, _ := client.Retryable(err); !curable(err) || sleep(ctx, hint+backoff) != nil {
			return nil, err
		}
	}
	for {
		status, err := c.Status(ctx, s.ID, time.Minute)
		if err != nil || status.Outcome != nil {
			return status.GetOutcome(), err
		}
		if status.State == api.Submission_PARKED {
			return nil, errors.New(status.Reason)
		}
	}
}

// statusOfOutcome goes by the words of a failure, which are all that a caller gets.
func statusOfOutcome(outcome *api.Outcome) history.Status {
	switch reason := outcome.GetError().GetMessage(); {
	case outcome.GetState() == api.Outcome_COMMITTED:
		return history.Committed
	case strings.Contains(reason, errDeclined.Error()), strings.Contains(reason, "CommitRefusedError"), strings.Contains(reason, "its commit is refused"):
		return history.Declined
	case strings.Contains(reason, errWithdrawn.Error()):
		return history.Aborted
	}
	return history.Failed
}

// serve has this process's workers run submitted workflows until the caller has finished.
func (g *generator) serve(ctx context.Context) error {
	servers := make([]*client.Server, len(g.Workers))
	var offering errgroup.Group
	for i, worker := range g.Workers {
		offering.Go(func() (err error) {
			servers[i], err = g.clients[worker].Serve(ctx, map[string]client.Handler{workflowName: {Run: g.runStint}}, slots)
			return err
		})
	}
	err := offering.Wait()
	for err == nil && sleep(ctx, 100*time.Millisecond) == nil {
		if _, missing := os.Stat(filepath.Join(g.Dir, callerFinished)); missing == nil {
			break
		}
	}
	if ctx.Err() != nil {
		g.hangUp() // a process that is killed hands nothing back
	}
	var stopping sync.WaitGroup
	for _, server := range servers {
		if server != nil {
			stopping.Go(server.Stop)
		}
	}
	stopping.Wait()
	return err
}

// runStint runs one attempt of a submitted workflow.
func (g *generator) runStint(ctx context.Context, c *client.Client, submitted client.Workflow) (repeat bool, err error) {
	var arrival workload.Arrival
	if err := json.Unmarshal(submitted.Input.(json.RawMessage), &arrival.Index); err != nil {
		return false, err
	}
	w := g.newWorkflow(c, arrival)
	b, stint := &w.branches[0], history.Stint{Workflow: w.id, Started: history.Now()}
	b.script.Paid = func(step int, took time.Duration) {
		w.record(w.log.Pause(history.Pause{Workflow: w.id, Attempt: w.attempt, Step: uint32(step), Took: took}, g.Exposed))
	}
	submitted.Scope, submitted.Observe = w.scope, client.Observer{
		Beginning: func(t client.Attempt) {
			w.attempt, stint.Attempt, b.beginSent = uint32(t.Number), uint32(t.Number), history.Now()
			w.record(w.log.Stint(stint, g.Exposed))
		},
		Begun: func(client.Attempt) { b.beginAcked = history.Now() },
		Ended: w.ended,
	}
	result, err := client.Run(ctx, c, submitted, w.function)
	if ctx.Err() == nil || errors.Is(context.Cause(ctx), client.ErrStopping) {
		s := b.script
		stint.Over, stint.StubWait, stint.Repairs, stint.Rethinks, stint.Waits = history.Now(), s.StubWait, s.Repairs, s.Rethinks, s.Waits
		w.record(w.log.Stint(stint, g.Exposed))
	}
	if refusedAtCommit(err) {
		err = fmt.Errorf("%w: %w", errDeclined, err)
	}
	if errors.Is(err, errDeclined) || errors.Is(err, errWithdrawn) {
		err = client.Fail(err)
	}
	return result.Repeat, err
}
