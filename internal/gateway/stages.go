package gateway

import (
	"cmp"
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

const maxChildren = 256

// Signal gives a value to a stage, and returns once the log has decided whether that is the one which the stage sees (W17).
func (g *Gateway) Signal(ctx context.Context, r *api.SignalRequest) (*api.SignalResponse, error) {
	value := cmp.Or(r.ValueJson, "null")
	if len(value) > wire.MaxHeardBytes {
		return nil, api.Errorf(api.Error_TOO_LARGE, "the signal has %d bytes, and the limit is %d", len(value), wire.MaxHeardBytes)
	}
	if err := cmp.Or(checkName("workflow", r.Workflow), g.checkJSON("value", value), g.requireStages()); err != nil {
		return nil, err
	}
	if err := g.checkLeaderBacklog(); err != nil {
		return nil, err
	}
	signal := &wire.Signal{ValueJson: value, Digest: g.inputDigest(r.Workflow, "", value)}
	reply, err := g.LeaderClient.Do(ctx, &wire.Command{Attempt: &wire.Attempt{Workflow: r.Workflow}, Body: &wire.Command_Signal{Signal: signal}})
	switch {
	case err != nil:
		return nil, err
	case reply.Error != nil:
		return nil, reply.Error
	}
	return &api.SignalResponse{Result: signal.ResultIn(reply)}, nil
}

// checkAfter checks what a submission waits for, as far as that does not depend on who makes it.
func (g *Gateway) checkAfter(r *api.SubmitRequest) *api.Error {
	switch {
	case api.After_name[int32(r.After)] == "":
		return api.Errorf(api.Error_INVALID, "after must be SIGNAL, EFFECTS or CHILDREN")
	case len(r.Children) > 0 && r.After != api.After_CHILDREN:
		return api.Errorf(api.Error_INVALID, "children go only with after CHILDREN")
	case r.After == api.After_NOTHING && r.TimeoutMs != 0:
		return api.Errorf(api.Error_INVALID, "a submission's timeout goes only with after. To limit its attempts, declare the workflow with one")
	case r.After == api.After_NOTHING:
		return nil
	case r.DelayMs != 0 || r.AtMs != 0:
		return api.Errorf(api.Error_INVALID, "a submission with after has no delay or time to start at: give it a timeout")
	case r.TimeoutMs < 0 || r.TimeoutMs > maxDelayMs:
		return api.Errorf(api.Error_INVALID, "timeout_ms must be from 0 to a hundred years")
	case len(r.Children) > maxChildren:
		return api.Errorf(api.Error_TOO_LARGE, "%s waits for %d children, and the limit is %d: join them in groups", r.Name, len(r.Children), maxChildren)
	}
	return g.requireStages()
}

// checkStageInRun checks a submission against those that its run has made before it.
func checkStageInRun(r *api.SubmitRequest, earlier []*api.SubmitRequest) *api.Error {
	hearsEffects := func(r *api.SubmitRequest) bool { return r.After == api.After_EFFECTS }
	if hearsEffects(r) && slices.ContainsFunc(earlier, hearsEffects) {
		return api.Errorf(api.Error_INVALID, "only one of a run's submissions may be after EFFECTS, or two might make up for one refusal")
	}
	if len(r.Children) == 0 {
		return nil
	}
	known := make(map[string]bool, len(earlier))
	for _, other := range earlier {
		known[other.Workflow] = true
	}
	for _, child := range r.Children {
		if !known[child] {
			return api.Errorf(api.Error_INVALID, "%s waits for %.300q, which this run has not submitted before it, or lists that twice", r.Name, child)
		}
		delete(known, child)
	}
	return nil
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
