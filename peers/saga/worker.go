package saga

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// grace is how long after its patience a workflow that is under way may still finish.
const grace = 2 * time.Minute

// Options says how workflows are written.
type Options struct {
	// Locked has a workflow lock all its records before its first step, until it ends.
	Locked bool
	// Transactions has an engine that can do so record each write in the transaction that makes it.
	Transactions bool
}

// Worker is the one process that submits a run's workflows and executes their steps.
type Worker struct {
	Options
	Pools    Pools
	workload *workload.Workload
	seed     uint64
	services *services
	log      *history.WorkerLog
}

// Job is a workflow's input.
type Job struct {
	Index uint64 // of its arrival
	// Locks lists the records to lock, in order, and GiveUp is when to stop waiting for them.
	Locks  []string  `json:",omitempty"`
	GiveUp time.Time `json:",omitzero"`
}

// ID is the job's idempotency key.
func (j Job) ID() string { return fmt.Sprint("w", idOf(j.Index)) }

// Submit starts a workflow on an engine and waits for its result.
type Submit func(context.Context, Job) (Result, error)

// Supports says why a workload cannot be run as a saga, if so.
func Supports(w *workload.Workload) error {
	if len(w.Faults) > 0 {
		return errors.New("faults are not played on the peers")
	}
	if w.HasStandby(workload.Inventory) || w.HasStandby(workload.Ledger) {
		return errors.New("the peers' databases have no standbys")
	}
	if len(w.Outsiders) > 0 && len(w.Databases()) < 2 {
		return errors.New("the peers can share only databases with outsiders")
	}
	for _, space := range w.Keys {
		if space.SoleWriter {
			return fmt.Errorf("keys.%s: the peers have no table for sole_writer", space.Name)
		}
	}
	for name, service := range w.Services {
		if service.Dedupe != workload.DedupeKey || service.Reject > 0 {
			return fmt.Errorf("services.%s: the peers need idempotency keys, and take no holds", name)
		}
	}
	for _, shape := range w.Shapes {
		if shape.Branches > 1 {
			return fmt.Errorf("shape %s: the peers run no branches", shape.Name)
		}
	}
	return nil
}

// NewWorker returns a worker that finds the services at urls, and writes its history to log.
func NewWorker(ctx context.Context, w *workload.Workload, seed uint64, urls map[string]string, log *history.WorkerLog, options Options) (*Worker, error) {
	pools, err := newPools(ctx, w, urls)
	return &Worker{Options: options, Pools: pools, workload: w, seed: seed, services: newServices(w, urls), log: log}, err
}

// Generate submits each arrival at its time, open loop, and returns when all have ended.
func (w *Worker) Generate(ctx context.Context, start time.Time, submit Submit) error {
	open, ctx := errgroup.WithContext(ctx)
	for arrival := range w.workload.Arrivals(w.seed) {
		scheduled := start.Add(arrival.At)
		if err := cluster.Sleep(ctx, time.Until(scheduled)); err != nil {
			return err
		}
		open.Go(func() error { return w.follow(ctx, arrival.Index, scheduled, submit) })
	}
	return open.Wait()
}

// follow writes one workflow's history. Its error is the log's.
func (w *Worker) follow(ctx context.Context, index uint64, scheduled time.Time, submit Submit) error {
	id, plan, job := idOf(index), w.workload.Plan(w.seed, index, 0), Job{Index: index}
	if err := w.log.Arrival(history.Arrival{Workflow: id, Shape: plan.Shape.Name, Scheduled: history.At(scheduled)}); err != nil {
		return err
	}
	if w.Locked {
		job.Locks, job.GiveUp = w.locksOf(plan), scheduled.Add(w.workload.Patience)
	}
	ctx, cancel := context.WithDeadline(ctx, scheduled.Add(w.workload.Patience+grace))
	defer cancel()
	result, err := submit(ctx, job)
	end := history.End{Workflow: id, Status: result.Status, At: history.Now(), Attempts: 1, Think: result.Think, StubWait: result.StubWait}
	switch {
	case err != nil:
		slog.Warn("a workflow failed", "workflow", id, "error", err)
		end.Status, end.Code = history.Failed, "ENGINE"
	case end.Status == history.Failed:
		end.Code = "LOCK_WAIT"
	case end.Status == history.Committed:
		if err := w.log.Outcome(history.Outcome{Workflow: id, Attempt: 1, Decision: history.Commit, Winner: onlyRun, At: end.At}); err != nil {
			return err
		}
	}
	return w.log.End(end)
}

// locksOf lists a plan's records in the one order that all workflows lock in, so that none
// deadlocks. The smallest keyspace is first: the longest wait is then made holding nothing.
// Accounts are not locked, since entries commute and the ledger refuses an overdraft itself.
func (w *Worker) locksOf(plan workload.Plan) []string {
	keys := slices.DeleteFunc(slices.Clone(plan.Keys), func(key string) bool {
		return w.workload.KeyspaceOf(key).Kind != workload.Record
	})
	slices.SortFunc(keys, func(a, b string) int {
		return cmp.Or(cmp.Compare(w.workload.KeyspaceOf(a).Count, w.workload.KeyspaceOf(b).Count), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	})
	return keys
}
