package losses

import "sluice/internal/transport/wire"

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
