package dispatch

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/feed"
)

// maxHomes keeps a Placement, which is in the reply to every gateway's heartbeat, small.
const maxHomes = 256

// AddHome starts the feed of the next home, or notes new addresses for one that has been added.
// Nothing is placed there until it has acknowledged its first chunk, so a mistyped address stops no workflow.
func (d *Dispatcher) AddHome(home *wire.Home) *wire.Reply {
	next := uint32(len(d.feeds)) + 1
	switch {
	case home.Number == BuiltIn || home.Number > min(next, maxHomes):
		return refuse("homes are numbered from 1 to %d without gaps, and the next is %d", maxHomes, next)
	case home.Group == 0 || len(home.Replicas) == 0:
		return refuse("home %d needs its group's identity and its replicas' addresses", home.Number)
	case home.Number < next && d.feeds[home.Number-1].Acknowledged() == 0: // it never answered, so it may have been a slip
		d.row.Homes[home.Number-1].Home = &wire.Home{Number: home.Number, Group: home.Group, Replicas: home.Replicas}
		d.feeds[home.Number-1].ChangePeer()
	case home.Number < next:
		if _, refusal := d.feedOf(home.Number, home.Group); refusal != nil {
			return refusal
		}
		d.row.Homes[home.Number-1].Home.Replicas = home.Replicas
	default:
		added := &wire.Home{Number: home.Number, Group: home.Group, Replicas: home.Replicas}
		d.row.Homes = append(d.row.Homes, &wire.HomeRow{Home: added})
		d.feeds = append(d.feeds, d.channels.Open(home.Number))
		d.ShareSettings()
	}
	return &wire.Reply{Placement: d.Placement()}
}

// feedOf refuses a second group with the number of a home. Both would deliver the same effects.
func (d *Dispatcher) feedOf(home uint32, group uint64) (*feed.Channel, *wire.Reply) {
	switch {
	case home == BuiltIn || int(home) > len(d.feeds):
		return nil, &wire.Reply{Error: api.Errorf(api.Error_NOT_FOUND, "home %d has not been added to this cluster", home)}
	case d.row.Homes[home-1].Home.Group != group:
		return nil, refuse("home %d is another group of replicas, which has its data", home)
	}
	return d.feeds[home-1], nil
}

func refuse(format string, args ...any) *wire.Reply {
	return &wire.Reply{Error: api.Errorf(api.Error_INVALID, format, args...)}
}

func received(home uint32, f *feed.Channel) *wire.Reply {
	if f.Trouble() != "" {
		return &wire.Reply{Error: diverged(home, f)}
	}
	return &wire.Reply{Received: f.Received()}
}

func diverged(home uint32, f *feed.Channel) *api.Error {
	err := api.Errorf(api.Error_UNAVAILABLE, "the orderer and home %d do not share a history, "+
		"so all groups must be restored from one backup: %s", home, f.Trouble())
	err.Retryable = false
	return err
}

// Diverged says why nothing may start or commit, or returns nil. A home that has seen another history of
// the orderer may have outcomes and effects that this one has lost, and it would never be fed new ones.
func (d *Dispatcher) Diverged() *api.Error {
	if err := d.Rewound(); err != nil {
		return err
	}
	for i, f := range d.feeds[:d.inForce().Homes] {
		if f.Trouble() != "" {
			return diverged(uint32(i+1), f)
		}
		if f.Acknowledged() < d.row.Homes[i].MustAcknowledge {
			return api.Errorf(api.Error_UNAVAILABLE, "home %d has not answered since the orderer was restored", i+1)
		}
	}
	return nil
}

// useReadyHomes starts a new map if more homes have answered.
func (d *Dispatcher) useReadyHomes() {
	old := d.inForce()
	ready := old.Homes
	for int(ready) < len(d.feeds) && d.feeds[ready].Acknowledged() > 0 {
		ready++
	}
	if ready == old.Homes {
		return
	}
	old.EndedAt, old.KeepsProxies = d.owner.Position(), old.Homes == 0
	d.row.Maps = append(d.row.Maps, &wire.MapRow{Homes: ready})
	d.dropOldMaps()
	d.ShareSettings()
}

// ExtendMaps keeps each map for as long as a raise of outcome_memory keeps its outcomes.
func (d *Dispatcher) ExtendMaps(raise *wire.OutcomeExtension) {
	for _, m := range d.row.Maps {
		if m.ExpiresUs > raise.AtUs {
			m.ExpiresUs = max(m.ExpiresUs, raise.AtUs+raise.NewUs)
		}
	}
}

// dropOldMaps forgets the maps whose outcomes have all expired, so that lookups stop asking their homes.
// A commit does not expire while it is owed an effect.
func (d *Dispatcher) dropOldMaps() {
	d.row.Maps = slices.DeleteFunc(d.row.Maps, func(m *wire.MapRow) bool {
		switch {
		case m == d.inForce():
			return false
		case m.ExpiresUs == 0: // nothing was decided under it
			return true
		}
		return m.ExpiresUs <= d.owner.ClockUs() && !d.Outbox.OwedSpans().Before(m.EndedAt)
	})
}

// Placement tells gateways where the homes are. It returns nil if none has been added.
func (d *Dispatcher) Placement() *wire.Placement {
	if len(d.feeds) == 0 {
		return nil
	}
	p := &wire.Placement{InUse: d.inForce().Homes}
	for _, m := range d.row.Maps[:len(d.row.Maps)-1] {
		p.Earlier = append(p.Earlier, m.Homes)
	}
	for i, row := range d.row.Homes {
		p.Homes = append(p.Homes, &wire.Home{
			Number: row.Home.Number, Group: row.Home.Group, Replicas: row.Home.Replicas,
			FeedBacklog: d.feeds[i].Backlog(), Trouble: d.feeds[i].Trouble(), Answered: d.feeds[i].Acknowledged() > 0,
			UnawareOfRestore: d.feeds[i].Acknowledged() < row.MustAcknowledge,
		})
	}
	return p
}

// Resolve passes an operator's decision to the home that has parked an effect. proxy is the orderer's copy.
//
// It goes through the feed so that it has a place in the order of commits. If a home took it directly, then
// while its returns were delayed: a write is parked and given up, the orderer commits a workflow that has
// read the write, and that workflow's mail finds nothing to wait for.
func (d *Dispatcher) Resolve(proxy *wire.Effect, r *api.ResolveRequest, configurationVersion uint64) {
	d.send(proxy.Links.Home, &wire.Item{Kind: wire.Item_RESOLVE, Resolve: r, ConfigurationVersion: configurationVersion})
	if r.Action == api.ResolveRequest_RETRY {
		d.raiseTally(proxy, configurationVersion)
	}
	d.Outbox.UnparkProxy(proxy.Id)
}
