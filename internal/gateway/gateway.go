package gateway

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/relay"
	"sluice/internal/gateway/run"
	"sluice/internal/gateway/valid"
	"sluice/internal/gateway/view"
	"sluice/internal/replica/health"
	"sluice/internal/transport/wire"
)

// Config is what a Gateway works with.
type Config struct {
	ID uint64 // as the leader client gives it
	// Catalog becomes the cluster's if it has none, and otherwise must be one that it has had.
	// It may be nil. Gateway.Catalog returns the one that is in use.
	Catalog *catalog.Catalog
	// CannotFound is why Catalog must not become a new cluster's, or nil. It may still be one that an older cluster has had.
	CannotFound error
	Drivers     map[string]driver.Driver // for the services of every version, unless Open is set
	// Open returns the drivers for each version of the catalog, as that comes into use.
	Open func(*catalog.Catalog) (map[string]driver.Driver, error)
	// Offers, if set, returns what this gateway's workers offer. It returns the same pointer until that changes.
	Offers       func() *wire.Offers
	LeaderClient run.LeaderClient
	Clock        relay.Clock // nil for the system's
	// Health, if set, returns the verdict on this gateway, and the time by its clock.
	Health func() (health.Verdict, time.Duration)
	// Await, if set, is how a call waits for another of its attempt to close a channel. The simulator has only one thread.
	Await func(<-chan struct{})
	// Identity is random, and becomes the cluster's if this is its first gateway.
	Identity *wire.Identity
	// DetailsByDefault records every workflow's details, unless the configuration says whose.
	DetailsByDefault bool
	// ClusterName is what the gateway was given as --cluster.
	ClusterName string
	// HasTokens says that every workflow id starts with its owner.
	HasTokens bool
	// IsOwner reports whether some token's ids start so. It is nil without tokens.
	IsOwner func(owner string) bool
}

// Gateway is safe for concurrent use.
type Gateway struct {
	Config
	View   view.View
	Runner *run.Runner
	Relay  *relay.Relay
	// WantsCallers is as in the reply to its latest heartbeat batch.
	WantsCallers atomic.Bool

	hosting  hosting
	steps    gatheredSteps
	watches  keptWatches
	prepared atomic.Pointer[[]*api.PreparedTransaction]
	digest   atomic.Pointer[wire.Digest]
	copyOf   *wire.Original // see Inert

	takes atomic.Uint64 // how many it has logged
}

// Join announces a gateway to the cluster, and returns once that is logged. The gateway works until life ends.
func Join(life context.Context, config Config) (*Gateway, error) {
	join := &wire.Join{Identity: config.Identity, Level: wire.Level}
	if config.Catalog != nil && config.CannotFound == nil {
		join.Text, join.Settings = config.Catalog.Text, config.Catalog.Settings()
	}
	if config.Clock == nil {
		config.Clock = relay.SystemClock{}
	}
	sent := config.Clock.Now()
	reply, err := config.LeaderClient.Do(life, &wire.Command{Body: &wire.Command_Join{Join: join}})
	if err != nil {
		return nil, err
	}
	if reply.Error != nil {
		return nil, reply.Error
	}
	if reply.Configuration == nil && config.CannotFound != nil {
		return nil, config.CannotFound
	}
	config.Identity = reply.Identity
	g := &Gateway{Config: config}
	if err := g.startWith(reply.Configuration); err != nil {
		return nil, err
	}
	g.Relay.HearTime(sent, reply.WallMs)
	g.View.Hear(&wire.Reply{ClockUs: reply.ClockUs, Status: reply.Status})
	g.View.Answered(sent)
	g.Runner = run.New(life, run.Config{
		ID: g.ID, LeaderClient: g.LeaderClient, View: &g.View, Relay: g.Relay, Clock: g.Clock, Secret: g.Identity.Secret,
		FlushSteps: g.FlushSteps, Await: g.Await, DetailsByDefault: g.DetailsByDefault, HasTokens: g.HasTokens,
	})
	return g, nil
}

// Local reports whether the gateway runs on a worker's machine, and so is given no deliveries.
func (g *Gateway) Local() bool { return g.ID&wire.LocalGateway != 0 }

// Sick reports whether the gateway is so much slower than the others that they should have all its work.
func (g *Gateway) Sick() bool {
	verdict, now := g.verdict()
	return verdict.State(now) == health.Sick
}

func (g *Gateway) verdict() (_ health.Verdict, now time.Duration) {
	if g.Health == nil {
		return health.Verdict{}, 0
	}
	return g.Health()
}

// Grant takes a new lease for a worker. Only workflows whose ids start with owner may run under it.
func (g *Gateway) Grant(ctx context.Context, worker, owner string) (*api.Lease, error) {
	if err := valid.Name("worker", worker); err != nil {
		return nil, err
	}
	reply, err := g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Grant{Grant: &wire.Grant{Worker: worker, Owner: owner}}})
	if err != nil {
		return nil, err
	}
	return &api.Lease{Id: reply.Lease, ClockUs: reply.ClockUs, Worker: worker, Backlogged: g.anyBacklogged(), CarriesUnset: true,
		Level: g.View.Status().GetLevel(), HasBeenAtLevel3: g.View.Status().GetHasBeenAtLevel3()}, nil
}

// Renewals gives the answer to each heartbeat of a batch, by index.
type Renewals func(int) (*api.Lease, error)

