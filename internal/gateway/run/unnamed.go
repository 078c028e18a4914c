package run

import (
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// A SQL statement need not name what it touches. Wherever the lane does not order it with another call of its database,
// such an **unnamed** statement is taken to touch all of each table that it may use. Otherwise:
//
//	A marks an order as paid, reversibly     B cancels it with an unnamed statement, and commits
//	A aborts                                 its undo makes the order new again

func isSQL(tool *catalog.Tool) bool {
	return tool.Records == nil && tool.Searches == nil && tool.Request != nil && tool.Request.Statement != nil
}

func (c *Call) isSQL() bool { return isSQL(c.Tool) }

// sparesRecords reports whether c is a statement with touches_records = false.
func (c *Call) sparesRecords() bool { return c.isSQL() && c.Tool.InLane() && !c.Tool.TouchesRecords() }

func (c *Call) sharesDatabaseWith(other *Call) bool {
	return c.Tool.Service.Name == other.Tool.Service.Name
}

func isUnnamed(c *catalog.Call) bool { return isSQL(c.Tool) && len(c.Resources) == 0 }

// goByTables reports whether two calls are of one database, and their resources cannot show them to be apart.
func goByTables(a, b *catalog.Call) bool {
	return a.Tool.Service.Name == b.Tool.Service.Name && (isUnnamed(a) || isUnnamed(b))
}

// sharesATable reports whether two tools may use one table, which one of them writes. It is true unless askTables has had both.
func (t *Attempt) sharesATable(a, b *catalog.Tool) bool {
	return t.tables[a].MayChange(t.tables[b]) || t.tables[b].MayChange(t.tables[a])
}

// askTables has the database describe some tools for a call, once for each attempt.
func (t *Attempt) askTables(ctx context.Context, c *Call, tools ...*catalog.Tool) error {
	for _, tool := range tools {
		if _, asked := t.tables[tool]; asked {
			continue
		}
		var tables driver.Tables
		if err := t.callService(ctx, c, func() (waits []*api.ServiceWait, err *api.Error) {
			tables, waits, err = t.runner.Relay.Tables(ctx, tool)
			return waits, err
		}); err != nil {
			return err
		}
		note(&t.tables, tool, tables)
	}
	return nil
}

// askTablesFor gets all that a call's answer and its place in the seal may need.
func (t *Attempt) askTablesFor(ctx context.Context, c *Call) error {
	var tools []*catalog.Tool
	for _, request := range []*catalog.Call{c.reversible, c.apart} {
		if request == nil || !isSQL(request.Tool) {
			continue
		}
		for _, earlier := range t.calls[:c.index] {
			if earlier.stands() && earlier.Tool.Tier != catalog.Read && goByTables(earlier.Call, request) {
				tools = append(tools, request.Tool, earlier.Tool)
			}
		}
	}
	if t.sealed {
		for _, rival := range t.reversibleRivals(c) {
			tools = append(tools, c.Tool, rival)
		}
	}
	return t.askTables(ctx, c, tools...)
}

// reversibleRivals returns the reversible statements of c's database, if c is an unnamed step of its lane.
func (t *Attempt) reversibleRivals(c *Call) (rivals []*catalog.Tool) {
	if c.invalid != nil || !c.Tool.InLane() || !isUnnamed(c.Call) {
		return nil
	}
	for _, tool := range t.runner.View.Catalog().Tools {
		if tool.Tier == catalog.Reversible && isSQL(tool) && tool.Service.Name == c.Tool.Service.Name && !c.Tool.Commutes(tool) {
			rivals = append(rivals, tool)
		}
	}
	return rivals
}

// heldResources returns those by which the log orders a held call. An unnamed one has all of the reversible statements on its tables.
func (t *Attempt) heldResources(c *Call) []string {
	if !isUnnamed(c.Call) {
		return c.Resources
	}
	var implied []string
	for _, rival := range t.reversibleRivals(c) {
		// Two inserts commute. An insert and an update do not, even by key: the update may have found no row under the new key.
		if t.sharesATable(c.Tool, rival) {
			implied = append(implied, rival.FirstSegments()...)
		}
	}
	if implied == nil {
		return c.Resources
	}
	slices.Sort(implied)
	return slices.Compact(implied)
}
