package resources

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/record"
)

// Write makes a run's writes a record's committed value, and lists them in the effect that will deliver them.
// It returns the write that this effect must follow, or 0, and the home that has that write.
// What it lists is valid until the next call.
func (t *Table) Write(r *Row, a *wire.Access, e *wire.Effect) (previous uint64, home uint32) {
	t.writes.Reset()
	r.Adopt(a.Base)
	value, version := r.Value, r.Version
	for _, op := range a.Ops {
		if record.Writes(op) {
			value, _ = record.Apply(value, op)
			write := t.writes.Next()
			*write = wire.Write{Resource: r.Name, Version: version, Value: value}
			e.Writes = append(e.Writes, write)
			version++
		}
	}
	r.Set(true, value, version)
	t.Owe(e, r)
	previous, home = r.LastWrite, r.LastWriteHome
	r.LastWrite, r.LastWriteHome = e.Id, e.Links.Home
	return previous, home
}

// Owe ties a committed effect or a compensation to a resource until it is Delivered.
func (t *Table) Owe(e *wire.Effect, r *Row) {
	e.Links.Resources = append(e.Links.Resources, r.Name)
	r.countOwed(e.Undo, +1)
	t.Change(r)
}

// Delivered follows Owe.
func (t *Table) Delivered(e *wire.Effect, r *Row) {
	r.countOwed(e.Undo, -1)
	if r.LastWrite == e.Id {
		r.LastWrite, r.LastWriteHome = 0, 0
	}
	if len(e.Writes) > 0 || e.Undo {
		t.Change(r) // a read that was sent after the commit may still have missed it
	}
	t.NoteFreed(r)
}

// Reserve counts an effect that may come as undelivered, though nothing has changed yet.
func (t *Table) Reserve(r *Row) { r.countOwed(false, +1) }

// Unreserve follows Reserve.
func (t *Table) Unreserve(r *Row) {
	r.countOwed(false, -1)
	t.NoteFreed(r)
}

func (r *Row) countOwed(undo bool, n int) {
	undos := 0
	if undo {
		undos = n
	}
	cluster.Assert(int(r.Owed)+n >= 0 && int(r.OwedUndos)+undos >= 0, "an effect is delivered only if it was owed")
	r.Edit()
	r.Owed, r.OwedUndos = r.Owed+uint32(n), r.OwedUndos+uint32(undos)
	r.countOwedAbove(n, undos)
	if r.deep != nil {
		r.deep.noteOwed(r)
	}
}

// Change notes that a resource has just changed, or is about to.
func (t *Table) Change(r *Row) {
	r.Edit()
	r.Changed = t.log.Position
	if r.deep != nil {
		r.deep.recent.add(r.Name, r.Changed)
	}
	for above := r.parent; above != nil; above = above.parent {
		above.Edit()
		above.ChangedBelow = r.Changed
	}
}

// UseForEffect returns the row that stands for an opaque effect's resource. Where no opaque tool
// reads, one row counts all the effects under a first segment, so a backlog of
// millions takes no memory; the first to read there waits for that row to drain. But see Narrow.
func (t *Table) UseForEffect(name string) *Row {
	if t.Watched(name) {
		return t.Use(name)
	}
	return t.Use(Root(name))
}
