package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/relay"
	"sluice/internal/transport/wire"
)

// ErrConfiguration marks a gateway that must not serve, because it cannot use the cluster's configuration.
var ErrConfiguration = errors.New("the cluster's configuration cannot be used")

// configureEvery is how often a gateway looks whether it has heard of a new version.
const configureEvery = 20 * time.Millisecond

// configured is what a gateway knows of the cluster's configuration.
type configured struct {
	inUse atomic.Pointer[catalog.Catalog]
	heard atomic.Uint64 // the version in the last heartbeat batch
}

// Catalog returns the latest version of the configuration that this gateway has loaded.
func (g *Gateway) Catalog() *catalog.Catalog {
	if c := g.configured.inUse.Load(); c != nil {
		return c
	}
	return g.Config.Catalog
}

// ErrUnconfigured is what a gateway without a Catalog gets from a new cluster.
var ErrUnconfigured = fmt.Errorf("%w: it has none yet, so start a gateway with --config or --gateway first", ErrConfiguration)

// startWith loads the configuration that the cluster had when the gateway joined.
//
// A file that the cluster never had is another cluster's, or has edits that
// its author believes to be in force. An older one is only out of date.
func (g *Gateway) startWith(c *wire.Configuration) error {
	if c == nil {
		return ErrUnconfigured
	}
	if own := g.Config.Catalog; own != nil {
		digest := wire.TextDigest(own.Text)
		if !slices.ContainsFunc(c.History, func(r *api.Revision) bool { return r.Sha256 == digest }) {
			return fmt.Errorf("%w: --config names a file that this cluster has never had; to change the tools, run "+
				"`sluice config apply FILE --replaces VERSION`, or to use them as they are, give --gateway in place of --config", ErrConfiguration)
		}
	}
	tools, drivers, err := g.load(c)
	if err != nil {
		return err
	}
	g.Relay = relay.New(relay.Config{Catalog: tools, Drivers: drivers, Log: g.LeaderClient, Clock: g.Clock, Cluster: g.Identity.Cluster, AtLevel: g.atLevel})
	g.configured.inUse.Store(tools)
	return nil
}

func (g *Gateway) load(c *wire.Configuration) (tools *catalog.Catalog, drivers map[string]driver.Driver, err error) {
	tools, drivers = g.Config.Catalog, g.Drivers
	if tools == nil || tools.Text != c.Text || len(c.Declarations) > 0 {
		tools, err = catalog.ParseWith(fmt.Sprint("version ", c.Version), []byte(c.Text), c.Declarations)
	}
	if err == nil && g.Open != nil {
		drivers, err = g.Open(tools)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w on this gateway: %w", ErrConfiguration, err)
	}
	return tools.At(c), drivers, nil
}

// FollowConfiguration loads each new version, and tells changed. It returns when ctx
// ends, or with ErrConfiguration, and then the gateway must stop.
func (g *Gateway) FollowConfiguration(ctx context.Context, changed func(*catalog.Catalog)) error {
	for g.Relay.Sleep(ctx, configureEvery) == nil {
		if level := g.status.Load().GetLevel(); level > wire.Level { // it was paused or cut off at the switch
			return fmt.Errorf("%w: %w", ErrConfiguration, &wire.LevelError{InForce: level, Newest: wire.Level})
		}
		if g.configured.heard.Load() <= g.Catalog().Version {
			continue
		}
		c, err := g.Configuration(ctx)
		if err != nil {
			return err
		}
		tools, drivers, err := g.load(c)
		if err != nil {
			return err
		}
		g.Relay.Reconfigure(tools, drivers) // first, so that no call is bound to a service that has no driver
		g.configured.inUse.Store(tools)
		changed(tools)
	}
	return ctx.Err()
}

// Configuration returns the cluster's present configuration.
func (g *Gateway) Configuration(ctx context.Context) (*wire.Configuration, error) {
	reply, err := g.Confirm(ctx, &wire.Query{Body: &wire.Query_Configuration{Configuration: &api.GetConfigurationRequest{}}})
	return reply.GetConfiguration(), err
}

// atLevel reports whether a protocol level was in force at the last heartbeat.
func (g *Gateway) atLevel(level uint32) bool { return g.status.Load().GetLevel() >= level }

// Level returns the protocol level that is in force. The level in the last heartbeat may be too old to refuse anything by.
func (g *Gateway) Level(ctx context.Context) (uint32, error) {
	if level := g.status.Load().GetLevel(); level >= wire.Level { // it never falls
		return level, nil
	}
	reply, err := g.Confirm(ctx, &wire.Query{Body: &wire.Query_Status{Status: &api.GetStatusRequest{}}})
	return reply.GetStatus().GetLevel(), err
}

// rebind binds a run's calls to the catalog that is in use, and returns its version. A call whose
// tool has other terms now gets another name, so its read or its reversible call is made again.
func (t *Attempt) rebind() (version uint64) {
	tools := t.gateway.Catalog()
	for _, c := range t.calls {
		t.rebindCall(c, tools)
	}
	t.dropOutdatedBases(tools)
	return tools.Version
}

// rebindCall returns what takes c's place in its run.
func (t *Attempt) rebindCall(c *Call, tools *catalog.Catalog) *Call {
	if c.version == tools.Version {
		return c
	}
	rebound := *c // whoever answers c may be reading it
	t.bind(&rebound, tools)
	rebound.named = false
	t.calls[c.index] = &rebound
	t.forgetNamesAfter(c.index)
	return &rebound
}

