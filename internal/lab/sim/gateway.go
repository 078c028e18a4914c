package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/relay"
	"sluice/internal/gateway/router"
	gatewayrun "sluice/internal/gateway/run"
	"sluice/internal/transport/wire"
)

const (
	heartbeatBatchEvery    = 125 * ms
	heartbeatBatchPatience = 2 * time.Second
)

// front is one run of a gateway: what packages node and apiserver put around a gateway.Gateway.
type front struct {
	*leaderClient // of the orderer
	router        *router.Router
	gateway       *gateway.Gateway // nil until it has joined
	heartbeats    []heartbeat
	pool          *relay.Pool
	replays       int
	sessions      *sessions // nil unless the store has old primaries
	deliveries    int       // under way
	awaitingCalls int       // how many calls wait for others of their attempts
	addingHome    bool
	offers        *wire.Offers // nil until a worker has connected, with
	offeredSlots  uint32
}

type heartbeat struct {
	*api.Heartbeat
	answer func(*api.Lease, error)
}

func (w *world) startGateway(i int) {
	f := new(front)
	p, id := w.gatewayHosts[i].boot(), w.rand.Uint64()&^wire.LocalGateway|1
	dial := func(home uint32) *leaderClient {
		u := w.dial(p, w.groups[home], id)
		u.onJobs, u.onConnect = f.take, func() { f.recover(home) }
		if w.plan.Pings {
			for _, s := range u.group.sites {
				u.ping(s)
			}
		}
		return u
	}
	f.leaderClient = dial(0)
	f.router = router.New(router.Config{
		Orderer: f.leaderClient, Clock: f,
		Connect: func(home *wire.Home) router.Group { return dial(home.Number) },
		Go:      func(task func()) { w.spawn(p, task) },
	})
	w.fronts[i] = f
	w.spawn(p, f.join)
}

func (f *front) join() {
	w := f.world
	config := gateway.Config{
		ID: f.leaderClient.gateway, Catalog: w.catalog, Drivers: map[string]driver.Driver{}, LeaderClient: f.router, Clock: f,
		Identity: &wire.Identity{Cluster: "sim", Secret: fmt.Append(nil, w.rand.Uint64())},
	}
	for name, s := range w.services {
		config.Drivers[name] = caller{service: s, from: f.host}
		if wire.IsHosted(name) {
			config.Drivers[name] = hostedCaller{caller{service: s, from: f.host}, f}
		}
	}
	config.Offers, config.Await, config.Health = f.offer, f.awaitOtherCall, f.health
	if w.plan.Failovers {
		config.Drivers["store"] = f.replicatedStore()
	}
	config.Open = func(c *catalog.Catalog) (map[string]driver.Driver, error) {
		w.plan.complete(c)
		return config.Drivers, nil
	}
	var err error
	f.gateway, err = gateway.Join(context.Background(), config)
	must(err)
	f.pool = relay.NewPoolOn(f.gateway.Relay, f.deliver)
	for home := range uint32(1 + len(f.router.Homes())) {
		f.recover(home)
	}
	w.every(f.process, heartbeatBatchEvery, f.heartbeatBatch)
	w.spawn(f.process, func() { f.gateway.Runner.FollowWrites(context.Background(), f) })
	if w.plan.Submitted.Keys > 0 {
		w.spawn(f.process, func() { f.gateway.FollowSchedules(context.Background()) })
	}
	if w.plan.Failovers {
		w.spawn(f.process, func() { f.gateway.Relay.AuditDatabases(context.Background(), func(string, int) {}) })
	}
	if w.plan.ReconfigureEvery > 0 {
		must(f.gateway.FollowConfiguration(context.Background(), func(*catalog.Catalog) { w.count("gateway: loaded a new configuration") }))
	}
}

func (f *front) recover(home uint32) {
	if f.pool != nil {
		f.world.spawn(f.process, func() { must(f.gateway.Recover(context.Background(), f.pool, home)) })
	}
}

func (f *front) take(jobs []*wire.Job) {
	f.checkOffered(jobs)
	if f.pool != nil {
		f.pool.Take(jobs)
	}
}

// deliver starts one of the pool's deliveries, for which the pool may have cancelled another.
func (f *front) deliver(delivery func()) {
	f.deliveries++
	f.world.wakeAll(f.process)
	f.world.spawn(f.process, func() {
		delivery()
		f.deliveries--
	})
}

