package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice/api"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/load"
	"sluice/internal/lab/workload"
)

const (
	// stallLimit is how long a drain may go without progress. It outlasts a lease, a
	// late request and the wait before a lookup.
	stallLimit = 90 * time.Second
	// quietLimit is how long the relays must be idle before all that is still owed
	// is taken to be behind a parked effect. The checker verifies that it is.
	quietLimit = 6 * time.Second
)

func newManifest(setup Setup, w *workload.Workload, claims string, start time.Time) history.Manifest {
	m := history.Manifest{
		Workload: w.Name, Seed: setup.Seed, Scale: setup.Scale, For: setup.For, Ramp: setup.Ramp, Inventory: w.Store,
		Cores: runtime.NumCPU(), Claims: claims, SDK: string(setup.SDK), Durable: w.Durable, Chains: w.Chains, RTT: w.RTT, Start: history.At(start),
	}
	if setup.For > 0 {
		m.Notes = append(m.Notes, fmt.Sprintf("the load was cut short after %v, and its first %v are the warm-up", setup.For, w.Warmup))
	}
	return m
}

// settle notes in the manifest what the cluster fails to do. Its error is the lab's own.
func settle(ctx context.Context, admin *cluster.Admin, stubs Stubs, dir string, seed uint64, manifest *history.Manifest) error {
	stuck, err := drain(ctx, admin, stubs)
	if err != nil {
		return err
	}
	if stuck != "" {
		manifest.Stuck = append(manifest.Stuck, stuck)
	}
	unfinished, err := history.Unfinished(dir)
	if err != nil {
		return err
	}
	if err := askOutcomes(ctx, admin, dir, seed, unfinished); err != nil {
		manifest.Stuck = append(manifest.Stuck, fmt.Sprint("outcomes were left unsettled: ", err))
	}
	if manifest.Parked, err = listParked(ctx, admin); err != nil {
		manifest.Stuck = append(manifest.Stuck, fmt.Sprint("the parked effects could not be listed: ", err))
	}
	return nil
}

// backlog is what the cluster has left to do.
type backlog struct{ open, owed, inFlight, parked uint64 }

func backlogOf(status *api.Status) backlog {
	b := backlog{open: status.Open, parked: status.Parked}
	for _, service := range status.Services {
		b.owed += service.Owed
		b.inFlight += service.InFlight
	}
	return b
}

// drainWatch judges a drain from one look at the backlog after another.
type drainWatch struct {
	last, least      backlog
	progressed, busy time.Time
}

func newDrainWatch(now time.Time) *drainWatch {
	return &drainWatch{least: backlog{open: ^uint64(0)}, progressed: now, busy: now}
}

// look reports whether nothing is left, except what is parked or behind it.
// Only a new low counts as progress, so a drain that goes in circles stalls too.
func (d *drainWatch) look(b backlog, now time.Time) (drained bool) {
	if b.open < d.least.open || b.open == d.least.open && b.owed < d.least.owed {
		d.least, d.progressed = b, now
	}
	if b != d.last || b.inFlight > 0 {
		d.last, d.busy = b, now
	}
	return b.open == 0 && (b.owed == 0 || b.parked > 0 && now.Sub(d.busy) >= quietLimit)
}

func (d *drainWatch) stalled(now time.Time) bool { return now.Sub(d.progressed) > stallLimit }

// drain waits until the cluster has nothing to do and no request can still land
// on a stub. If that stops coming nearer, it says what was left.
func drain(ctx context.Context, admin *cluster.Admin, stubs Stubs) (stuck string, err error) {
	watch := newDrainWatch(time.Now())
	for {
		status, statusErr := admin.Status(ctx)
		pending, err := stubs.Pending(ctx) // Second, so that it covers all that the status saw sent.
		if err != nil {
			return "", err
		}
		if statusErr == nil && watch.look(backlogOf(status), time.Now()) && pending == 0 {
			return "", nil
		}
		if watch.stalled(time.Now()) {
			left := fmt.Sprintf("%d attempts open, %d effects owed, %d parked, %d requests pending", watch.last.open, watch.last.owed, watch.last.parked, pending)
			if statusErr != nil {
				left = statusErr.Error()
			}
			return fmt.Sprintf("the drain made no progress for %v: %s", stallLimit, left), nil
		}
		if err := cluster.Sleep(ctx, 100*time.Millisecond); err != nil {
			return "", err
		}
	}
}

func askOutcomes(ctx context.Context, admin *cluster.Admin, dir string, seed uint64, workflows []history.ID) (err error) {
	log, err := history.CreateWorkerLog(dir, "settled")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(64)
	for _, workflow := range workflows {
		asking.Go(func() error {
			outcome, err := insist(ctx, func() (*api.Outcome, error) { return admin.Outcome(ctx, load.WorkflowID(seed, workflow)) })
			if err != nil {
				return err
			}
			return log.Outcome(load.OutcomeOf(workflow, outcome))
		})
	}
	return asking.Wait()
}

// insist repeats a question for long enough to outlast an election.
func insist[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	const patience = 15 * time.Second
	for start := time.Now(); ; {
		answer, err := ask()
		if err == nil || time.Since(start) > patience || cluster.Sleep(ctx, 100*time.Millisecond) != nil {
			return answer, err
		}
	}
}

func listParked(ctx context.Context, admin *cluster.Admin) ([]history.Parked, error) {
	listed, err := insist(ctx, func() ([]*api.Parked, error) { return admin.Parked(ctx) })
	var parked []history.Parked
	for _, p := range listed {
		parked = append(parked, history.Parked{
			Service: p.Service, Tool: p.Tool, Arguments: p.ArgumentsJson,
			Compensation: p.Compensation, InDoubt: p.InDoubt, Reason: p.Reason,
		})
	}
	return parked, err
}
