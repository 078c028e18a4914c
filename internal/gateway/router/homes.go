package router

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/transport/wire"
)

const (
	// renewEvery is well under the shortest relay lease that a configuration may have.
	renewEvery = 100 * time.Millisecond
	// downAfter outlasts an election. A home that has been silent for that long is taken to be down.
	downAfter = 5 * time.Second
)

// view is the latest Placement that the orderer has given, with a client for each of its homes. It never changes.
type view struct {
	placement *wire.Placement
	position  uint64 // of the reply that had it
	homes     []*home
}

// home is a gateway's connection to one added home.
type home struct {
	number uint32
	group  uint64
	client Group

	mu          sync.Mutex
	renewing    bool      // a renewal of the relay lease is unanswered
	renewedAt   time.Time // when the last one was sent
	silentSince time.Time // when the first was sent that has not been granted, or zero
	left        bool      // the home has logged that this gateway is leaving, and
	jobsLeft    uint32    // said then that it has so many jobs
	probe       probe
	lookups     map[*context.CancelCauseFunc]bool // those that end if it is found to be down

	offers atomic.Pointer[wire.Offers] // for the next renewal
}

func (h *home) noteOffers(offers *wire.Offers) {
	if offers != nil {
		h.offers.Store(offers)
	}
}

// Placement is the latest that the Router has heard of, or nil if no home has been added.
func (r *Router) Placement() *wire.Placement { return r.view.Load().placement }

// Homes returns the clients of the added homes, from home 1.
func (r *Router) Homes() (clients []Group) {
	for _, h := range r.view.Load().homes {
		clients = append(clients, h.client)
	}
	return clients
}

// learn takes the Placement of a reply from the orderer, if it has one. Replies can overtake each other.
func (r *Router) learn(reply *wire.Reply) {
	if reply.GetPlacement() == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.view.Load()
	if r.closed || reply.SeenPosition < old.position {
		return
	}
	next := &view{placement: reply.Placement, position: reply.SeenPosition}
	for i, described := range reply.Placement.Homes {
		if i < len(old.homes) {
			if sameMembers(old.placement.Homes[i], described) {
				next.homes = append(next.homes, old.homes[i])
				continue
			}
			r.config.Go(old.homes[i].client.Close)
		}
		next.homes = append(next.homes, &home{
			number: described.Number, group: described.Group, client: r.config.Connect(described),
			lookups: map[*context.CancelCauseFunc]bool{},
		})
	}
	r.view.Store(next)
}

// sameMembers ignores addresses. A client follows those, and a new client would lose the unanswered reports.
func sameMembers(a, b *wire.Home) bool {
	return a.Group == b.Group && slices.EqualFunc(a.Replicas, b.Replicas, func(x, y *wire.HomeReplica) bool { return x.Id == y.Id })
}

// renewLease renews the gateway's relay lease in a home, if that is due. It does not block, and keeps
// at most one renewal under way, so that none pile up for a home that is down.
//
// A renewal names the group. If a home's addresses had passed to another cluster's home with the same name and
// number, that home would otherwise give this gateway its jobs, to be delivered to this cluster's services.
func (r *Router) renewLease(h *home, sick bool) {
	if !h.startRenewal(r.config.Clock.Now()) {
		return
	}
	renewal := &wire.Command{Lookup: &wire.Lookup{Group: h.group}}
	if r.leaving.Load() {
		renewal.Body = &wire.Command_Leave{Leave: &wire.Leave{}}
	} else {
		batch := &wire.HeartbeatBatch{Level: wire.Level, Sick: sick, NoRelayLease: r.Placement().Homes[h.number-1].UnawareOfRestore}
		if !batch.NoRelayLease {
			batch.Offers = h.offers.Swap(nil)
		}
		renewal.Body = &wire.Command_HeartbeatBatch{HeartbeatBatch: batch}
	}
	r.config.Go(h.client.Start(context.Background(), renewal, func(reply *wire.Reply, err error) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.renewing = false
		if err == nil && reply.Error == nil {
			h.silentSince, h.left, h.jobsLeft = time.Time{}, renewal.GetLeave() != nil, reply.JobsLeft
		}
	}))
}

func (h *home) startRenewal(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.renewing || now.Sub(h.renewedAt).Abs() < renewEvery {
		return false
	}
	h.renewing, h.renewedAt = true, now
	if h.silentSince.IsZero() {
		h.silentSince = now
	}
	return true
}

func (h *home) isDown(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.silentSince.IsZero() && now.Sub(h.silentSince) > downAfter
}

// leave logs a Leave in the orderer, and adds to its count of jobs those that the homes last spoke of.
// The homes hear of it with the next renewals. To wait for a dead one would cut the whole drain short.
func (r *Router) leave(ctx context.Context, c *wire.Command) (*wire.Reply, error) {
	r.leaving.Store(true)
	reply, err := r.config.Orderer.Do(ctx, c)
	if err != nil {
		return nil, err
	}
	for _, h := range r.view.Load().homes {
		r.renewLease(h, false)
		if !h.isDown(r.config.Clock.Now()) {
			reply.JobsLeft += h.countJobsLeft()
		}
	}
	return reply, nil
}

func (h *home) countJobsLeft() uint32 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.left {
		return 1 // it may yet push some
	}
	return h.jobsLeft
}
