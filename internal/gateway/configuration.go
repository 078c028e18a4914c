package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/relay"
	"sluice/internal/gateway/view"
	"sluice/internal/transport/wire"
)

// ErrConfiguration marks a gateway that must not serve, because it cannot use the cluster's configuration.
var ErrConfiguration = errors.New("the cluster's configuration cannot be used")

// Catalog returns the latest version of the configuration that this gateway has loaded.
func (g *Gateway) Catalog() *catalog.Catalog {
	if c := g.View.Catalog(); c != nil {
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
	if c.IsInherited() && c.Original.Name != g.ClusterName {
		g.copyOf = c.Original
	}
	tools, drivers, err := g.load(c)
	if err != nil {
		return err
	}
	g.Relay = relay.New(relay.Config{
		Catalog: tools, Drivers: drivers, Log: g.LeaderClient, Clock: g.Clock,
		Cluster: g.Identity.Cluster, ClusterName: g.ClusterName, AtLevel: g.View.AtLevel,
	})
	g.View.Use(tools)
	return nil
}

func (g *Gateway) load(c *wire.Configuration) (tools *catalog.Catalog, drivers map[string]driver.Driver, err error) {
	tools, drivers = g.Config.Catalog, g.Drivers
	if tools == nil || tools.Text != c.Text || len(c.Declarations) > 0 {
		tools, err = catalog.ParseWith(fmt.Sprint("version ", c.Version), []byte(c.Text), c.Declarations)
	}
	if err == nil && g.inertAt(c.Version) != nil {
		drivers = inertDrivers(tools, g.inertAt(c.Version))
	} else if err == nil && g.Open != nil {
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
	for g.Relay.Sleep(ctx, view.ConfigureEvery) == nil {
		if level := g.View.Status().GetLevel(); level > wire.Level { // it was paused or cut off at the switch
			return fmt.Errorf("%w: %w", ErrConfiguration, &wire.LevelError{InForce: level, Newest: wire.Level})
		}
		if g.View.LatestVersion() <= g.Catalog().Version {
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
		g.View.Use(tools)
		changed(tools)
	}
	return ctx.Err()
}

// Configuration returns the cluster's present configuration.
func (g *Gateway) Configuration(ctx context.Context) (*wire.Configuration, error) {
	reply, err := g.Confirm(ctx, &wire.Query{Body: &wire.Query_Configuration{Configuration: &api.GetConfigurationRequest{}}})
	return reply.GetConfiguration(), err
}

// Level returns the protocol level that is in force. The level in the last heartbeat may be too old to refuse anything by.
func (g *Gateway) Level(ctx context.Context) (uint32, error) {
	if level := g.View.Status().GetLevel(); level >= wire.Level { // it never falls
		return level, nil
	}
	reply, err := g.Confirm(ctx, &wire.Query{Body: &wire.Query_Status{Status: &api.GetStatusRequest{}}})
	return reply.GetStatus().GetLevel(), err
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
