// Package unconfirmed keeps the commits at the end of a lone survivor's log, which may never have reached a majority:
//
//	a leader logs a commit, and is cut off     the majority aborts that attempt, refunds its charge, and is lost
//	the old leader is recovered                its log has the commit, and no refund
//
// The same disk would be left had the majority confirmed the commit. So a recovery applies it, and gives it a row here until
// an operator has looked. Meanwhile nobody learns its outcome or commits on its embedded records, and no join that has heard of it runs.
// So it can still be taken back.
//
// The package owns the table with the prefix '?'. Package txn calls it, from unconfirmed.go.
package unconfirmed

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// Table has a row for each commit that no operator has settled.
type Table struct {
	rows    *table.Table[string, wire.UnconfirmedRow, *wire.UnconfirmedRow]
	writers map[string][]string // the workflows that have written each embedded record
}

// Load opens it.
func Load(set *table.Set) *Table {
	t := &Table{rows: table.Resident[string, wire.UnconfirmedRow](set, '?'), writers: map[string][]string{}}
	for row := range t.rows.All() {
		t.index(row)
	}
	return t
}

func (t *Table) index(row *wire.UnconfirmedRow) {
	for _, w := range row.Writes {
		t.writers[w.Resource] = append(t.writers[w.Resource], row.Workflow)
	}
}

// Add takes a commit that a recovery has applied.
func (t *Table) Add(commit *wire.UnconfirmedRow) {
	row := t.rows.Insert(commit.Workflow)
	row.Workflow, row.Commit, row.Writes, row.Joins = commit.Workflow, commit.Commit, commit.Writes, commit.Joins
	t.index(row)
}

// Get returns a workflow's row for reading, or nil.
func (t *Table) Get(workflow string) *wire.UnconfirmedRow { return t.rows.Get(workflow) }

// Remove takes a workflow that has a row.
func (t *Table) Remove(workflow string) {
	for _, w := range t.Get(workflow).Writes {
		t.writers[w.Resource] = slices.DeleteFunc(t.writers[w.Resource], func(writer string) bool { return writer == workflow })
		if len(t.writers[w.Resource]) == 0 {
			delete(t.writers, w.Resource)
		}
	}
	t.rows.Delete(workflow)
}

// HeardBy returns a workflow of whose commit the join with this birth has heard, or "".
func (t *Table) HeardBy(born uint64) string {
	var found []string
	for row := range t.rows.All() {
		if slices.ContainsFunc(row.Joins, func(join *wire.Listener) bool { return join.Born == born }) {
			found = append(found, row.Workflow)
		}
	}
	return first(found)
}

// Beneath returns a workflow whose writes a seal may have seen or would overwrite, or "".
func (t *Table) Beneath(seal *wire.Seal) string {
	var found []string
	for _, a := range seal.Records {
		found = append(found, t.writers[a.Base.Resource]...)
	}
	for _, search := range seal.Searches {
		for resource, writers := range t.writers {
			if strings.HasPrefix(resource, search.Collection+"/"+search.Prefix) {
				found = append(found, writers...)
			}
		}
	}
	return first(found)
}

func first(workflows []string) string {
	if len(workflows) == 0 {
		return ""
	}
	return slices.Min(workflows)
}