func (f *front) heartbeatBatch() {
	gathered := f.heartbeats
	f.heartbeats = nil
	f.world.spawn(f.process, func() {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		pulsing := f.world.current
		f.world.after(f.process, heartbeatBatchPatience, func() {
			cancel()
			f.world.wake(pulsing)
		})
		var heartbeats []*api.Heartbeat
		for _, h := range gathered {
			heartbeats = append(heartbeats, h.Heartbeat)
		}
		confirmed := f.world.primary.confirmed
		f.gateway.HeartbeatBatch(ctx, heartbeats, nil, func(renewal gateway.Renewals) {
			for i, h := range gathered {
				lease, err := renewal(i)
				if err == nil && f.sessions != nil {
					f.sessions.due = max(f.sessions.due, confirmed)
				}
				h.answer(lease, err)
			}
		})()
	})
}

// session is the gateway's end of a worker's stream.
type session struct {
	*front
	ctx      context.Context
	cancel   context.CancelFunc
	attempts map[uint32]*gatewayrun.Attempt
}

func (f *front) newSession() *session {
	d := &session{front: f, attempts: map[uint32]*gatewayrun.Attempt{}}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d
}

func (d *session) close() {
	d.cancel()
	d.world.wakeAll(d.process)
}

func (d *session) heartbeat(h heartbeat) {
	if h.Lease != 0 {
		d.heartbeats = append(d.heartbeats, h)
		return
	}
	d.world.spawn(d.process, func() { h.answer(d.gateway.Grant(d.ctx, h.Worker, "")) })
}

// response is what any request of an attempt comes back with.
type response struct {
	answer  *api.Answer
	repair  *api.Repair
	outcome *api.Outcome // only once it is decided
	prefix  string       // of placeholders, after a Begin
	err     *api.Error

	submission  *api.Submission
	assignments []*api.Assignment
}

func respond(r response, err error) response {
	if err == nil {
		return r
	}
	if typed, ok := errors.AsType[*api.Error](err); ok {
		return response{err: typed}
	}
	return response{err: api.Errorf(api.Error_UNAVAILABLE, "%v", err)}
}

func (d *session) begin(r *api.BeginRequest) response {
	t, outcome, err := d.gateway.Runner.Begin(d.ctx, r, nil)
	if t != nil {
		d.attempts[r.Attempt] = t
		d.tend(r.Attempt, t)
	}
	return respond(response{outcome: outcome, prefix: d.gateway.Runner.PlaceholderPrefix(r.Workflow)}, err)
}

func (d *session) tend(number uint32, t *gatewayrun.Attempt) {
	d.world.after(d.process, d.gateway.Runner.RefreshEvery(), func() {
		if d.attempts[number] != t || d.ctx.Err() != nil {
			return
		}
		d.world.spawn(d.process, func() {
			if expired := t.Overdue() && (t.Expire(d.ctx) != nil || t.Overdue()); !expired && t.Refresh(d.ctx) {
				d.tend(number, t)
				return
			}
			delete(d.attempts, number)
		})
	})
}

func (d *session) call(r *api.CallRequest) response {
	t := d.attempts[r.Attempt]
	if t == nil {
		return d.absent(r.Workflow, r.Attempt)
	}
	c, err := t.Accept(r)
	if err != nil {
		return respond(response{}, err)
	}
	answered, err := t.Answer(d.ctx, c)
	d.callEnded()
	return d.tidy(r.Attempt, respond(response{answer: answered.GetAnswer(), outcome: answered.GetOutcome()}, err))
}

func (d *session) commit(r *api.CommitRequest) response {
	t := d.attempts[r.Attempt]
	if t == nil {
		return d.absent(r.Workflow, r.Attempt)
	}
	sealed, err := t.Commit(d.ctx, r)
	return d.tidy(r.Attempt, respond(response{repair: sealed.GetRepair(), outcome: sealed.GetOutcome()}, err))
}

func (d *session) abort(r *api.AbortRequest) response {
	abort := d.gateway.Runner.Abort
	if t := d.attempts[r.Attempt]; t != nil && r.Grant == t.Grant() { // otherwise a later grant may have adopted it
		abort = t.Abort
	}
	outcome, err := abort(d.ctx, r)
	return d.tidy(r.Attempt, respond(response{outcome: outcome}, err))
}

func (d *session) tidy(number uint32, r response) response {
	if r.outcome != nil {
		delete(d.attempts, number)
	}
	return r
}

func (d *session) absent(workflow string, number uint32) response {
	outcome, err := d.gateway.Ended(d.ctx, workflow, number)
	if outcome == nil && err == nil {
		err = api.Errorf(api.Error_UNAVAILABLE, "the attempt is not open on this gateway")
	}
	return respond(response{outcome: outcome}, err)
}
