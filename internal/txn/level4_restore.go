package txn

import (
	"slices"

	"sluice/internal/transport/wire"
)

// orderLosses queues again all that a barred database has lost, since a restore keeps only a bar that is ordered.
func (m *Machine) orderLosses() {
	barred := m.losses.EmptyAsOrdered()
	if len(barred) == 0 {
		return
	}
	var lost []uint64
	m.outbox.Each(func(e *wire.Effect) {
		if e.Links.Lost != nil && slices.Contains(barred, e.Service) {
			lost = append(lost, e.Id)
		}
	})
	slices.Sort(lost)
	placeOf := m.tail.IndexPlaces()
	for _, id := range lost {
		e := m.outbox.Edit(id)
		e.Links.Lost.Place = placeOf(e.Links.Lost)
		m.losses.Add(e.Service, id, e.Links.Lost)
	}
}
