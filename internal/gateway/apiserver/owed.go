package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// homeTimeout keeps a home that is down from hiding what the others owe.
const homeTimeout = 2 * time.Second

func (a admin) ListOwed(ctx context.Context, r *api.ListOwedRequest) (*api.ListOwedResponse, error) {
	outcome, err := a.gateway.Outcome(ctx, &api.GetOutcomeRequest{Workflow: r.Workflow})
	if err != nil {
		return nil, asError(err)
	}
	return typed(a.listOwed(ctx, r.Workflow, outcome))
}

func (a admin) listOwed(ctx context.Context, workflow string, outcome *api.Outcome) (*api.ListOwedResponse, error) {
	cluster, err := a.gateway.LeaderClient.Ask(ctx, &wire.Query{Body: &wire.Query_Status{Status: &api.GetStatusRequest{}}})
	if err != nil {
		return nil, err
	}
	list := new(api.ListOwedResponse)
	for home, reply := range a.askForOwed(ctx, workflow, outcome, len(cluster.Placement.GetHomes())) {
		if reply == nil || reply.Error != nil {
			list.Missing = append(list.Missing, fmt.Sprintf("home %d has not said what it owes", home))
		}
		list.Owed = append(list.Owed, reply.GetOwed()...)
	}
	slices.SortFunc(list.Owed, func(a, b *api.Owed) int { return cmp.Compare(a.Effect, b.Effect) })
	ended := outcome.State == api.Outcome_COMMITTED || outcome.State == api.Outcome_ABORTED
	for _, s := range cluster.Status.GetServices() {
		isOwed := slices.ContainsFunc(list.Owed, func(e *api.Owed) bool { return e.Service == s.Name })
		if (s.LastError != "" || s.SlowedTo != 0) && (isOwed || !ended) {
			list.Services = append(list.Services, s)
		}
	}
	return list, nil
}

// askForOwed returns the replies of the built-in home and of the added ones, with nil for each that is silent.
func (a admin) askForOwed(ctx context.Context, workflow string, outcome *api.Outcome, added int) []*wire.Reply {
	ctx, cancel := context.WithTimeout(ctx, homeTimeout)
	defer cancel()
	replies := make([]*wire.Reply, 1+added)
	var asking sync.WaitGroup
	for home := range replies {
		q := &wire.OwedTo{Workflow: workflow, Home: uint32(home)}
		if outcome.State == api.Outcome_COMMITTED {
			q.Epoch = outcome.Epoch
		}
		asking.Go(func() { replies[home], _ = a.gateway.Confirm(ctx, &wire.Query{Body: &wire.Query_OwedTo{OwedTo: q}}) })
	}
	asking.Wait()
	return replies
}
