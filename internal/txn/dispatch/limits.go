package dispatch

import "sluice/internal/transport/wire"

// A service's concurrency holds for the whole cluster, so the homes divide it, and need not hear from each other.
// The built-in home keeps half if it has reversible calls or intents to send to that service. The added homes
// share the rest equally. If that is less than one each, the service's effects go to fewer homes.

// sharedConcurrency is the part of a service's concurrency that the added homes divide.
func sharedConcurrency(s *wire.ServiceLimits) uint32 {
	if s.Mixed {
		return max(1, s.Concurrency/2)
	}
	return max(1, s.Concurrency)
}

// spread returns over how many homes a service's effects may go.
func (d *Dispatcher) spread(service string) uint32 {
	homes := d.inForce().Homes
	if homes <= 1 {
		return homes
	}
	return min(homes, sharedConcurrency(d.owner.Settings().LimitsOf(service)))
}

// HomeOfWrite returns the home to which a record's writes now go.
func (d *Dispatcher) HomeOfWrite(record, service string) uint32 {
	return wire.HomeOf(record, d.spread(service))
}

// HomeOfHeld returns the one home to which all of a workflow's held effects go.
func (d *Dispatcher) HomeOfHeld(workflow string, held []*wire.Held) uint32 {
	homes := d.inForce().Homes
	for _, h := range held {
		if !h.Decided {
			homes = min(homes, d.spread(h.Service))
		}
	}
	return wire.HomeOf(workflow, homes)
}

// Limits returns the built-in home's share. It is valid until the next call.
func (o builtInOwner) Limits(service string) *wire.ServiceLimits {
	all, d := o.Owner.Limits(service), o.dispatcher
	if !all.Mixed || d.inForce().Homes == 0 {
		return all
	}
	d.builtInLimits.Concurrency, d.builtInLimits.DrainRate = max(1, all.Concurrency-sharedConcurrency(all)), all.DrainRate
	d.builtInLimits.Definition = all.Definition
	return &d.builtInLimits
}

// share returns each added home's part of a service's limits.
func (d *Dispatcher) share(s *wire.ServiceLimits) (concurrency, drainRate uint32) {
	homes := max(1, d.spread(s.Name))
	return sharedConcurrency(s) / homes, max(min(1, s.DrainRate), s.DrainRate/homes)
}

// ShareSettings feeds each home its share of the present settings. Call it after each change of the configuration.
// Every home has at least 1 of each limit, for what it was given under other settings.
func (d *Dispatcher) ShareSettings() {
	d.Outbox.MarkAllDirty()
	all := d.owner.Settings()
	share := &wire.Settings{RelayLeaseUs: all.RelayLeaseUs, Level: all.Level, OutcomeExtensions: all.OutcomeExtensions, IdMemoryUs: all.IdMemoryUs}
	for _, s := range all.Services {
		limits := &wire.ServiceLimits{Name: s.Name, Definition: s.Definition}
		limits.Concurrency, limits.DrainRate = d.share(s)
		share.Services = append(share.Services, limits)
	}
	for _, f := range d.feeds {
		f.Send(&wire.Item{Kind: wire.Item_SETTINGS, Settings: share})
	}
}
