package relay

import (
	"context"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// The log forgets no commit that a listed standby may lack: see txn/losses/standbys.go. Every gateway tells it what they have.

// awaitsStandbys reports whether a database's commits are confirmed only once its standbys have them.
func (c *Relay) awaitsStandbys(service *catalog.Service) bool {
	return !service.Postgres.AcceptsLostCommits || c.heardFloor(service.Name).GetLag() == wire.Floor_TOO_FAR_BEHIND
}

// FollowStandbys returns when ctx ends.
func (c *Relay) FollowStandbys(ctx context.Context) {
	for c.Sleep(ctx, proveEvery) == nil {
		for _, name := range c.databases() {
			if news := c.lookAtStandbys(ctx, name); news != nil {
				_, _ = c.do(ctx, &wire.Command{Body: &wire.Command_Replicated{Replicated: news}}) // the next round says it again
			}
		}
	}
}

// lookAtStandbys returns nil if it has nothing to tell.
func (c *Relay) lookAtStandbys(ctx context.Context, name string) *wire.Replicated {
	db, err := c.database(name)
	replicator, ok := db.Replicated.(driver.Replicator)
	if err != nil || !ok || db.Server() == "" {
		return nil
	}
	lag, sees := c.heardFloor(name).GetLag(), replicator.SeesStandbys()
	switch followed := lag != wire.Floor_NO_STANDBYS; {
	case followed && !sees:
		if audited, _ := c.cleared.Load(name); audited != db.Server() { // it may be the standby, promoted
			return nil
		}
		return &wire.Replicated{Database: name}
	case !followed && sees:
		return &wire.Replicated{Database: name, Last: new(uint64(0))}
	case !followed, lag == wire.Floor_CAUGHT_UP:
		return nil
	}
	// The log is asked first. A standby that then has all of its primary's commits has all of those, or else an audit has named them.
	reply, err := c.askAudit(ctx, &wire.Audit{Database: name, OnlyFloor: true})
	if err != nil {
		return nil
	}
	answer := replicator.AwaitStandbys(ctx, db.deadline())
	if audited, _ := c.cleared.Load(name); answer.Kind != driver.Done || audited != answer.Server || db.checkTimeline(ctx).Kind != driver.Done {
		return nil
	}
	return &wire.Replicated{Database: name, Last: new(reply.Last)}
}
