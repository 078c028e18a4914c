package resources

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// A record is deferred while it has committed writes and no known value: see txn/deferred.go.

// Defer ties a committed effect to a record whose value is not known, behind those that are deferred already.
func (t *Table) Defer(e *wire.Effect, r *Row) {
	t.Owe(e, r)
	r.Deferred, r.DeferredOps = append(r.Deferred, e.Id), r.DeferredOps+uint32(len(e.Ops))
}

// TakeDeferred returns a record's deferred effects, oldest first, and leaves it with none. They are still owed.
func (r *Row) TakeDeferred() (effects []uint64) {
	r.Edit()
	effects, r.Deferred, r.DeferredOps = r.Deferred, nil, 0
	return effects
}

// Current reports whether what a gateway has loaded is what its service holds, if the log does not know better: see Base.
func (t *Table) Current(loaded *wire.Base) bool {
	return loaded.GetPosition() != 0 && loaded.Position >= t.Horizon()
}

// WriteDeferred is Write for the operations of an effect that has been owed since it was deferred.
func (t *Table) WriteDeferred(r *Row, ops []*wire.Op, e *wire.Effect) (previous uint64, home uint32) {
	cluster.Assert(r.Known, "a deferred write is worked out only from a known value")
	previous, home = t.Write(r, &wire.Access{Ops: ops}, e)
	r.countOwed(false, -1)
	return previous, home
}

// AllDeferred returns the records that are deferred, by name. It is slow.
func (t *Table) AllDeferred() (rows []*Row) {
	for r := range t.rows.All() {
		if len(r.Deferred) > 0 {
			rows = append(rows, r)
		}
	}
	slices.SortFunc(rows, func(a, b *Row) int { return strings.Compare(a.Name, b.Name) })
	return rows
}
