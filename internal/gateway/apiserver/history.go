package apiserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice/api"
)

const (
	maxHistoryParked, maxHistoryResolutions = 100, 1000
	// historyTimeout bounds the wait for a leader, since the details can be shown without one.
	historyTimeout = 3 * time.Second
)

func (a admin) ListHistory(ctx context.Context, r *api.ListHistoryRequest) (*api.ListHistoryResponse, error) {
	if r.LostEffect != 0 {
		return typed(a.listLost(ctx, r))
	}
	return a.History.List(ctx, r)
}

func (a admin) GetHistory(ctx context.Context, r *api.GetHistoryRequest) (*api.History, error) {
	if r.Workflow == "" {
		return nil, api.Errorf(api.Error_INVALID, "workflow is missing")
	}
	var h *api.History
	var reading sync.WaitGroup
	reading.Go(func() { h = a.History.Details(ctx, r.Workflow) })
	present, err := a.presentOf(ctx, r.Workflow)
	reading.Wait()
	h.Late = present.Late
	if h.Outcome, h.Parked, h.Resolutions = present.Outcome, present.Parked, present.Resolutions; err != nil {
		h.Missing = append(h.Missing, "the outcome or the parked effects: "+asError(err).Message)
	}
	a.History.Redact(h)
	return h, nil
}

// presentOf returns what the log has about a workflow now. With an error it has only a part of that.
func (a admin) presentOf(ctx context.Context, workflow string) (h *api.History, err error) {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	h = new(api.History)
	if h.Outcome, err = a.gateway.Outcome(ctx, &api.GetOutcomeRequest{Workflow: workflow}); err != nil {
		return h, err
	}
	parked, err := a.ListParked(ctx, &api.ListParkedRequest{HoldsUpWorkflow: workflow, Limit: maxHistoryParked})
	if h.Parked = parked.GetParked(); err != nil {
		return h, err
	}
	resolved, err := a.ListResolutions(ctx, &api.ListResolutionsRequest{Limit: maxHistoryResolutions})
	h.Resolutions = slices.DeleteFunc(resolved.GetResolutions(), func(r *api.Resolution) bool { return r.Workflow != workflow })
	if err == nil {
		h.Late, err = a.listOwed(ctx, workflow, h.Outcome)
	}
	return h, err
}
