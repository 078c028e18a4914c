package gateway

import (
	"context"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// PrepareResolution must succeed before an operator's word on a parked effect is logged. If the effect stands for an intent
// of a stopped lane, it closes that lane in its database, and refuses a word that the database then shows to be wrong.
// The retry of a lost commit is made here and now, and leaves nothing to log.
func (g *Gateway) PrepareResolution(ctx context.Context, r *api.ResolveRequest) (resolved bool, _ error) {
	if r.Effect == 0 {
		return false, nil
	}
	reply, err := g.Confirm(ctx, &wire.Query{Body: &wire.Query_StoppedIntent{StoppedIntent: r.Effect}})
	if lost := reply.GetParked(); len(lost) > 0 && r.Round == lost[0].Round() {
		switch e := lost[0]; {
		case r.Action == api.ResolveRequest_RETRY:
			return true, g.retryLost(ctx, e, r)
		case r.Action == api.ResolveRequest_DONE && e.Links.Lost.Older != nil:
			return false, g.Relay.LeaveNumberedReceipt(ctx, e)
		case r.Action == api.ResolveRequest_DONE && e.Workflow != "" && !e.Links.Lost.Surplus:
			return false, g.Relay.LeaveReceipts(ctx, e.Id, []string{e.Service}, e.Links.Lost, r.ResultJson)
		}
	}
	if databases := reply.GetMendedDatabases(); len(databases) > 0 && r.Action == api.ResolveRequest_DONE {
		return false, g.Relay.LeaveMendingReceipts(ctx, r.Effect, databases)
	}
	if err != nil || reply.GetStoppedIntent() == nil {
		return false, err
	}
	applied, failure := g.Relay.CloseLane(ctx, reply.StoppedIntent, reply.ConfigurationVersion)
	switch {
	case failure != nil:
		return false, failure
	case applied && r.Action != api.ResolveRequest_DONE:
		return false, api.Errorf(api.Error_INVALID, "service %s has applied this commit, perhaps since you looked, so resolve it as done",
			reply.StoppedIntent.Service)
	case r.Action == api.ResolveRequest_DONE:
		intent := reply.StoppedIntent
		made := &wire.Confirmed{Lane: intent.Service, Incarnation: intent.Incarnation, Number: intent.Number}
		return false, g.Relay.LeaveReceipts(ctx, r.Effect, intent.Databases, made, "")
	}
	return false, nil
}

func (g *Gateway) retryLost(ctx context.Context, e *wire.Effect, r *api.ResolveRequest) error {
	counts, err := g.Relay.Replay(ctx, e.Service, r)
	if err == nil && counts.Kept > 0 {
		return api.Errorf(api.Error_INVALID, "effect %d cannot be replayed, and stays parked with the reason", e.Id)
	}
	return err
}
