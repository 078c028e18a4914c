// Package covers remembers what each workflow's snapshots have read, and what others have committed there since (I52).
//
// A snapshot may run on another gateway than its caller, so only the log hears of both. Covers are kept by id and
// not by attempt, since a later attempt may be given a recorded snapshot. Package txn calls it, in snapshot.go.
package covers

import (
	"cmp"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/overlap"
	"sluice/internal/txn/table"
)

const (
	// maxChanges bounds the commits that one workflow is told of.
	maxChanges = 64
	itemBytes  = 96 // in memory, apart from its name
)

// Table is the covers of each workflow id.
type Table struct {
	log     *cluster.State
	rows    *table.Table[string, wire.CoverRow, *wire.CoverRow] // by workflow
	watched overlap.Index[string]                               // the workflows that have room for changes, by what they have covered
}

// Load opens the table, whose prefix is '='.
func Load(set *table.Set, log *cluster.State) *Table {
	c := &Table{log: log, rows: table.Resident[string, wire.CoverRow](set, '='), watched: overlap.NewIndex[string]()}
	for row := range c.rows.All() {
		c.index(row)
	}
	return c
}

// Add takes resources that a snapshot of an attempt has just found current. They are kept at least until that attempt's deadline.
func (c *Table) Add(id *wire.Attempt, resources []string) {
	row := c.rows.Edit(id.Workflow)
	if row == nil {
		workflow := strings.Clone(id.Workflow)
		row = c.rows.Insert(workflow)
		row.Workflow = workflow
	} else {
		c.unindex(row)
	}
	had := c.Of(id)
	for _, resource := range resources {
		if _, found := slices.BinarySearch(had, resource); !found {
			row.Covers = append(row.Covers, &wire.Cover{Resource: strings.Clone(resource), Position: c.log.Position, Attempt: id.Attempt})
		}
	}
	row.UntilUs = max(row.UntilUs, id.DeadlineUs)
	c.index(row)
}

// Of returns what an attempt's own snapshots have covered, in order.
func (c *Table) Of(id *wire.Attempt) (resources []string) {
	for _, cover := range c.rows.Get(id.Workflow).GetCovers() {
		if cover.Attempt == id.Attempt {
			resources = append(resources, cover.Resource)
		}
	}
	slices.Sort(resources)
	return resources
}

// Since returns the position at which an attempt first covered a resource, or else at which its id did, or else 0.
func (c *Table) Since(id *wire.Attempt, resource string) (position uint64) {
	for _, cover := range c.rows.Get(id.Workflow).GetCovers() {
		if !frontier.Overlap(cover.Resource, resource) {
			continue
		}
		if cover.Attempt == id.Attempt {
			return cover.Position
		}
		position = cmp.Or(position, cover.Position)
	}
	return position
}

// ChangedSince reports whether another workflow has committed on a resource since it was covered, if that is known.
func (c *Table) ChangedSince(workflow, resource string, position uint64) (changed, known bool) {
	row := c.rows.Get(workflow)
	if row == nil || row.Overflowed || position == 0 {
		return false, false
	}
	return slices.ContainsFunc(row.Changes, func(change *wire.Cover) bool {
		return change.Position >= position && frontier.Overlap(change.Resource, resource)
	}), true
}

// Watches reports whether Changed has anything to do.
func (c *Table) Watches() bool { return !c.watched.Empty() }

// Changed takes a resource that a workflow is about to commit a change to.
func (c *Table) Changed(by, resource string) {
	for _, workflow := range slices.Compact(slices.Sorted(c.watched.Find(resource))) {
		if workflow == by {
			continue
		}
		row := c.rows.Edit(workflow)
		c.unindex(row)
		row.Changes = append(row.Changes, &wire.Cover{Resource: strings.Clone(resource), Position: c.log.Position})
		if len(row.Changes) > maxChanges {
			row.Changes, row.Overflowed = nil, true
		}
		c.index(row)
	}
}

// Drop takes a workflow that has its final outcome.
func (c *Table) Drop(workflow string) {
	if row := c.rows.Get(workflow); row != nil {
		c.unindex(row)
		c.rows.Delete(row.Workflow)
	}
}

// Sweep drops the covers of the ids that are no longer being tried.
func (c *Table) Sweep(isOpen func(workflow string) bool) {
	var ended []string
	for row := range c.rows.All() {
		if row.UntilUs < c.log.ClockUs {
			ended = append(ended, row.Workflow)
		}
	}
	slices.Sort(ended)
	for _, workflow := range slices.DeleteFunc(ended, isOpen) {
		c.Drop(workflow)
	}
}

func (c *Table) index(row *wire.CoverRow) {
	c.log.CountKept(row.Workflow, sizeOf(row))
	c.watched.Add(row.Workflow, watchedBy(row)...)
}

func (c *Table) unindex(row *wire.CoverRow) {
	c.log.CountKept(row.Workflow, -sizeOf(row))
	c.watched.Remove(row.Workflow, watchedBy(row)...)
}

func watchedBy(row *wire.CoverRow) (resources []string) {
	if row.Overflowed {
		return nil
	}
	for _, cover := range row.Covers {
		resources = append(resources, cover.Resource)
	}
	return resources
}

func sizeOf(row *wire.CoverRow) int {
	return itemBytes*(1+len(row.Covers)+len(row.Changes)) + row.SizeVT()
}
