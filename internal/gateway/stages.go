package gateway

import (
	"cmp"
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/gateway/valid"
	"sluice/internal/transport/wire"
)

// Signal gives a value to a stage, and returns once the log has decided whether that is the one which the stage sees (W17).
func (g *Gateway) Signal(ctx context.Context, r *api.SignalRequest) (*api.SignalResponse, error) {
	value := cmp.Or(r.ValueJson, "null")
	if len(value) > wire.MaxHeardBytes {
		return nil, api.Errorf(api.Error_TOO_LARGE, "the signal has %d bytes, and the limit is %d", len(value), wire.MaxHeardBytes)
	}
	if err := cmp.Or(valid.Name("workflow", r.Workflow), valid.JSON(g.Catalog(), "value", value)); err != nil {
		return nil, err
	}
	if err := g.checkLeaderBacklog(); err != nil {
		return nil, err
	}
	inexact, exact := g.Runner.InputDigests(r.Workflow, "", value)
	signal := &wire.Signal{ValueJson: value, Digest: cmp.Or(exact, inexact)}
	reply, err := wire.UnlessRefused(g.LeaderClient.Do(ctx, &wire.Command{Attempt: &wire.Attempt{Workflow: r.Workflow, ForSignal: true}, Body: &wire.Command_Signal{Signal: signal}}))
	if err != nil {
		return nil, err
	}
	_, exact = g.Runner.InputDigests(r.Workflow, "", value) // since another gateway may have heard of level 5 first
	result := signal.ResultIn(reply, inexact, exact)
	return &api.SignalResponse{Result: result, Early: result == api.SignalResponse_ACCEPTED && reply.SignalIsEarly}, nil
}

// checkHandlers keeps failures from going round in a circle, and from making names that no worker offers.
func checkHandlers(r *api.Take) *api.Error {
	for _, offer := range r.Offers {
		handler := offer.GetOnFailure()
		if handler == "" {
			continue
		}
		if i := slices.Index(r.Names, handler); i < 0 || i >= len(r.Offers) || r.Offers[i].GetOnFailure() != "" {
			return api.Errorf(api.Error_INVALID, "on_failure names %.100q, which must be another of this worker's workflows, with no on_failure of its own", handler)
		}
	}
	return nil
}
