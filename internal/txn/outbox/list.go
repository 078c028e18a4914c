package outbox

import (
	"github.com/google/btree"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// list is a stored set of effects' ids. A page of it costs the same however long it is.
type list struct {
	rows   *table.Table[uint64, wire.Pointer, *wire.Pointer]
	sorted *btree.BTreeG[uint64]
}

func loadList(set *table.Set, prefix byte) list {
	l := list{table.Resident[uint64, wire.Pointer](set, prefix), btree.NewOrderedG[uint64](32)}
	for p := range l.rows.All() {
		l.sorted.ReplaceOrInsert(p.Effect)
	}
	return l
}

func (l list) add(id uint64) {
	l.rows.Insert(id).Effect = id
	l.sorted.ReplaceOrInsert(id)
}

func (l list) remove(id uint64) {
	l.rows.Delete(id)
	l.sorted.Delete(id)
}

func (l list) has(id uint64) bool { return l.rows.Get(id) != nil }

func (l list) count() int { return l.rows.Len() }

func (l list) firstAfter(after uint64, limit int) (ids []uint64) {
	l.sorted.AscendGreaterOrEqual(after, func(id uint64) bool {
		if id != after && len(ids) < limit {
			ids = append(ids, id)
		}
		return len(ids) < limit
	})
	return ids
}
