package run

import (
	"context"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// A collection's table is used only in its database's lane. A statement outside the lane cannot name the records that it touches,
// and so is ordered neither with its own run's buffered writes nor with other workflows. Otherwise:
//
//	A takes a unit with a reversible statement     B gets that record, and commits on it     A aborts
//	A puts a price                                 its reversible statement charges the old one

// checkOnePath fails a call whose statement, or whose hold's, runs outside the lane and may use a collection's table.
func (t *Attempt) checkOnePath(ctx context.Context, c *Call) (*api.Answer, error) {
	if c.invalid != nil {
		return nil, nil
	}
	for _, tool := range [...]*catalog.Tool{c.Tool, c.Tool.Hold} {
		if tool == nil || !isSQL(tool) || tool.Tier != catalog.Reversible && tool.Tier != catalog.Irreversible {
			continue
		}
		records, err := t.collectionUsedBy(ctx, c, tool)
		if err != nil {
			return nil, err
		}
		if records != nil {
			return t.tagAnswer(c, failed(api.Errorf(api.Error_INVALID, `%s may use the table of the collection %s outside the commit, `+
				`where nothing orders it with that collection's reads and writes: use a record tool, or give the statement tier = "bufferable"`,
				tool.Name, records.Name)), nil), nil
		}
	}
	return nil, nil
}

// collectionUsedBy returns a collection whose table a statement or its undo may read or write, or nil.
func (t *Attempt) collectionUsedBy(ctx context.Context, c *Call, tool *catalog.Tool) (*catalog.Records, error) {
	for _, records := range tool.Service.Postgres.Collections {
		asked := []*catalog.Tool{tool}
		if !records.Documents { // its table may be a partition, which the database names by its root
			asked = append(asked, records.Reader)
		}
		if err := t.askTables(ctx, c, asked...); err != nil {
			return nil, err
		}
		name := records.Table.Name
		if mayUse(tool, t.tables[tool], slices.Concat(name[len(name)-1:], t.tables[records.Reader].Used)) {
			return records, nil
		}
	}
	return nil, nil
}

// mayUse leaves a reversible statement's unread code to its database, which can still refuse the call before it commits.
func mayUse(tool *catalog.Tool, statement driver.Tables, tables []string) bool {
	return !statement.Known && tool.Tier != catalog.Reversible || slices.ContainsFunc(tables, func(table string) bool {
		return slices.Contains(statement.Used, table) || slices.Contains(statement.Inserted, table)
	})
}
