package txn

import (
	"slices"

	"sluice/internal/transport/wire"
)

// A restore decides once what is in doubt, and a later switch cannot make up for a rule that it lacked. Otherwise:
//
//	a backup of level 4 is restored, which releases every reservation     `upgrade finish` follows     a booked pallet is booked again
//
// Its state has no other replica yet, so none can disagree if the level rises first. An older release restores at its own level.

// FinishUpgrade precedes Restore and Recover. erasingTools reads a configuration of level 3.
func (m *Machine) FinishUpgrade(erasingTools func(*wire.Configuration) *wire.ErasingTools) {
	before := m.log.Level()
	if before == 0 || before == wire.Level {
		return
	}
	m.log.StartEntry(m.log.LastWallMs)
	var erasing *wire.ErasingTools
	if before == 3 {
		erasing = erasingTools(m.configuration())
	}
	for m.log.Level() < wire.Level {
		m.enterNextLevel(erasing) // the restore tells the homes
	}
	m.orderLosses()
}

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
