package submissions

import (
	"iter"

	"sluice/internal/txn/table"
)

// rows finds a submission wherever it lies. One on the shelf comes into memory, and into the indexes, when it is edited.
// At the end of the entry, those that rest go back. So the rest of the package is written as if all were in memory.
type rows struct {
	table    *Table
	inMemory *table.Table[string, Row, *Row]

	// Since the last entry ended:
	read   map[string]*Row // from the shelf, where they still are. So a row has one address
	edited []*Row
}

// Get changes nothing that is replicated, so a query may call it.
func (r *rows) Get(workflow string) *Row {
	if row := r.inMemory.Get(workflow); row != nil || r.table.shelf.len() == 0 {
		return row
	}
	if row := r.read[workflow]; row != nil {
		return row
	}
	if at := r.table.shelf.places.Get(workflow); at != nil {
		return r.shelvedAs(state(at.State), at.Born)
	}
	return nil
}

// shelvedAs returns nil unless the shelf has such a submission.
func (r *rows) shelvedAs(in state, born uint64) *Row {
	value := r.table.shelf.sorted.Get(rowKey(in, born))
	if value == nil {
		return nil
	}
	row := decodeRow(value)
	if r.read[row.Workflow] == nil {
		r.read[row.Workflow] = row
	}
	return r.read[row.Workflow]
}

// Edit must come before any change to a submission, which must exist.
func (r *rows) Edit(workflow string) *Row {
	row := r.inMemory.Edit(workflow)
	if row == nil {
		row = r.Get(workflow)
		delete(r.read, workflow)
		r.table.unshelve(row)
		r.inMemory.Adopt(workflow, row)
		r.table.index(row)
	}
	r.edited = append(r.edited, row)
	return row
}

// Insert returns a row that has only its id.
func (r *rows) Insert(workflow string) *Row {
	row, name := r.inMemory.InsertNamed(workflow)
	row.Workflow = name
	r.edited = append(r.edited, row)
	return row
}

// Delete takes a submission that has been edited in this entry.
func (r *rows) Delete(workflow string) { r.inMemory.Delete(workflow) }

// Len counts those in memory.
func (r *rows) Len() int { return r.inMemory.Len() }

// All yields those in memory, in no order.
func (r *rows) All() iter.Seq[*Row] { return r.inMemory.All() }

func (r *rows) endEntry() {
	for _, row := range r.edited {
		if r.table.rests(row) && r.inMemory.Get(row.Workflow) == row {
			r.table.unindex(row)
			r.inMemory.Delete(row.Workflow)
			r.table.shelve(row)
		}
	}
	clear(r.edited)
	r.edited = r.edited[:0]
	clear(r.read)
}
