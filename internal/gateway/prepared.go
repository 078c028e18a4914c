package gateway

import (
	"context"
	"time"

	"sluice/api"
)

const sweepPreparedEvery = time.Second

// SweepPrepared keeps ending the transactions that relays have left prepared in the databases. It returns when ctx ends.
// A local gateway is no relay, and there may be hundreds, so it leaves this to the others.
func (g *Gateway) SweepPrepared(ctx context.Context) {
	for !g.Local() && g.Relay.Sleep(ctx, sweepPreparedEvery) == nil {
		g.prepared.Store(new(g.Relay.SweepPrepared(ctx)))
		g.Relay.SweepPromises(ctx)
	}
}

// Prepared returns those that the last sweep could not end.
func (g *Gateway) Prepared() []*api.PreparedTransaction {
	if left := g.prepared.Load(); left != nil {
		return *left
	}
	return nil
}
