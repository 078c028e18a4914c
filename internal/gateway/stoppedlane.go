package gateway

import (
	"context"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// PrepareResolution must succeed before an operator's word on a parked effect is logged. If the effect stands for an intent
// of a stopped lane, it closes that lane in its database, and refuses a word that the database then shows to be wrong.
func (g *Gateway) PrepareResolution(ctx context.Context, r *api.ResolveRequest) error {
	if r.Effect == 0 {
		return nil
	}
	reply, err := g.Confirm(ctx, &wire.Query{Body: &wire.Query_StoppedIntent{StoppedIntent: r.Effect}})
	if err != nil || reply.GetStoppedIntent() == nil {
		return err
	}
	applied, failure := g.Relay.CloseLane(ctx, reply.StoppedIntent, reply.ConfigurationVersion)
	switch {
	case failure != nil:
		return failure
	case applied && r.Action != api.ResolveRequest_DONE:
		return api.Errorf(api.Error_INVALID, "service %s has applied this commit, perhaps since you looked, so resolve it as done",
			reply.StoppedIntent.Service)
	}
	return nil
}
