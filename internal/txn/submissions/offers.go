package submissions

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// setOffers counts the new offers before it takes the old away, so a schema that is in both is live throughout.
func (s *Table) setOffers(taker *wire.TakerRow, r *api.Take) {
	next := &wire.TakerRow{Names: slices.Compact(slices.Sorted(slices.Values(r.Names))), Slots: r.Slots}
	next.Offers = make([]*api.Offer, len(next.Names))
	for i, name := range r.Names {
		place, _ := slices.BinarySearch(next.Names, name)
		next.Offers[place] = &api.Offer{}
		if i < len(r.Offers) {
			next.Offers[place] = wire.Copy(r.Offers[i])
		}
	}
	s.wakeUnfit(next)
	s.countTaker(next, +1)
	s.countTaker(taker, -1)
	taker.Names, taker.Offers, taker.Slots = next.Names, next.Offers, next.Slots
}

func (s *Table) countTaker(taker *wire.TakerRow, change int) {
	for _, name := range taker.Names {
		s.queue(name).users += change
	}
	s.countSchemas(taker, change)
}
