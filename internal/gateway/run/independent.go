package run

import (
	"context"
	"slices"
	"strings"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// The database says which cells a read uses, and which a write may overwrite. A write rests on a snapshot's read (unchanged.go)
// unless, in each table that they share, one of these holds:
//
//   - They are about other rows: their conditions give one column different values.
//   - A trigger or a foreign key makes the write, and sets no column that the read has used.
//   - The run has itself read the written rows, with each column that the snapshot has seen and the write sets.
//
// Without the columns:
//
//	A's snapshot lists Bob with 100     B adds 50     A reads Bob's currency, and stores 110

// askCells has the database describe a call's tool, once for each review.
func (t *Attempt) askCells(ctx context.Context, c *Call) {
	if _, asked := t.cells[c.Tool.Name]; !asked {
		var cells []driver.Cells
		t.unlocked(func() { cells = t.runner.Relay.Cells(ctx, c.Tool) })
		t.cells[c.Tool.Name] = cells
	}
}

// askCellsFor gets all that mayRestOn needs. Until then that finds no shared table.
func (t *Attempt) askCellsFor(ctx context.Context, c, read *Call) {
	if read != nil && c.sharesDatabaseWith(read) {
		for _, call := range append(t.readsBefore(c), c, read) {
			t.askCells(ctx, call)
		}
	}
}

func (c *Call) sharesDatabaseWith(other *Call) bool {
	return c.Tool.Service.Name == other.Tool.Service.Name
}

// readsBefore returns the run's own reads of c's database.
func (t *Attempt) readsBefore(c *Call) []*Call {
	return slices.DeleteFunc(slices.Clone(t.calls[:c.index]), func(e *Call) bool {
		return !e.stands() || e.apart != nil || e.Tool.Tier != catalog.Read || !e.sharesDatabaseWith(c) ||
			e.Op != nil && !t.hasRead(e, e.Resources[0])
	})
}

// mayRestOn reports whether c could overwrite something that the run knows only from a snapshot's read.
func (t *Attempt) mayRestOn(c *Call, read *snapshotRead) bool { return len(t.restingRows(c, read)) > 0 }

// restingRows returns where it could.
func (t *Attempt) restingRows(c *Call, read *snapshotRead) []rows {
	hasGot := func(record *Call) bool {
		return record.Op != nil && slices.ContainsFunc(t.calls[:c.index], func(e *Call) bool { return t.hasRead(e, record.Resources[0]) })
	}
	repeats := func(e *Call) bool {
		return e.counts() && e.apart == nil && e.Op == nil && e.Tool.Name == read.Tool.Name && t.runner.signRead(e.Call) == read.seen.call
	}
	written := slices.DeleteFunc(t.overwrittenBy(c), func(r rows) bool { return r.Cause == driver.Direct && hasGot(c) })
	switch {
	case c.index < read.from:
		return nil
	case read.Call == nil:
		return written
	case !c.sharesDatabaseWith(read.Call), c.sparesRecords() && !read.isSQL(), hasGot(read.Call), slices.ContainsFunc(t.calls[:c.index], repeats):
		return nil
	}
	return slices.DeleteFunc(written, func(r rows) bool {
		if r.areOwnRecord() && !read.isSQL() {
			return true // checkOverwrite compares records by their names
		}
		shared := slices.DeleteFunc(t.rowsOf(read.Call, r.Cells), func(seen rows) bool { return r.areApartFrom(seen) || r.spare(seen) })
		return len(shared) == 0 || slices.ContainsFunc(shared, func(seen rows) bool { return t.hasReadAgain(r, seen) })
	})
}

// hasReadAgain reports whether the run's own reads have shown all that a write sets and a snapshot has seen. Only its get stands in for a record.
func (t *Attempt) hasReadAgain(written, seen rows) bool {
	if seen.call.Op != nil && written.call.isGivenKeyOf(seen.call) {
		return false
	}
	resources := written.call.touches()
	if len(resources) == 0 {
		resources = []string{""}
	}
	return !slices.ContainsFunc(resources, func(resource string) bool {
		var own []rows
		for _, e := range t.readsBefore(written.call) {
			named := written.areNamed() && (e.Op != nil && e.hasKeyOf(resource) || t.hasRead(e, resource))
			for _, read := range t.rowsOf(e, written.Cells) {
				if read.MayShareTable(seen.Cells) && (named || read.include(written)) {
					own = append(own, read)
				}
			}
		}
		return len(own) == 0 || slices.ContainsFunc(written.columnsSharedWith(seen), func(column string) bool {
			return !written.tell(column) && !slices.ContainsFunc(own, func(read rows) bool { return read.tell(column) })
		})
	})
}

func (c *Call) isSQL() bool { return isSQL(c.Tool) }

// sparesRecords reports whether c is a statement with touches_records = false.
func (c *Call) sparesRecords() bool { return c.isSQL() && c.Tool.InLane() && !c.Tool.TouchesPromises() }

// gotARowOf reports whether e has read a whole row in a statement's database, and in no table that the statement is known to leave alone.
func (t *Attempt) gotARowOf(e, statement *Call) bool {
	if !e.counts() || e.Op == nil || !statement.isSQL() || !e.sharesDatabaseWith(statement) || !t.hasRead(e, e.Resources[0]) {
		return false
	}
	got, asked := t.cells[e.Tool.Name]
	return !asked || len(t.cells[statement.Tool.Name]) == 0 ||
		slices.ContainsFunc(got, func(cells driver.Cells) bool { return len(t.rowsOf(statement, cells)) > 0 })
}

// hasKeyOf reports whether a resource ends with the key of c's record.
func (c *Call) hasKeyOf(resource string) bool {
	return strings.HasSuffix(resource, strings.TrimPrefix(c.Resources[0], c.Tool.Records.Name))
}

// isGivenKeyOf reports whether a record's key is among a statement's parameters.
func (c *Call) isGivenKeyOf(read *Call) bool {
	params := c.given()
	return !slices.ContainsFunc(read.given(), func(segment string) bool { return !slices.Contains(params, segment) })
}
