package run

import (
	"context"
	"slices"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A write **rests on** a snapshot's read if it updates or deletes a row of a table that the read has used. No spelling of a key, and
// no list of columns, shows them to be apart. Only a write's own rows may be left out: a record that the run has got, or rows to which it adds.
//
// The database says which tables the read has used. The lane says which a write overwrites, when it makes that write: each step is told
// which tables to spare, and one that does not sends the seal back. A write that the lane cannot stop in time goes by its text,
// and code that does not show its tables then overwrites them all. That text may be outdated. So a reversible call's result lists its tables,
// and a deciding call and a promise's first pass are told which to spare too.

// withHolds returns some calls, and their holds as calls of their own.
func withHolds(calls ...*Call) (all []*Call) {
	for _, c := range calls {
		all = append(all, c)
		if c.reversible != nil && c.Tool.Hold != nil {
			hold := *c
			hold.Call = c.reversible
			all = append(all, &hold)
		}
	}
	return all
}

// knowsOnlyFrom reports whether c writes to a read's database, after that read, and the run has not made the same read itself.
func (t *Attempt) knowsOnlyFrom(c *Call, read *snapshotRead) bool {
	repeats := func(e *Call) bool {
		return e.counts() && e.apart == nil && e.Op == nil && e.Tool.Name == read.Tool.Name && t.runner.signRead(e.Call) == read.seen.call
	}
	switch {
	case !c.writesRows(), c.index < read.from:
		return false
	case read.Call == nil:
		return true
	case !read.isSQL() && (c.sparesRecords() || c.Tool.Tier == catalog.Reversible): // whose driver lets it write no collection's table
		return false
	}
	return c.sharesDatabaseWith(read.Call) && !t.hasGot(read.Call, c) && !slices.ContainsFunc(t.calls[:c.index], repeats)
}

// hasGot reports whether the run has itself read a call's record before another call.
func (t *Attempt) hasGot(record, before *Call) bool {
	return record.Op != nil && slices.ContainsFunc(t.calls[:before.index], func(e *Call) bool { return t.hasRead(e, record.Resources[0]) })
}

// askTablesOf gets all that restsOn needs. A read whose database has not listed its tables goes by its text.
func (t *Attempt) askTablesOf(ctx context.Context, read *snapshotRead, writes []*Call) error {
	for _, c := range writes {
		if err := t.askTables(ctx, c, c.Tool); err != nil {
			return err
		}
	}
	read.tables = []string{driver.AnyTable}
	switch {
	case read.seen.tables != nil:
		read.tables = read.seen.tables.Names
	case read.Call != nil:
		if err := t.askTables(ctx, writes[0], read.Tool); err != nil {
			return err
		}
		if tables := t.tables[read.Tool]; tables.Known {
			read.tables = tables.Used
		}
	}
	return nil
}

// restsOn is false for a call whose tool no review has described.
func (t *Attempt) restsOn(c *Call, read *snapshotRead) bool {
	tables, described := t.tables[c.Tool]
	if !described || !t.knowsOnlyFrom(c, read) {
		return false
	}
	var reported *wire.TableNames
	if c.Tool.Tier == catalog.Reversible {
		reported = t.pendingCall(c).GetResult().GetTables()
	}
	overwritten := t.overwrote[c.Tool.Name]
	switch {
	case t.isObserved(c):
	case reported != nil:
		overwritten = reported.Names
	case tables.Known:
		overwritten = slices.Concat(overwritten, tables.Overwritten)
	default:
		overwritten = []string{driver.AnyTable}
	}
	byNames := read.Call != nil && !read.isSQL() // checkOverwrite compares two records
	if c.Op != nil && t.writing(c) == overwrite && !byNames && !t.hasGot(c, c) {
		overwritten = append(slices.Clip(overwritten), tables.Own)
	}
	return slices.ContainsFunc(overwritten, func(written string) bool {
		return slices.ContainsFunc(read.tables, func(used string) bool {
			return used == written || used == driver.AnyTable || written == driver.AnyTable
		})
	})
}

// isObserved reports whether the lane can stop c. It cannot once a deciding call has been accepted.
func (t *Attempt) isObserved(c *Call) bool {
	decides := func(other *Call) bool { return other != nil && other.counts() && other.Tool.Decides }
	return c.Tool.InLane() && !slices.ContainsFunc(t.calls, decides)
}

// spareSeenTables tells each write among a lane's steps the tables of the reads that will not be validated.
func (t *Attempt) spareSeenTables(calls []*Call, steps *wire.Steps) {
	if len(t.seen) == 0 {
		return
	}
	for i, c := range calls {
		if tables := t.tablesToSpare(c); len(tables) > 0 && c.Tool.InLane() {
			steps.Steps[i].Spares, steps.Steps[i].OwnTable = tables, t.tables[c.Tool].Own
		}
	}
}

// tablesToSpare returns those of the reads that c follows, and that will not be validated.
func (t *Attempt) tablesToSpare(c *Call) (tables []string) {
	for _, read := range t.seen {
		if read.state != unchanged && t.knowsOnlyFrom(c, read) {
			tables = append(tables, read.tables...)
		}
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// noteOverwritten takes the tables in a verdict on c, and reports whether any is news. They count for every call of its tool.
func (t *Attempt) noteOverwritten(c *Call, tables []string) (isNews bool) {
	for _, table := range tables {
		if !slices.Contains(t.overwrote[c.Tool.Name], table) {
			note(&t.overwrote, c.Tool.Name, append(t.overwrote[c.Tool.Name], table))
			isNews = true
		}
	}
	return isNews
}
