package losses

import (
	"slices"

	"sluice/internal/transport/wire"
)

// These serve a row that 0.3.0 has made, which is not ordered. `upgrade finish` waits until it has gone.

// addAsNamed leaves out statements and lost replays, which then bar nothing.
func (t *Table) addAsNamed(database string, effect uint64, c *wire.Confirmed) {
	if !c.IsIntent() || c.Lane == wire.ReplayLane(database) {
		return
	}
	row := t.edit(database)
	row.Effects, row.Open = append(row.Effects, effect), row.Open+1
	row.Behind = raise(row.Behind, c.ReachIn(database))
}

// dequeueUpTo lets a replay try each effect once, and go on past one that stays parked.
func dequeueUpTo(row *wire.LossRow, effect uint64) {
	row.Effects, row.Open = row.Effects[slices.Index(row.Effects, effect)+1:], row.Open-1
}

// EmptyAsOrdered turns each row of level 4 into an ordered one with no effects, and returns their databases.
func (t *Table) EmptyAsOrdered() []string {
	databases := t.databases()
	for _, database := range databases {
		row := t.edit(database)
		row.Ordered, row.Effects, row.Open = true, nil, 0
	}
	return databases
}

// IndexPlaces returns a function that gives the place of an entry which level 4 has named, or 0 if the tail has dropped it.
func (t *Tail) IndexPlaces() func(*wire.Confirmed) uint64 {
	type identity struct {
		lane, key           string
		incarnation, number uint64
	}
	identify := func(c *wire.Confirmed) identity { return identity{c.Lane, c.Key, c.Incarnation, c.Number} }
	places := map[identity]uint64{}
	for _, p := range t.pages {
		for i, c := range p.Decode() {
			if places[identify(c)] == 0 {
				places[identify(c)] = p.First + uint64(i)
			}
		}
	}
	return func(c *wire.Confirmed) uint64 { return places[identify(c)] }
}
