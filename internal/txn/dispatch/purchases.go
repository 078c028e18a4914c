package dispatch

import (
	"cmp"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/outbox"
)

// Purchases returns the count of a home's admitted purchases at a service. The caller may edit it.
func (d *Dispatcher) Purchases(home uint32, service string) *wire.Purchases {
	for _, p := range d.row.Purchases {
		if p.Home == home && p.Service == service {
			return p
		}
	}
	d.row.Purchases = append(d.row.Purchases, &wire.Purchases{Home: home, Service: strings.Clone(service)})
	return d.row.Purchases[len(d.row.Purchases)-1]
}

func (d *Dispatcher) countPurchase(e *wire.Effect) {
	if e.Links.Admitted {
		p := d.Purchases(e.Links.Home, e.Service)
		p.Owed, p.UnansweredUs = p.Owed+1, cmp.Or(p.UnansweredUs, d.owner.ClockUs(), 1)
	}
}

// uncountPurchase takes an effect that has finished or is parked.
func (d *Dispatcher) uncountPurchase(home uint32, e *wire.Effect) {
	if e.Links.Admitted {
		p := d.Purchases(home, e.Service)
		p.Owed, p.UnansweredUs = max(0, p.Owed-1), 0 // a home that has been recovered may park it a second time
	}
}

// OwedPurchases returns the admitted purchases of all homes at a service.
func (d *Dispatcher) OwedPurchases(service string) (owed int64) {
	for _, p := range d.row.Purchases {
		if p.Service == service {
			owed += p.Owed
		}
	}
	return owed
}

// BacklogMs returns how long a home needs for a number of purchases at a service, if each request takes requestMs.
func (d *Dispatcher) BacklogMs(home uint32, service string, purchases, requestMs int64) int64 {
	requests := purchases + purchases/outbox.PurchasesInARow
	limits := builtInOwner{d.owner, d}.Limits(service)
	concurrency, rate := limits.Concurrency, limits.DrainRate
	if home != BuiltIn {
		concurrency, rate = d.share(d.owner.Limits(service))
	}
	if wire.IsHosted(service) {
		concurrency = uint32(d.Outbox.Slots(service)) / max(1, d.inForce().Homes)
	}
	ms := requests / int64(max(1, concurrency)) * requestMs
	if rate != 0 {
		ms = max(ms, requests*1000/int64(rate))
	}
	return ms
}
