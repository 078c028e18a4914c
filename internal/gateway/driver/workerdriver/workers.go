package workerdriver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

const (
	// Silence is counted in ticks and not by the clock, so a gateway that was paused does not blame its workers.
	tickEvery = 250 * time.Millisecond
	// maxSilentTicks is how long a worker may be silent and still be given calls. Each call that a paused one gets is in doubt.
	maxSilentTicks = 4
	// slotWait is the longest that a call waits here for a slot. The relay then decides whether to ask again.
	slotWait = time.Second
	// retryAfter tells the relay that having no worker is not the call's fault, so the call is never parked for that.
	retryAfter = 50 * time.Millisecond
)

// Log is the gateway's connection to the leader.
type Log interface {
	Do(ctx context.Context, command *wire.Command) (*wire.Reply, error)
	Ask(ctx context.Context, q *wire.Query) (*wire.Reply, error)
	Send(command *wire.Command)
}

// Cluster is what Workers needs of a gateway that has joined.
type Cluster struct {
	// TimeOfDay turns a reading of this machine's clock into the log's time of day, which two gateways have in common. It may be nil.
	TimeOfDay func(time.Time) time.Time

	Gateway uint64
	Log     Log
	Secret  []byte // signs tickets
	Catalog func() *catalog.Catalog
	Homes   func() uint32 // how many added homes Log can reach
}

// Workers is the driver of every hosted service on one gateway. It is safe for concurrent use.
type Workers struct {
	driver.Unsupported
	cluster    Cluster
	life       context.Context
	forwarding forwarding

	mu      sync.Mutex
	hosts   map[*Host]bool
	offered map[function]*offered
	offers  *wire.Offers // nil until some worker has offered a function
	leaving bool
}

// function is a hosted service under one contract.
type function struct {
	service  string
	contract uint64
}

// offered is the workers that may be given a function's calls now.
type offered struct {
	slots []*slots
	freed chan struct{} // nil unless a call waits; is closed when it should look again
}

// New returns Workers to which no worker is connected.
func New() *Workers {
	return &Workers{
		hosts: map[*Host]bool{}, offered: map[function]*offered{},
		forwarding: forwarding{asked: map[uint64]chan *api.Return{}, served: map[forwardID]*served{}},
	}
}

// Start must come before the first worker and the first call. Workers watches its workers until ctx ends.
func (w *Workers) Start(ctx context.Context, cluster Cluster) {
	w.cluster, w.life = cluster, ctx
	go func() {
		ticker := time.NewTicker(tickEvery)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
				w.tick()
				w.forwarding.sweep()
			}
		}
	}()
}

// tick stops using workers that are silent. It hangs up on those that stay so, which ends their invocations,
// and on those whose contracts have been replaced, which then register again and are told the difference.
func (w *Workers) tick() {
	tools := w.cluster.Catalog()
	w.mu.Lock()
	defer w.mu.Unlock()
	for h := range w.hosts {
		h.silent++
		if h.silent == maxSilentTicks+1 {
			w.index()
		}
		if len(h.slots)+len(h.running) > 0 && time.Duration(h.silent)*tickEvery > max(tools.Runtime.Lease, maxSilentTicks*tickEvery) || h.isOutdated(tools) {
			h.stream.HangUp()
		}
	}
}

// index works out who offers what, after any change.
func (w *Workers) index() {
	for _, o := range w.offered {
		o.wake()
	}
	w.offered = map[function]*offered{}
	total := map[string]uint32{}
	for h := range w.hosts {
		if h.silent > maxSilentTicks || w.leaving {
			continue
		}
		for f, s := range h.slots {
			if w.offered[f] == nil {
				w.offered[f] = &offered{}
			}
			w.offered[f].slots = append(w.offered[f].slots, s)
			total[f.service] += uint32(s.limit)
		}
	}
	if w.offers == nil && len(total) == 0 {
		return
	}
	w.offers = &wire.Offers{Number: w.offers.GetNumber() + 1}
	for _, service := range slices.Sorted(maps.Keys(total)) {
		w.offers.Offers = append(w.offers.Offers, &wire.Offer{Service: service, Slots: total[service]})
	}
}

func (o *offered) wake() {
	if o != nil && o.freed != nil {
		close(o.freed)
		o.freed = nil
	}
}

