package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// The orderer keeps no row for an effect that has gone to a home. It only counts such effects, from when they are fed
// until they have finished. So max_backlog also bounds the feed of a home that is down.

func (d *Dispatcher) count(e *wire.Effect) {
	name, records := e.RouteName()
	i := slices.IndexFunc(d.row.Tallies, func(t *wire.Tally) bool {
		return t.Name == name && t.Records == records && t.Service == e.Service && t.ConfigurationVersion == e.ConfigurationVersion
	})
	if i < 0 {
		i = len(d.row.Tallies)
		d.row.LastTally++
		d.row.Tallies = append(d.row.Tallies, &wire.Tally{
			Id: d.row.LastTally, Service: strings.Clone(e.Service), Name: strings.Clone(name), Records: records,
			ConfigurationVersion: e.ConfigurationVersion,
		})
	}
	d.row.Tallies[i].Owed++
	e.Links.Tally = d.row.Tallies[i].Id
	d.Outbox.CountInSpan(e.Id, +1)
}

func (d *Dispatcher) uncount(e *wire.Effect) {
	i := slices.IndexFunc(d.row.Tallies, func(t *wire.Tally) bool { return t.Id == e.Links.Tally })
	if i < 0 || d.row.Tallies[i].Owed == 0 {
		panic(fmt.Sprintf("dispatch: a home has finished effect %d, which it was not owed", e.Id))
	}
	d.row.Tallies[i].Owed--
	d.Outbox.CountInSpan(e.Id, -1)
}

// raiseTally notes that an effect has been retried on the terms of a later version. Its home knows it by its tally,
// so all the effects of that tally count as needing those terms. That can only refuse a change of them.
func (d *Dispatcher) raiseTally(e *wire.Effect, configurationVersion uint64) {
	for _, t := range d.row.Tallies {
		if t.Id == e.Links.Tally {
			t.ConfigurationVersion = configurationVersion
		}
	}
}

func (d *Dispatcher) dropEmptyTallies() {
	d.row.Tallies = slices.DeleteFunc(d.row.Tallies, func(t *wire.Tally) bool { return t.Owed == 0 })
}

// Owed counts a service's effects in all homes.
func (d *Dispatcher) Owed(service string) uint64 {
	owed := d.Outbox.Owed(service)
	for _, t := range d.row.Tallies {
		if t.Service == service {
			owed += t.Owed
		}
	}
	return owed
}

// EachRouteInHomes visits the routes through which the added homes owe effects, with the versions that those were made
// under.
func (d *Dispatcher) EachRouteInHomes(visit func(route string, configurationVersion uint64)) {
	for _, t := range d.row.Tallies {
		switch {
		case t.Owed == 0:
		case t.Records:
			visit(wire.RecordsRoute(t.Name), t.ConfigurationVersion)
		default:
			visit(wire.ToolRoute(t.Name), t.ConfigurationVersion)
		}
	}
}

// Services describes every service that has been owed something, by name. What is in flight in other homes is as they last said.
func (d *Dispatcher) Services() []*api.ServiceStatus {
	services := d.Outbox.Status()
	named := func(name string) *api.ServiceStatus {
		i, found := slices.BinarySearchFunc(services, name, func(s *api.ServiceStatus, name string) int { return cmp.Compare(s.Name, name) })
		if !found {
			services = slices.Insert(services, i, &api.ServiceStatus{Name: name})
		}
		return services[i]
	}
	for _, t := range d.row.Tallies {
		named(t.Service).Owed += t.Owed
	}
	for _, home := range d.row.Homes {
		for _, load := range home.Load {
			s := named(load.Name)
			s.InFlight, s.Postponed = s.InFlight+load.InFlight, s.Postponed+load.Postponed
		}
	}
	return services
}
