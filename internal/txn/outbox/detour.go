package outbox

import (
	"slices"

	"sluice/internal/transport/wire"
)

// A job goes to the gateway that committed it. That gateway may be unable to reach the service, and cannot tell this from
// an outage. So once a relay has handed back a job, the service's jobs go round that relay until it delivers one. Otherwise:
//
//	gateway 1 loses its route to the mail service, and goes on committing mails
//	its jobs fail, come back, and are given to it again, until they hold all of the service's slots
//	gateway 2 could deliver every mail, and gets almost none, not even its own
//
// A detour only chooses among the relays, any of which may be given any job. It takes no job away from a relay.

// startDetour is called when a gateway's relay hands back an effect's job, or leaves it in doubt.
func (o *Outbox) startDetour(gateway uint64, e *wire.Effect) {
	if wire.IsHosted(e.Service) {
		e.Links.Gateway = gateway // see hostFor
		return
	}
	if !o.Stays(gateway) {
		return
	}
	// After an outage every relay has a detour, and the job must still find the one that has recovered.
	e.Links.Gateway = o.RelayAfter(gateway)
	if detourAt(o.relays.Get(gateway), e.Service) < 0 {
		relay := o.relays.Edit(gateway)
		relay.Detours = append(relay.Detours, &wire.Detour{Service: o.peek(e.Service).Name})
	}
}

// endDetour is called when a gateway's relay has delivered a job of a service.
func (o *Outbox) endDetour(gateway uint64, service string) {
	if i := detourAt(o.relays.Get(gateway), service); i >= 0 {
		relay := o.relays.Edit(gateway)
		relay.Detours = slices.Delete(relay.Detours, i, i+1)
	}
}

// followDetour returns the gateway that gets a job which is meant for a relay.
// A relay with a detour still gets one new job at a time, as a probe that shows when it has recovered.
func (o *Outbox) followDetour(relay *wire.RelayRow, e *wire.Effect) uint64 {
	i := detourAt(relay, e.Service)
	if i < 0 {
		return relay.Gateway
	}
	if probe := o.jobs.Get(relay.Detours[i].Probe); e.Failing == nil && probe.GetGateway() != relay.Gateway {
		o.relays.Edit(relay.Gateway).Detours[i].Probe = e.Id
		return relay.Gateway
	}
	others := slices.DeleteFunc(slices.Clone(o.staying), func(gateway uint64) bool {
		return detourAt(o.relays.Get(gateway), e.Service) >= 0
	})
	if len(others) == 0 {
		return relay.Gateway
	}
	return slices.MinFunc(others, o.compareLoads)
}

// detourAt returns the index of a relay's detour for a service, or -1. The relay may be nil.
func detourAt(relay *wire.RelayRow, service string) int {
	return slices.IndexFunc(relay.GetDetours(), func(d *wire.Detour) bool { return d.Service == service })
}
