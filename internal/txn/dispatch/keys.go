package dispatch

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outbox"
	"sluice/internal/txn/table"
)

// sweepsPerRound is how many calls of age look at every young key once: about five seconds' worth.
const sweepsPerRound = 50

// orderingKeys has the last effect under each ordering key, until that has finished.
//
// Nearly all finish within seconds, and are in a slab meanwhile. A key that outlasts a round of sweeps is part of a
// backlog, and moves to a table that spills to disk. So an outage costs no memory for its keys.
type orderingKeys struct {
	young  *table.Slab[youngKey, *youngKey]
	byName table.Index
	old    *table.Table[string, wire.Pointer, *wire.Pointer]
}

type youngKey struct {
	table.Slot
	wire.OrderingKeyRow
	room [48]byte
}

func loadOrderingKeys(set *table.Set) *orderingKeys {
	k := &orderingKeys{young: table.LoadSlab[youngKey](set, 'K'), old: table.Spilling[string, wire.Pointer](set, 'L', outbox.LeastKept)}
	for row := range k.young.All() {
		k.byName.Add(table.HashName(row.Key), row.Number())
	}
	return k
}

func (k *orderingKeys) find(hash table.Hash, key string) *youngKey {
	for number := range k.byName.Candidates(hash) {
		if row := k.young.At(number); row.Key == key {
			return row
		}
	}
	return nil
}

// replace makes an effect the last under a key, and returns the one that was.
func (k *orderingKeys) replace(key string, last Ref) (previous Ref) {
	hash := table.HashName(key)
	row := k.find(hash, key)
	if row == nil {
		if old := k.old.Edit(key); old != nil {
			previous, old.Effect, old.Home = Ref{old.Effect, old.Home}, last.ID, last.Home
			return previous
		}
		row = k.young.New()
		room := table.Room(row.room[:])
		row.Key = room.String(key)
		k.byName.Add(hash, row.Number())
	}
	row.Edit()
	previous, row.Effect, row.Home = Ref{row.Effect, row.Home}, last.ID, last.Home
	return previous
}

// finish forgets a key if an effect that has finished is the last under it.
func (k *orderingKeys) finish(key string, effect uint64) {
	hash := table.HashName(key)
	switch row := k.find(hash, key); {
	case row != nil && row.Effect == effect:
		k.byName.Remove(hash, row.Number())
		k.young.Remove(row)
	case row == nil && k.old.Get(key).GetEffect() == effect:
		k.old.Delete(key)
	}
}

// age looks at one share of the young keys, and moves those that it has seen before.
func (k *orderingKeys) age(sweep uint64) {
	for row := range k.young.Share(int(sweep%sweepsPerRound), sweepsPerRound) {
		if !row.Old {
			row.Edit()
			row.Old = true
			continue
		}
		*k.old.Insert(row.Key) = wire.Pointer{Effect: row.Effect, Home: row.Home}
		k.byName.Remove(table.HashName(row.Key), row.Number())
		k.young.Remove(row)
	}
}