// HeartbeatBatch renews the gateway's lease as a relay, and the given workers'. Call
// it several times a second, without waiting for the last call to return.
// With tokens, owners says who sent each heartbeat. done and wait are as in LeaderClient.Start.
func (g *Gateway) HeartbeatBatch(ctx context.Context, heartbeats []*api.Heartbeat, owners []string, done func(Renewals)) (wait func()) {
	heartbeatBatch := &wire.HeartbeatBatch{Owners: owners, Offers: g.offersToLog(), Level: wire.Level, Digest: g.digest.Load(), Sick: g.Sick()}
	for _, h := range heartbeats {
		heartbeatBatch.Leases, heartbeatBatch.ClocksUs = append(heartbeatBatch.Leases, h.Lease), append(heartbeatBatch.ClocksUs, h.ClockUs)
	}
	sent := g.Clock.Now()
	heartbeatBatch.Errors = g.Relay.TakeErrors(sent)
	heartbeatBatch.Trips = g.Relay.TakeTrips(sent)
	heartbeatBatch.SilentDatabases = append(g.Runner.SilentDatabases(), g.Relay.TakeUnproved()...)
	heartbeatBatch.FullDatabases = g.Relay.TakeFullDatabases()
	g.Relay.MakeRoom(heartbeatBatch.FullDatabases) // which needs no leader
	return g.LeaderClient.Start(ctx, &wire.Command{Body: &wire.Command_HeartbeatBatch{HeartbeatBatch: heartbeatBatch}}, func(reply *wire.Reply, err error) {
		if err == nil {
			g.Relay.HearTime(sent, reply.WallMs)
		}
		renewals := g.pulsed(heartbeatBatch, reply, err)
		if err == nil {
			g.View.Answered(sent)
		}
		done(renewals)
	})
}

func (g *Gateway) pulsed(heartbeatBatch *wire.HeartbeatBatch, reply *wire.Reply, err error) Renewals {
	if reply.GetClockUs() > g.View.ClockUs() {
		g.View.Hear(reply)
		g.Relay.HearStatus(reply.Status)
		g.Relay.HearPromotions(reply.Promotions)
		g.Relay.HearLastStatements(reply.LastStatements)
		g.Relay.HearFloors(reply.Floors)
		g.Relay.MakeRoom(reply.FullDatabases)
		g.digest.Store(reply.Digest)
		g.WantsCallers.Store(reply.WantsCallers)
	}
	backlogged := g.anyBacklogged()
	verdict, now := g.verdict()
	lost := slices.Sorted(slices.Values(reply.GetLostLeases()))
	return func(i int) (*api.Lease, error) {
		_, isLost := slices.BinarySearch(lost, heartbeatBatch.Leases[i])
		_, isStranger := slices.BinarySearch(reply.GetStrangers(), uint32(i)) // which are in order
		switch lease := heartbeatBatch.Leases[i]; {
		case err != nil:
			return nil, err
		case isLost:
			return nil, api.Errorf(api.Error_LEASE_LOST, "lease %d has expired", lease)
		case isStranger:
			return nil, api.Errorf(api.Error_LEASE_LOST, "lease %d is not this caller's", lease)
		default:
			return &api.Lease{
				Id: lease, ClockUs: reply.ClockUs, Backlogged: backlogged, CarriesUnset: true,
				Level: g.View.Status().GetLevel(), HasBeenAtLevel3: g.View.Status().GetHasBeenAtLevel3(),
				Move: verdict.Sheds(now, lease),
			}, nil
		}
	}
}

// Recover gives a pool the jobs that a home has pushed to this gateway, in case the connection dropped some.
// Home 0 is the one that is built into the orderer.
func (g *Gateway) Recover(ctx context.Context, pool *relay.Pool, home uint32) error {
	return pool.Recover(func(take func([]*wire.Job)) error { return g.listJobs(ctx, home, take) })
}

// listJobs stops at the effects that are newer than its first page. Under load there
// is always another, and the next recovery cannot start until this one has ended.
func (g *Gateway) listJobs(ctx context.Context, home uint32, take func([]*wire.Job)) error {
	for after, end := uint64(0), uint64(math.MaxUint64); after < end; {
		// Logged, so that it follows the reports that are on their way.
		page := &wire.Assigned{Gateway: g.ID, After: after, Home: home}
		reply, err := g.Confirm(ctx, &wire.Query{Body: &wire.Query_Assigned{Assigned: page}})
		if err != nil || len(reply.Jobs) == 0 {
			return err
		}
		after, end = reply.Jobs[len(reply.Jobs)-1].Effects[0].Id, min(end, reply.Position)
		take(reply.Jobs)
	}
	return nil
}

// Confirm puts a query through the log, so that the answer cannot come from a deposed leader.
func (g *Gateway) Confirm(ctx context.Context, q *wire.Query) (*wire.Reply, error) {
	return g.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Query{Query: q}})
}

// Ended returns the outcome of an attempt that is not open on this gateway, or nil if it has none.
func (g *Gateway) Ended(ctx context.Context, workflow string, attempt uint32) (*api.Outcome, error) {
	if err := valid.Name("workflow", workflow); err != nil {
		return nil, err
	}
	reply, err := g.Confirm(ctx, &wire.Query{Body: &wire.Query_Peek{Peek: &wire.Attempt{Workflow: workflow, Attempt: attempt}}})
	return reply.GetOutcome(), err
}

// Outcome says what became of a workflow id.
func (g *Gateway) Outcome(ctx context.Context, r *api.GetOutcomeRequest) (*api.Outcome, error) {
	if err := valid.Name("workflow", r.Workflow); err != nil {
		return nil, err
	}
	reply, err := g.Confirm(ctx, &wire.Query{Body: &wire.Query_Outcome{Outcome: r}})
	if reply.GetError() != nil {
		return nil, reply.Error
	}
	return reply.GetOutcome(), err
}

func (g *Gateway) anyBacklogged() bool {
	for _, service := range g.Catalog().Services {
		if g.View.Backlogged(service) != nil {
			return true
		}
	}
	return false
}
