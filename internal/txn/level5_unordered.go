package txn

import (
	"slices"

	"sluice/internal/transport/wire"
)

// A loss that 0.3.0 has named keeps its rules, and is not ordered. `upgrade finish` waits for it, and a restore orders it.

// whyLeftToAPerson is the reason for a lost entry that a replay of level 4 does not look at, or "".
func (m *Machine) whyLeftToAPerson(database string, c *wire.Confirmed) string {
	switch {
	case m.losses.IsOrdered(database):
	case !c.IsIntent():
		return "the database confirmed this statement, and has lost it: make it yourself, and resolve it as done"
	case c.Pass.Writes() && c.Lane == wire.ReplayLane(database):
		return "the database has lost this workflow's replay: make its writes unless they are there, and resolve it as done"
	}
	return ""
}

// rememberWithoutCopies is rememberIn for a replay of level 4.
func (m *Machine) rememberWithoutCopies(database string, c *wire.Confirmed) {
	c.Databases, c.Copies = []string{database}, nil
	m.rememberCommit(c)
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
