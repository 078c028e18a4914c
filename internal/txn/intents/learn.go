package intents

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// Learn keeps the hints in a verdict, and notes the changes that an accepted intent has made.
func (in *Table) Learn(seal *wire.Seal, v *wire.Verdict) {
	accepted, position := v.Kind == wire.Verdict_ACCEPTED, in.log.Next()
	rows := RowsOf(v)
	for _, a := range seal.Records {
		written := accepted && slices.ContainsFunc(a.Ops, record.Writes)
		if !a.Decided || !written && v.Kind != wire.Verdict_STALE {
			continue
		}
		in.resources.Hint(a.Base.Resource, rows.Find(a.Base.Resource), position)
		if written && in.needsRow(seal, a) {
			in.resources.Change(in.resources.Use(a.Base.Resource))
		}
	}
	for _, held := range seal.Held {
		for _, name := range held.Resources {
			if held.Decided && accepted {
				r := in.resources.UseForEffect(name) // which may not be the row that was pinned
				in.resources.Change(r)
				in.resources.NoteFreed(r)
			}
		}
	}
}

// Rows is the records that a verdict shows.
type Rows struct {
	list  []*wire.Row
	index map[string]*wire.Row // nil for a short list
}

// RowsOf returns those of a verdict.
func RowsOf(v *wire.Verdict) Rows {
	const indexFrom = 32
	rows := Rows{list: v.Rows}
	if len(v.Rows) >= indexFrom {
		rows.index = make(map[string]*wire.Row, len(v.Rows))
		for _, row := range slices.Backward(v.Rows) {
			rows.index[row.Resource] = row
		}
	}
	return rows
}

// Find returns the first row of a resource, or nil.
func (rows Rows) Find(resource string) *wire.Row {
	if rows.index != nil {
		return rows.index[resource]
	}
	for _, row := range rows.list {
		if row.Resource == resource {
			return row
		}
	}
	return nil
}
