package outbox

import (
	"cmp"
	"slices"

	"sluice/internal/transport/wire"
)

// A hosted service is a function that workers run, so only a gateway with such a worker can deliver its jobs.
// They are pushed to the gateway with the most free slots, and while there is none they wait in the service's queue.
//
// A reversible call that a workflow waits for takes no slot. Otherwise workflows could fill them all, each waiting for
// a resource that only an undo will free.

// hosts is an index of the relays' offers and of their jobs.
type hosts struct {
	byService map[string][]host // in order of gateway
	pushed    map[hostedAt]int
}

type host struct {
	gateway uint64
	slots   int
}

type hostedAt struct {
	service string
	gateway uint64
}

// Offer replaces the offers of a gateway that has a relay's lease, unless offers is nil or out of date.
func (o *Outbox) Offer(gateway uint64, offers *wire.Offers) {
	if offers == nil || offers.Number <= o.relays.Get(gateway).Offers.GetNumber() {
		return
	}
	o.relays.Edit(gateway).Offers = wire.Copy(offers)
	o.listHosts()
	o.MarkAllDirty()
}

// withdrawOffers keeps their number, so that a repeat of them does not bring them back.
func (o *Outbox) withdrawOffers(gateway uint64) {
	if relay := o.relays.Edit(gateway); relay.Offers != nil {
		relay.Offers = &wire.Offers{Number: relay.Offers.Number}
	}
}

// OfferedBy lists the gateways that offer a hosted service.
func (o *Outbox) OfferedBy(service string) (gateways []uint64) {
	for _, h := range o.hosts.byService[service] {
		gateways = append(gateways, h.gateway)
	}
	return gateways
}

// Slots counts the jobs of a hosted service that its workers can run at once.
func (o *Outbox) Slots(service string) (slots int) {
	for _, h := range o.hosts.byService[service] {
		slots += h.slots
	}
	return slots
}

// HasRelay reports whether a gateway has a relay's lease.
func (o *Outbox) HasRelay(gateway uint64) bool { return o.relays.Get(gateway) != nil }

func (o *Outbox) listHosts() {
	o.hosts.byService = map[string][]host{}
	for relay := range o.relays.All() {
		for _, offer := range relay.Offers.GetOffers() {
			o.hosts.byService[offer.Service] = append(o.hosts.byService[offer.Service], host{relay.Gateway, int(offer.Slots)})
		}
	}
	for _, list := range o.hosts.byService {
		slices.SortFunc(list, func(a, b host) int { return cmp.Compare(a.gateway, b.gateway) })
	}
}

// hostFor chooses among the gateways with a free slot. A job that has been handed back goes round them in order, from the one
// that had it last. Otherwise a worker in which the function hangs would get it for ever, if that worker had the most slots.
func (o *Outbox) hostFor(e *wire.Effect) uint64 {
	if e.Failing == nil {
		return o.freestHost(e.Service)
	}
	var first uint64
	for _, h := range o.hosts.byService[e.Service] {
		if h.slots <= o.hosts.pushed[hostedAt{e.Service, h.gateway}] {
			continue
		}
		if h.gateway > e.Links.Gateway {
			return h.gateway
		}
		first = cmp.Or(first, h.gateway)
	}
	return first
}

// freestHost returns 0 if no gateway has a free slot for the service.
func (o *Outbox) freestHost(service string) (gateway uint64) {
	most := 0
	for _, h := range o.hosts.byService[service] {
		if free := h.slots - o.hosts.pushed[hostedAt{service, h.gateway}]; free > most {
			gateway, most = h.gateway, free
		}
	}
	return gateway
}

func (o *Outbox) countHosted(job *wire.JobRow, n int) {
	if job.Direct || !wire.IsHosted(job.Service) {
		return
	}
	if o.hosts.pushed == nil {
		o.hosts.pushed = map[hostedAt]int{}
	}
	at := hostedAt{job.Service, job.Gateway}
	if o.hosts.pushed[at] += n; o.hosts.pushed[at] == 0 {
		delete(o.hosts.pushed, at)
	}
}
