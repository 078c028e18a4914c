package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

const (
	defaultLimit, maxLimit = 100, 1000
	askTimeout             = 5 * time.Second
	cursorFormat           = "%d.%d.%d" // the time, the epoch and the era
)

// List asks the leader of each group for its newest decisions, and merges them. It fails only if none answers.
func (k *Keeper) List(ctx context.Context, r *api.ListHistoryRequest) (*api.ListHistoryResponse, error) {
	search, err := searchFor(r)
	if err != nil {
		return nil, err
	}
	groups, _ := k.config.Groups()
	replies, failures := make([]*wire.HistoryReply, len(groups)), make([]error, len(groups))
	var asking sync.WaitGroup
	for i, group := range groups {
		asking.Go(func() {
			replies[i], failures[i] = ask(ctx, group, group.Leader(), &wire.HistoryRequest{Search: search})
		})
	}
	asking.Wait()
	response := &api.ListHistoryResponse{}
	for home, err := range failures {
		if err != nil {
			response.Missing = append(response.Missing, fmt.Sprintf("%s: %v", groupName(home), err))
		}
	}
	if len(response.Missing) == len(groups) {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "the history cannot be read: %s", strings.Join(response.Missing, "; "))
	}
	listed, stoppedAt := merge(replies, int(r.Limit))
	if stoppedAt != nil {
		response.Cursor, response.SearchedToMs = fmt.Sprintf(cursorFormat, stoppedAt.WallMs, stoppedAt.Epoch, stoppedAt.GetEra()), stoppedAt.WallMs
	}
	response.Finished = describeAll(listed, k.config.Catalog())
	return response, nil
}

func searchFor(r *api.ListHistoryRequest) (*wire.HistorySearch, error) {
	r.Limit = min(cmp.Or(r.Limit, defaultLimit), maxLimit)
	before := &wire.HistoryCursor{WallMs: cmp.Or(r.UntilMs, math.MaxInt64)}
	if _, known := api.ListHistoryRequest_State_name[int32(r.State)]; !known {
		return nil, api.Errorf(api.Error_INVALID, "state must be COMMITTED, ABORTED, DECLINED or FAILED")
	}
	if r.Cursor != "" {
		before.Era = new(uint32) // an older release's cursor has none
		if n, _ := fmt.Sscanf(r.Cursor, cursorFormat, &before.WallMs, &before.Epoch, before.Era); n < 2 {
			return nil, api.Errorf(api.Error_INVALID, "cursor must be that of an earlier response")
		}
	}
	return &wire.HistorySearch{Filter: r, Before: before}, nil
}

// merge returns the newest of the groups' decisions, and where the next page starts, if there may be one.
// It goes no further back than the group that has searched least far. Otherwise:
//
//	home 1 has searched back to 12:00, and home 2 to 11:00     the page ends with a decision of 11:30
//	the next page starts there                                 home 1's decision of 11:45 is never listed
func merge(replies []*wire.HistoryReply, limit int) (listed []*wire.Listed, stoppedAt *wire.HistoryCursor) {
	for _, reply := range replies {
		listed = append(listed, reply.GetListed()...)
		if at := reply.GetStoppedAt(); at != nil && (stoppedAt == nil || (&wire.Listed{Era: at.GetEra(), WallMs: at.WallMs, Epoch: at.Epoch}).Compare(stoppedAt) > 0) {
			stoppedAt = at
		}
	}
	listed = slices.DeleteFunc(listed, func(l *wire.Listed) bool { return stoppedAt != nil && l.Compare(stoppedAt) < 0 })
	if slices.SortFunc(listed, wire.NewestFirst); len(listed) > limit {
		return listed[:limit], listed[limit-1].Cursor()
	}
	return listed, stoppedAt
}

func describeAll(listed []*wire.Listed, c *catalog.Catalog) (finished []*api.Finished) {
	tools := slices.Sorted(maps.Keys(c.Tools))
	for _, l := range listed {
		f := &api.Finished{Workflow: l.Workflow, WallMs: l.WallMs, Name: l.Name}
		f.Outcome = &api.Outcome{State: api.Outcome_COMMITTED, Attempt: l.Attempt, Epoch: l.Epoch, Declined: l.Declined}
		if l.Code != 0 {
			f.Outcome.State, f.Outcome.Error = api.Outcome_ABORTED, &api.Error{Code: l.Code, Message: l.Message}
			if c.History.Redact != nil { // the list has none of the members that the message may quote
				f.Outcome.Error.Message = l.Code.String() + " " + withheld
			}
			(&fields{texts: []*string{&f.Outcome.Error.Message}}).redact(c.History)
		}
		for _, tool := range tools {
			if wire.ToolSet(l.Tools).Has(tool) {
				f.Tools = append(f.Tools, tool)
			}
		}
		finished = append(finished, f)
	}
	return finished
}

// Details returns a workflow's runs and deliveries. It asks every replica
// of every group, since leaders and the number of homes may have changed since they were sent.
func (k *Keeper) Details(ctx context.Context, workflow string) *api.History {
	groups, _ := k.config.Groups()
	h, found := &api.History{}, map[string]bool{}
	var asking sync.WaitGroup
	var mu sync.Mutex
	for home, group := range groups {
		for _, id := range group.Members() {
			asking.Go(func() {
				reply, err := ask(ctx, group, id, &wire.HistoryRequest{DetailsOf: workflow})
				if reply.GetCut() {
					err = errors.New("it has more details than fit in an answer")
				}
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					h.Missing = append(h.Missing, fmt.Sprintf("replica %d of %s: %v", id, groupName(home), err))
				}
				for _, encoded := range reply.GetDetails() {
					found[string(encoded)] = true
				}
			})
		}
	}
	asking.Wait()
	slices.Sort(h.Missing)
	addDetails(h, slices.Sorted(maps.Keys(found)))
	return h
}

func addDetails(h *api.History, details []string) {
	for _, encoded := range details {
		switch d := new(wire.Detail); {
		case d.UnmarshalVT([]byte(encoded)) != nil:
		case d.Run != nil:
			h.Runs = append(h.Runs, d.Run)
		case d.Delivery != nil:
			h.Deliveries = append(h.Deliveries, d.Delivery)
		}
	}
	slices.SortStableFunc(h.Runs, func(a, b *api.HistoryRun) int {
		return cmp.Or(cmp.Compare(a.EndedMs, b.EndedMs), cmp.Compare(a.Run, b.Run))
	})
	slices.SortStableFunc(h.Deliveries, func(a, b *api.HistoryDelivery) int {
		return cmp.Or(cmp.Compare(a.EndedMs, b.EndedMs), cmp.Compare(a.Effect, b.Effect))
	})
}

func ask(ctx context.Context, group Group, id uint64, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
	if id == 0 {
		return nil, errors.New("it has no leader")
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	conn, err := group.DialHistory(ctx, id)
	if err != nil {
		return nil, errors.New(strings.ToValidUTF8(err.Error(), "?"))
	}
	_ = conn.Write(link.Query, link.Proto(request)) // a failure shows in the read
	_, payload, err := conn.Read()
	reply := new(wire.HistoryReply)
	if err != nil || reply.UnmarshalVT(payload) != nil {
		return nil, errors.New("it did not answer")
	}
	if reply.Error != "" {
		return nil, errors.New(strings.ToValidUTF8(reply.Error, "?"))
	}
	return reply, nil
}

func groupName(home int) string {
	if home == 0 {
		return "the orderer"
	}
	return fmt.Sprint("home ", home)
}
