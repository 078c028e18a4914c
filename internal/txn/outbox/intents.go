package outbox

import (
	"iter"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// Stays reports whether a gateway is given new jobs: it has a relay's lease, and is neither leaving nor passed over as sick.
func (o *Outbox) Stays(gateway uint64) bool {
	_, stays := slices.BinarySearch(o.staying, gateway)
	return stays
}

// RelayAfter returns the relay that stays and is next after a gateway, in a circle, or 0 if there is none.
func (o *Outbox) RelayAfter(gateway uint64) uint64 {
	if len(o.staying) == 0 {
		return 0
	}
	i, _ := slices.BinarySearch(o.staying, gateway+1)
	return o.staying[i%len(o.staying)]
}

// NoteTrips keeps a relay's latest round trips.
func (o *Outbox) NoteTrips(gateway uint64, trips *wire.Trips) {
	kept := &wire.Trips{}
	for _, trip := range trips.Trips {
		kept.Trips = append(kept.Trips, &wire.Trip{Database: strings.Clone(trip.Database), MeanUs: trip.MeanUs})
	}
	o.relays.Edit(gateway).Trips = kept
}

// Trips yields the latest round trips of each relay that stays.
func (o *Outbox) Trips() iter.Seq2[uint64, *wire.Trips] {
	return func(yield func(uint64, *wire.Trips) bool) {
		for _, gateway := range o.staying {
			if !yield(gateway, o.relays.Get(gateway).Trips) {
				return
			}
		}
	}
}

// IsUnsent reports whether an effect waits for its turn, and no request for it can have reached its service.
// An answer such as 429 is not enough to withdraw an intent. Otherwise:
//
//	a proxy sends a payment twice, and passes on only the copy's 429     the intent is withdrawn
//	the next attempt pays under a new key                                the customer has paid twice
func (o *Outbox) IsUnsent(id uint64) bool {
	e := o.get(id)
	return e != nil && e.Parked == nil && e.Grants == 0 && e.FirstWallMs == 0 && e.Generation == 0
}

// Cancel ends an effect, if there is one with that id, without sending it again.
func (o *Outbox) Cancel(id uint64) {
	switch e := o.edit(id); {
	case e == nil:
	case e.Links.Blockers > 0:
		e.Links.Noop = true
	default:
		o.finishJob(e, &wire.Result{Kind: wire.Result_REFUSED})
	}
}
