package submissions

import (
	"maps"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A worker hands back an input that it cannot parse whole, and no worker with its schema is given that input again (W12). Otherwise:
//
//	a release adds the field "hazardous", and a new caller sets it     an old worker is given the input, and drops the field
//	                                                                   the load is booked as harmless

// HandBack ends the grant of a worker that cannot parse a submission's input.
func (s *Table) HandBack(row *Row, reason string) {
	q := s.queue(row.Name)
	s.transition(row, interrupted, func() {
		gone := func(schema uint64) bool { return q.schemas[schema] == 0 } // which bounds the list by the workers
		row.HandedBackBy, row.Reason = append(slices.DeleteFunc(row.HandedBackBy, gone), row.Schema), reason
	})
	s.parkIfUnfit(q, row)
}

// parkIfUnfit reports whether every live schema has handed a waiting submission back. With no worker at all, it goes on waiting.
func (s *Table) parkIfUnfit(q *queue, row *Row) bool {
	if len(row.HandedBackBy) == 0 || len(q.schemas) == 0 {
		return false
	}
	for schema := range q.schemas {
		if mayFit(row, schema) {
			return false
		}
	}
	s.transition(row, fitsNobody, func() {})
	return true
}

func mayFit(row *Row, schema uint64) bool { return !slices.Contains(row.HandedBackBy, schema) }

// countSchemas adds a worker's schemas to the live ones, or takes them away. A worker with no slots is starting or stopping.
func (s *Table) countSchemas(taker *wire.TakerRow, change int) {
	if taker.Slots == 0 {
		return
	}
	for i, offer := range taker.Offers {
		q := s.queue(taker.Names[i])
		q.schemas[offer.Schema] += change
		if q.schemas[offer.Schema] == 0 {
			delete(q.schemas, offer.Schema)
		}
	}
}

// wakeUnfit gives the unfit submissions to those of a worker's schemas that are not yet counted as live.
// It leaves those on the shelf to the waker.
func (s *Table) wakeUnfit(taker *wire.TakerRow) {
	for i, offer := range taker.Offers {
		q := s.queue(taker.Names[i])
		if taker.Slots == 0 || q.schemas[offer.Schema] > 0 {
			continue
		}
		q.searchAnew(fitting)
		for _, row := range slices.SortedFunc(maps.Keys(q.unfit), byBirth) {
			if mayFit(row, offer.Schema) {
				s.transition(row, schemaOffered, func() {})
			}
		}
	}
}

// offerOf returns nil, which has the defaults, if the worker does not offer the name now.
func offerOf(taker *wire.TakerRow, name string) *api.Offer {
	if i, found := slices.BinarySearch(taker.GetNames(), name); found && i < len(taker.Offers) {
		return taker.Offers[i]
	}
	return nil
}