// A gateway hears of a new version only with its next heartbeat, so it asks the leader before it calls a call invalid (I30):
//
//	a worker declares a tool through gateway 1, and submits a workflow that calls it
//	gateway 2 says that there is no such tool, and the workflow fails for good, or commits on that answer

// bindToLatest returns what takes the place of a call that is about to be answered.
func (t *Attempt) bindToLatest(ctx context.Context, c *Call) (*Call, error) {
	if c.invalid == nil || t.outcome != nil {
		return c, nil
	}
	if err := t.awaitLatestConfiguration(ctx); err != nil {
		return c, err
	}
	return t.rebindCall(c, t.gateway.Catalog()), nil
}

// rebindToLatest is rebind before a review, which would tell the workflow of a call that has become invalid.
func (t *Attempt) rebindToLatest(ctx context.Context) (version uint64, err error) {
	version = t.rebind()
	if !slices.ContainsFunc(t.calls, func(c *Call) bool { return c.invalid != nil && c.told.kind() != failedTag }) {
		return version, nil
	}
	err = t.awaitLatestConfiguration(ctx)
	return t.rebind(), err
}

func (t *Attempt) awaitLatestConfiguration(ctx context.Context) error {
	q := &wire.Query{VersionOnly: true, Body: &wire.Query_Configuration{Configuration: &api.GetConfigurationRequest{}}}
	reply, err := t.await(func() (*wire.Reply, error) { return t.gateway.Confirm(ctx, q) })
	if err != nil {
		return err
	}
	return t.awaitConfiguration(ctx, reply.ConfigurationVersion)
}

// correctDescriptions adds to a repair each call whose tool uses records otherwise than its worker took it to. An answer
// cannot tell the worker in time, since a call is bound anew at each seal:
//
//	a function sets a count to 50, and calls a statement that is listed as using no records     so the write waits until it returns
//	the statement has been changed to take one from that count                                  the write would undo that
func (t *Attempt) correctDescriptions(repair *api.Repair, reliedOn []*api.Tool) {
	if len(reliedOn) == 0 {
		return
	}
	described := map[string]*api.Tool{}
	for _, tool := range reliedOn {
		described[tool.Name] = tool
	}
	for _, c := range t.calls {
		if c.invalid != nil || c.Tool.Collection() == "" {
			continue
		}
		old := described[c.asked.tool]
		if old == nil || old.Collection == c.Tool.Collection() && old.Tier == c.Tool.Tier.String() {
			continue
		}
		delete(described, c.asked.tool)
		repair.Tools = append(repair.Tools, c.Tool.Describe())
		i, listed := slices.BinarySearchFunc(repair.Changes, uint32(c.index), func(change *api.Change, index uint32) int {
			return cmp.Compare(change.Index, index)
		})
		if !listed {
			repair.Changes = slices.Insert(repair.Changes, i, &api.Change{
				Index: uint32(c.index), Tool: c.Tool.Name, ArgumentsJson: string(c.Arguments),
				Description: fmt.Sprintf("%s has been configured anew, and the records that it uses may differ.", c.Tool.Name),
			})
		}
	}
}

// dropOutdatedBases forgets the records of each collection that has changed since they may have been loaded. Their
// positions do not show that: a gateway that is behind loads from the old table after the log has made the change.
func (t *Attempt) dropOutdatedBases(tools *catalog.Catalog) {
	if t.basesSince >= tools.Version {
		return
	}
	maps.DeleteFunc(t.bases, func(resource string, _ *base) bool {
		collection, _, _ := strings.Cut(resource, "/")
		return !tools.Honors(wire.RecordsRoute(collection), t.basesSince)
	})
	t.forgetListings(func(s *wire.Search) bool { return !tools.Honors(wire.RecordsRoute(s.Collection), t.basesSince) })
	t.basesSince = tools.Version
}

func (t *Attempt) awaitConfiguration(ctx context.Context, version uint64) (err error) {
	for t.gateway.Catalog().Version < version && err == nil {
		t.unlocked(func() { err = t.gateway.Relay.Sleep(ctx, configureEvery) })
	}
	if err != nil {
		return unavailable(err)
	}
	return nil
}

// AwaitEarlierCommits returns once no workflow can commit under a configuration before a version. A workflow that waits for
// its decider can, since its request may have taken effect. If that lasts for some seconds, the error names it.
func (g *Gateway) AwaitEarlierCommits(ctx context.Context, version uint64) error {
	const patience, every = 5 * time.Second, 50 * time.Millisecond
	for waited := time.Duration(0); ; waited += every {
		committing, err := g.committingBefore(ctx, version)
		if err != nil || len(committing) == 0 {
			return err
		}
		if waited >= patience {
			return api.Errorf(api.Error_FAILED, "version %d is in force, but workflows such as %q had begun to commit under an earlier one, "+
				"and still may once their deciding service answers or an operator resolves them: apply the same file again to see whether "+
				"they have ended", version, committing)
		}
		if err := g.Relay.Sleep(ctx, every); err != nil {
			return err
		}
	}
}

func (g *Gateway) committingBefore(ctx context.Context, version uint64) (workflows []string, err error) {
	reply, err := g.Confirm(ctx, &wire.Query{
		VersionOnly: true, CommittingBefore: version, Body: &wire.Query_Configuration{Configuration: &api.GetConfigurationRequest{}},
	})
	return reply.GetCommittingBefore(), err
}
