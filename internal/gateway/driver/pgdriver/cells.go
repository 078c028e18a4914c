package pgdriver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/catalog/sqltext"
	"sluice/internal/gateway/driver"
)

// Cells implements driver.Surveyor.
func (d *Driver) Cells(ctx context.Context, deadline time.Time, tool *catalog.Tool) []driver.Cells {
	sql := statementLike(tool)
	found := d.cells.get(ctx, deadline, d, fmt.Sprint(tool.Tier, sql), func(ctx context.Context, conn *pgconn.PgConn) (*[]driver.Cells, error) {
		s := newSources(ctx, func(ctx context.Context, queries ...query) (int, error) {
			return 0, exchangeAndRollBack(ctx, conn, append([]query{{sql: keepPlansSQL}}, queries...)...)
		})
		if tool.Tier != catalog.Read {
			cells := s.cellsOverwritten(sqltext.Scan(sql))
			return &cells, s.err
		}
		described, err := conn.Prepare(ctx, "", sql, nil)
		if err != nil {
			return nil, err
		}
		cells := s.cellsRead(sqltext.Scan(sql), described.Fields)
		return &cells, s.err
	})
	if found == nil {
		return []driver.Cells{{Swept: tool.Deletes()}}
	}
	return *found
}

// statementLike returns a tool's statement, or one that uses the same cells as a tool on records does.
func statementLike(tool *catalog.Tool) string {
	records := cmp.Or(tool.Searches, tool.Records)
	if records == nil {
		return tool.Request.Statement.SQL
	}
	var columns, key []string
	for i, name := range slices.Concat(records.Table.Key, records.Table.Columns) {
		columns = append(columns, pgx.Identifier{name}.Sanitize())
		if i < len(records.Table.Key) {
			key = append(key, fmt.Sprintf("%s = $%d", columns[i], i+1))
		}
	}
	table, list, where := pgx.Identifier(records.Table.Name).Sanitize(), strings.Join(columns, ", "), " WHERE "+strings.Join(key, " AND ")
	switch {
	case tool.Searches != nil:
		return "SELECT " + list + " FROM " + table
	case tool.Tier == catalog.Read:
		return "SELECT " + list + " FROM " + table + where
	case tool.Deletes():
		return "DELETE FROM " + table + where
	}
	return "UPDATE " + table + " SET (" + strings.Join(columns[len(key):], ", ") + ") = (NULL)" + where
}

// cellsOverwritten leaves out inserts and adds, and what their triggers do.
func (s *sources) cellsOverwritten(text sqltext.Text) (all []driver.Cells) {
	s.eachWrite(text, ownText, func(w sqltext.Write, table *relation, from origin) bool {
		if w.Verb == sqltext.Insert || w.Text.OnlyAdds() {
			return false
		}
		cells := driver.Cells{Swept: from == afterADelete}
		if table != nil {
			cells.Table, cells.Columns = table.Root, table.columnsAmong(w.Assigned())
		}
		if table != nil && from == ownText {
			cells.Fixed = w.Text.Fixed()
		}
		if table == nil || table.View == "" {
			all = append(all, cells)
		}
		return true
	})
	return all
}

// columnsAmong returns all the columns, unless there are names and each is a column's.
func (r *relation) columnsAmong(names []string) []string {
	all := slices.Sorted(maps.Values(r.Columns))
	if names == nil || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(all, name) }) {
		return all
	}
	return names
}

func (s *sources) cellsRead(text sqltext.Text, result []pgconn.FieldDescription) (all []driver.Cells) {
	used, through, known := s.read(text)
	if !known {
		return []driver.Cells{{Shown: new(relation).shownIn(result, nil), Total: text.IsTotal()}}
	}
	tables := slices.DeleteFunc(slices.Clone(used), func(r *relation) bool { return r.View != "" })
	for _, r := range tables {
		cells := driver.Cells{Table: r.Root, Columns: r.columnsIn(through), Shown: r.shownIn(result, tables), Total: text.IsTotal()}
		elsewhere := func(other sqltext.Text) bool { return other.Names(r.Name) && !slices.Equal(other, text) }
		if !slices.ContainsFunc(through, elsewhere) {
			cells.Fixed = text.Fixed()
		}
		all = append(all, cells)
	}
	return all
}

// columnsIn returns the columns of whose values some queries may tell.
func (r *relation) columnsIn(queries []sqltext.Text) []string {
	named := func(column string) bool {
		return slices.ContainsFunc(queries, func(q sqltext.Text) bool {
			return q.WithoutOrder().Names(column) || q.Names(r.Name) && q.UsesWholeRowsOf(r.Name)
		})
	}
	var behindGenerated []string
	for column, expression := range r.Generated {
		if named(column) {
			behindGenerated = append(behindGenerated, sqltext.Scan(expression).Words()...)
		}
	}
	return slices.DeleteFunc(r.columnsAmong(nil), func(column string) bool { return !named(column) && !slices.Contains(behindGenerated, column) })
}

// shownIn returns the columns of r that a result has. One that comes through a view, a function or an expression goes by its name.
func (r *relation) shownIn(result []pgconn.FieldDescription, tables []*relation) (shown []string) {
	for _, field := range result {
		i := slices.IndexFunc(tables, func(table *relation) bool { return table.OID == field.TableOID })
		if i < 0 {
			shown = append(shown, field.Name)
		} else if tables[i].Root == r.Root {
			shown = append(shown, tables[i].Columns[field.TableAttributeNumber])
		}
	}
	return shown
}
