package dispatch

import (
	"cmp"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/outbox"
	"sluice/internal/txn/rates"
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
		if e.Links.RateKey != 0 && !countUnderKey(p, e.Links.RateKey) {
			e.Links.RateKey = 0
		}
	}
}

func findKey(p *wire.Purchases, key uint64) (int, bool) {
	return slices.BinarySearchFunc(p.ByKey, key, func(k *wire.KeyPurchases, key uint64) int { return cmp.Compare(k.Key, key) })
}

// countUnderKey reports false if too many other keys have purchases.
func countUnderKey(p *wire.Purchases, key uint64) bool {
	i, found := findKey(p, key)
	if !found {
		if len(p.ByKey) >= rates.MaxKeys {
			return false
		}
		p.ByKey = slices.Insert(p.ByKey, i, &wire.KeyPurchases{Key: key})
	}
	p.ByKey[i].Owed++
	p.Keyed++
	return true
}

func uncountUnderKey(p *wire.Purchases, key uint64) {
	if p.Owed == 0 {
		p.ByKey, p.Keyed = nil, 0
	} else if i, found := findKey(p, key); found {
		p.Keyed--
		p.ByKey[i].Owed--
		if p.ByKey[i].Owed == 0 {
			p.ByKey = slices.Delete(p.ByKey, i, i+1)
		}
	}
}

// uncountPurchase takes an effect that has finished or is parked.
func (d *Dispatcher) uncountPurchase(home uint32, e *wire.Effect) {
	if e.Links.Admitted {
		p := d.Purchases(home, e.Service)
		p.Owed, p.UnansweredUs = max(0, p.Owed-1), 0 // a home that has been recovered may park it a second time
		uncountUnderKey(p, e.Links.RateKey)
	}
}

// OwedPurchases counts the admitted purchases of all homes at a service that have a key of its rate, and those that may have it.
// Any purchase may have the key 0.
func (d *Dispatcher) OwedPurchases(service string, key uint64) (certain, possible int64) {
	for _, p := range d.row.Purchases {
		switch {
		case p.Service != service:
		case key == 0:
			possible += p.Owed
		default:
			possible += max(0, p.Owed-p.Keyed)
			if i, found := findKey(p, key); found {
				certain += p.ByKey[i].Owed
			}
		}
	}
	return certain, certain + possible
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
