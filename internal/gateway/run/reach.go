package run

import (
	"context"
	"slices"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// What a promise has read must stay true until its writes are made (I46). A step can use more than it names, so a seal also
// names the tables that its steps reach, and the log locks those. Otherwise, with a limit of 100 for each customer:
//
//	A reads a total of 0, puts an order of 80, and calls     B does the same
//	A's order is inserted, and a trigger raises the total    so is B's, and the total is 160

const (
	allTables = ""
	// These conflict only with allTables. They are for a step whose own resources are locked, but which code of unknown reach could meet.
	someTableRead, someTableWritten = "(read)", "(written)"
)

// nameTables follows addDecider, and takes its calls.
func (t *Attempt) nameTables(ctx context.Context, seal *wire.Seal, calls []*Call) {
	decider := seal.Decider
	if len(calls) == 0 || decider.GetKind() != wire.Decider_LANE || seal.Decline != nil {
		return
	}
	if !t.runner.View.Catalog().HasDecidingTool() {
		decider.TablesWritten = t.writtenWithoutName(ctx, calls)
		return
	}
	var read, written []string
	for _, c := range calls {
		service := c.Tool.Service.Name
		switch everything := wire.TableResource(service, allTables); {
		case decider.Prepares && c.writesToDecider() && isEarly(seal, c):
			reads, writes := t.tablesOfEarlyWrite(ctx, c)
			read, written = append(read, reads), append(written, writes...)
		case c.Op != nil && record.Writes(c.opAsTold()):
			written = append(written, t.tablesReachedBy(ctx, c.Tool)...)
		case c.Op == nil && c.Tool.Tier != catalog.Read:
			written = append(written, wire.TableResource(service, someTableWritten))
		case decider.CallMs == 0:
		case slices.Contains(written, everything) && reservationOf(seal, c) != wire.Reservation_SHARED: // it may show what a trigger has read
			read = append(read, everything)
		case c.Op == nil && c.Search == nil:
			read = append(read, t.tablesReachedBy(ctx, c.Tool)...)
		case c.Search != nil && c.Tool.ReadsWhatOthersWrite(): // and so locks its whole table
			tables, _ := t.tablesOfStep(ctx, c)
			read = append(read, wire.TableResource(service, tables[0]))
		case !reservationOf(seal, c).IsLate():
			read = append(read, wire.TableResource(service, someTableRead))
		}
	}
	if decider.CallMs > 0 {
		read = append(read, t.lockedForAbsence(ctx, seal, calls)...)
	}
	written = append(written, t.reachedByHolds(ctx, seal, calls)...)
	slices.Sort(read)
	slices.Sort(written)
	decider.TablesRead, decider.TablesWritten = slices.Compact(read), slices.Compact(written)
}

// lockedForAbsence returns the tables in which a promise has found no row. Otherwise:
//
//	A finds no cancellation, and its statement inserts an order     B finds no order, and its statement inserts a cancellation
//
// A run that finds no order, and then has a statement insert orders, most likely inserts that one, and so locks no table.
// Such promises pass each other, unless a database has been busy for this one, or that table can have late writes.
func (t *Attempt) lockedForAbsence(ctx context.Context, seal *wire.Seal, calls []*Call) (read []string) {
	for _, a := range seal.Records {
		if !t.leavesAbsent(a) {
			continue
		}
		tool := t.firstUse(a.Base.Resource).Tool
		for _, table := range t.tablesOfRecords(ctx, tool) {
			inserts := func(c *Call) bool {
				var used driver.Tables
				if c.Op == nil && c.writesToDecider() && c.Tool.Service == tool.Service {
					t.unlocked(func() { used, _, _ = t.runner.Relay.Tables(ctx, c.Tool) })
				}
				return slices.Contains(used.Inserted, table)
			}
			if t.verdicts.busy > 0 || tool.Records.Promising.Declared() || !slices.ContainsFunc(calls, inserts) {
				read = append(read, wire.TableResource(tool.Service.Name, table))
			}
		}
	}
	return read
}

// tablesOfEarlyWrite gives code that may use any row its database to itself, since it cannot see what others have prepared. Otherwise:
//
//	a trigger allows a customer one order, and A's is prepared     B's trigger counts none either
//
// For the same reason, such code in any other workflow waits for every early write.
func (t *Attempt) tablesOfEarlyWrite(ctx context.Context, c *Call) (read string, written []string) {
	service := c.Tool.Service.Name
	tables, known := t.tablesOfStep(ctx, c)
	if !known && !c.Tool.UsesOwnRows() {
		return wire.TableResource(service, allTables), []string{wire.TableResource(service, allTables)}
	}
	if !known { // if the server does not tell, the write is busy beside a promise that has locked one of its tables
		var used driver.Tables
		t.unlocked(func() { used, _, _ = t.runner.Relay.Tables(ctx, c.Tool) })
		tables = slices.Concat(used.Changed, used.Inserted, []string{someTableWritten})
	}
	for _, table := range tables {
		written = append(written, wire.TableResource(service, table))
	}
	return wire.TableResource(service, someTableRead), written
}

// reachedByHolds returns what a promised check writes. Its held units update its row, and fire its table's triggers.
// A rehearsal cannot show what those will do in the second pass. Otherwise:
//
//	A and B get a row, and check a count whose trigger leaves that row alone for now     both calls are accepted
//	A's trigger now stamps the row, and waits for B's read                               and B's waits for A's
func (t *Attempt) reachedByHolds(ctx context.Context, seal *wire.Seal, calls []*Call) (written []string) {
	for _, c := range calls {
		if reservationOf(seal, c) == wire.Reservation_SHARED && !record.Writes(c.opAsTold()) {
			written = append(written, t.tablesReachedBy(ctx, c.Tool)...)
		}
	}
	return written
}

// writtenWithoutName is all that the log needs where there are no promises: the databases in which a write may reach any row (P32).
func (t *Attempt) writtenWithoutName(ctx context.Context, calls []*Call) (written []string) {
	for _, c := range calls {
		if c.Op == nil || !record.Writes(c.opAsTold()) || !slices.Contains(t.reachOf(ctx, c.Tool), allTables) {
			continue
		}
		if everything := wire.TableResource(c.Tool.Service.Name, allTables); !slices.Contains(written, everything) {
			written = append(written, everything)
		}
	}
	return written
}

func reservationOf(seal *wire.Seal, c *Call) wire.Reservation {
	for _, a := range seal.Records {
		if c.Op != nil && a.Base.Resource == c.Resources[0] {
			return a.Reservation
		}
	}
	return wire.Reservation_UNRESERVED
}

func (t *Attempt) reachOf(ctx context.Context, tool *catalog.Tool) (tables []string) {
	var reach driver.Reach
	t.unlocked(func() { reach = t.runner.Relay.Reach(ctx, tool) })
	if !reach.Known {
		return []string{allTables}
	}
	return reach.Tables
}

func (t *Attempt) tablesReachedBy(ctx context.Context, tool *catalog.Tool) (resources []string) {
	for _, table := range t.reachOf(ctx, tool) {
		resources = append(resources, wire.TableResource(tool.Service.Name, table))
	}
	return resources
}