// Offers returns the functions and slots that the gateway's heartbeats report to the log (F2).
func (w *Workers) Offers() *wire.Offers {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.offers
}

// Leave withdraws every offer for good, as the gateway starts to drain.
func (w *Workers) Leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.leaving = true
	w.index()
}

// Send implements driver.Driver.
func (w *Workers) Send(ctx context.Context, deadline time.Time, call *driver.Call) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	r := &request{function: function{call.Tool.Service.Name, call.Tool.Service.Contract}, invocation: w.invocationOf(call, deadline)}
	r.added = call.Tool.Service.AddedIn(call.Arguments)
	r.unkeyed = call.Job != nil && call.Tool.Dedupe == catalog.DedupeNone
	r.again = call.Job != nil && (call.Sends > 0 || call.Job.Effects[0].Grants > 1)
	r.caller, r.awaited = driver.CallerOf(ctx)
	returned, err := w.place(ctx, deadline, r, call.Sends)
	if call.Tool.Checks && err == errNotOffered {
		err = errNobodyChecks
	} else if len(r.added) > 0 && err == errNotOffered {
		err = errNotOfferedAsCalled
	}
	if err != nil {
		return driver.Answer{Kind: driver.Retry, Reason: err.Error(), NotSent: true, RetryAfter: retryAfter}
	}
	return answerOf(returned, call.Tool)
}

// place runs a request here, or forwards it if a workflow waits for it and no worker here offers it.
// Every other resend of a call that hangs in all the workers here is forwarded too, since the outbox does not choose its gateway.
// So is a read while all the workers here are avoided.
func (w *Workers) place(ctx context.Context, deadline time.Time, r *request, sends uint32) (*api.Return, error) {
	if r.awaited && sends%2 == 1 && w.hangsInAll(r) {
		if returned, err := w.forward(ctx, deadline, r); err != errNotOffered {
			return returned, err
		}
	}
	if r.awaited && r.isRead() && w.avoidsAll(r) {
		if returned, err := w.forward(ctx, deadline, r); err != errNotOffered {
			if returned.Invocation == 0 { // no worker there has answered, so those here are no worse
				w.stopAvoiding(r)
			}
			return returned, err
		}
	}
	returned, err := w.run(ctx, r)
	if err == errNotOffered && r.awaited {
		return w.forward(ctx, deadline, r)
	}
	return returned, err
}

func (w *Workers) hangsInAll(r *request) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	o := w.offered[r.function]
	return o != nil && !slices.ContainsFunc(o.slots, func(s *slots) bool { return s.hung(r) == 0 })
}

func (w *Workers) avoidsAll(r *request) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	o := w.offered[r.function]
	return o != nil && !slices.ContainsFunc(o.slots, func(s *slots) bool { return !s.avoided() })
}

func (w *Workers) stopAvoiding(r *request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if o := w.offered[r.function]; o != nil {
		for _, s := range o.slots {
			s.avoidUntil = time.Time{}
		}
	}
}

func (w *Workers) invocationOf(call *driver.Call, deadline time.Time) *api.Invocation {
	invocation := &api.Invocation{
		Name: call.Tool.Name, ArgumentsJson: string(call.Arguments), Key: call.Key, Undo: call.Undo, ResultJson: string(call.Result),
		Complete: call.Tool.Completes,
	}
	if call.Job != nil {
		invocation.Workflow, invocation.Ticket = call.Job.Effects[0].Workflow, w.ticket(call, deadline)
		invocation.CollectionTables = collectionTables(w.cluster.Catalog())
	}
	return invocation
}

func collectionTables(tools *catalog.Catalog) (tables []*api.Invocation_Table) {
	for _, service := range tools.Services {
		for _, records := range service.Postgres.Collections {
			if !records.Documents {
				tables = append(tables, &api.Invocation_Table{Service: service.Name, Name: pgx.Identifier(records.Table.Name).Sanitize()})
			}
		}
	}
	return tables
}

// Check has nothing to find: a worker's declaration is the configuration.
func (w *Workers) Check(context.Context, *catalog.Catalog) []string { return nil }

// Close does nothing, since the streams belong to their server.
func (w *Workers) Close() {}
