package run

import (
	"container/list"
	"context"
	"maps"
	"slices"
	"sync"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A database that freezes while its lane is empty keeps no intent waiting, so only the gateways can notice (P17). Otherwise:
//
//	submitted workflows wait in their first reads, until retry_timeout     they take every slot of their workers
//	workflows that need no database wait for those slots
//
// So a heartbeat names the databases that keep such reads waiting, and the log has their lanes probe them (txn/intents/probe.go).
// Once a lane has closed, those reads give way, and their workflows wait without a worker.

// silentAfterUs is how long a database may answer none of the reads.
const silentAfterUs = 500_000

// laneReads is the submitted workflows' reads that wait for databases.
type laneReads struct {
	mu        sync.Mutex
	byService map[string]*waitingReads
}

type waitingReads struct {
	interrupts list.List // a context.CancelFunc for each
	sinceUs    int64     // none has been answered since
}

// enter returns what to call when the read has ended.
func (r *laneReads) enter(service string, nowUs int64, interrupt context.CancelFunc) (leave func(answeredUs int64)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byService == nil {
		r.byService = map[string]*waitingReads{}
	}
	if r.byService[service] == nil {
		r.byService[service] = &waitingReads{}
	}
	w := r.byService[service]
	if w.interrupts.Len() == 0 {
		w.sinceUs = nowUs
	}
	element := w.interrupts.PushBack(interrupt)
	return func(answeredUs int64) {
		r.mu.Lock()
		defer r.mu.Unlock()
		w.interrupts.Remove(element)
		w.sinceUs = max(w.sinceUs, answeredUs)
	}
}

// SilentDatabases returns the databases that keep reads waiting, and interrupts the reads of those whose lanes are closed.
func (rn *Runner) SilentDatabases() []string {
	return rn.laneReads.silent(rn.View.ClockUs(), rn.View.ClosedLanes())
}

func (r *laneReads) silent(nowUs int64, closed []string) (services []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, service := range slices.Sorted(maps.Keys(r.byService)) {
		w := r.byService[service]
		if w.interrupts.Len() == 0 || nowUs-w.sinceUs < silentAfterUs {
			continue
		}
		services = append(services, service)
		if slices.Contains(closed, service) {
			for element := w.interrupts.Front(); element != nil; element = element.Next() {
				element.Value.(context.CancelFunc)()
			}
		}
	}
	return services
}

// readService is callService for a read that may give way. If the log lets its attempt go on after all, it is made again, to its end.
func (t *Attempt) readService(ctx context.Context, c *Call, read func(context.Context) ([]*api.ServiceWait, *api.Error)) error {
	under := func(ctx context.Context) error {
		ctx = t.asHolder(ctx, c.Tool.Service.Name)
		return t.callService(ctx, c, func() ([]*api.ServiceWait, *api.Error) { return read(ctx) })
	}
	rn, service := t.runner, c.Tool.Service.Name
	if t.id.Grant == 0 || t.run > 1 || t.adopted || t.sealed || !c.Tool.Service.HasLane || !c.needsLane(service) {
		return under(ctx)
	}
	interruptible, interrupt := context.WithCancel(ctx)
	defer interrupt()
	leave := rn.laneReads.enter(service, rn.View.ClockUs(), interrupt)
	err := under(interruptible)
	if err == nil {
		leave(rn.View.ClockUs())
		return nil
	}
	leave(0)
	if interruptible.Err() == nil || ctx.Err() != nil {
		return err
	}
	if _, err := t.log(ctx, &wire.Command{Body: &wire.Command_UseLane{UseLane: service}}); err != nil {
		return err
	}
	return under(ctx)
}
