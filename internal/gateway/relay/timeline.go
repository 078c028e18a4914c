package relay

import (
	"context"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// The log is the drivers' witness of each database's newest timeline: see losses.Timelines. A driver asks it before it first uses a server.
// That server may be succeeded later, out of this gateway's sight. So the log is asked again before each audit and each snapshot,
// and an audit follows each grant of a lane, and each promotion that a heartbeat tells of.

// oversee tells a database's driver what it needs to know of the cluster.
func (c *Relay) oversee(service *catalog.Service, d driver.Driver) {
	if promotable, ok := d.(driver.Promotable); ok {
		promotable.Consult(c.witnessOf(service))
	}
	if renamable, ok := d.(driver.Renamable); ok && service.Joins {
		renamable.KeepOff(c.ownersBeside(service.Name))
	}
	if replicator, ok := d.(driver.Replicator); ok {
		replicator.AwaitStandbysIf(func() bool { return c.awaitsStandbys(service) })
	}
}

func (c *Relay) witnessOf(service *catalog.Service) driver.Witness {
	return func(ctx context.Context, timeline *wire.Timeline, onlyHost bool) (*wire.Timeline, error) {
		reply, err := c.do(ctx, &wire.Command{Body: &wire.Command_Reached{Reached: &wire.Reached{
			Database: service.Name, Timeline: timeline, Cluster: c.config.ClusterName,
			Url: service.Postgres.URLDigest, OnlyHost: onlyHost, ConfigurationVersion: c.config.Catalog.Version,
		}}})
		return reply.GetTimeline(), err
	}
}

// HearPromotions takes the log's count of them.
func (c *Relay) HearPromotions(count uint64) {
	if c.promotions.Swap(count) != count {
		c.audited.Clear()
	}
}

// checkTimeline is driver.Promotable's, or Done for any other driver.
func (e *retryLoop) checkTimeline(ctx context.Context) driver.Answer {
	if promotable, ok := e.driver.(driver.Promotable); ok {
		return promotable.CheckTimeline(ctx, e.deadline())
	}
	return driver.Answer{Kind: driver.Done}
}
