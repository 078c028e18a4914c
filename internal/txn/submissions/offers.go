package submissions

import (
	"bytes"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// setOffers counts the new offers before it takes the old away, so a schema that is in both is live throughout.
func (s *Table) setOffers(taker *wire.TakerRow, r *api.Take) {
	if s.offersTheSame(taker, r) {
		taker.Slots = r.Slots
		return
	}
	next := &wire.TakerRow{Names: slices.Compact(slices.Sorted(slices.Values(r.Names))), Slots: r.Slots}
	next.Offers = make([]*api.Offer, len(next.Names))
	for i, name := range r.Names {
		place, _ := slices.BinarySearch(next.Names, name)
		next.Names[place], next.Offers[place] = s.queue(name).name, &api.Offer{}
		if i < len(r.Offers) {
			next.Offers[place] = wire.Copy(r.Offers[i])
		}
	}
	s.wakeUnfit(next)
	s.countTaker(next, +1)
	s.countTaker(taker, -1)
	taker.Names, taker.Offers, taker.Slots = next.Names, next.Offers, next.Slots
}

// offersTheSame is true of nearly every Take, which then changes no count.
func (s *Table) offersTheSame(taker *wire.TakerRow, r *api.Take) bool {
	n := len(taker.Names)
	if len(r.Names) != n || len(r.Offers) != n || len(taker.Offers) != n || (taker.Slots == 0) != (r.Slots == 0) {
		return false
	}
	seen := make([]bool, n)
	for i, name := range r.Names {
		place, found := slices.BinarySearch(taker.Names, name)
		if !found || seen[place] {
			return false
		}
		seen[place] = true
		old := wire.Append(s.encoded[:0], taker.Offers[place])
		s.encoded = wire.Append(old, r.Offers[i])
		if !bytes.Equal(old, s.encoded[len(old):]) {
			return false
		}
	}
	return true
}

func (s *Table) countTaker(taker *wire.TakerRow, change int) {
	for _, name := range taker.Names {
		s.queue(name).users += change
	}
	s.countSchemas(taker, change)
}
