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
		s := sourcesOn(ctx, conn)
		if tool.Tier != catalog.Read {
			cells := s.cellsOverwritten(codeOf(sql))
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
		return []driver.Cells{{Cause: driver.Fired}}
	}
	return *found
}

// statementLike returns a tool's statement, or one that uses the same cells as a tool on records does.
func statementLike(tool *catalog.Tool) string {
	records := cmp.Or(tool.Searches, tool.Records)
	if records == nil {
		return tool.Request.Statement.SQL
	}
	var columns, key, params []string
	for i, name := range slices.Concat(records.Table.Key, records.Table.Columns) {
		columns = append(columns, pgx.Identifier{name}.Sanitize())
		if i < len(records.Table.Key) {
			key, params = append(key, fmt.Sprintf("%s = $%d", columns[i], i+1)), append(params, fmt.Sprint("$", i+1))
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
	return fmt.Sprintf("WITH created AS (INSERT INTO %[1]s (%s) VALUES (%s)) UPDATE %[1]s SET (%[4]s) = (NULL)%s",
		table, strings.Join(columns[:len(key)], ", "), strings.Join(params, ", "), strings.Join(columns[len(key):], ", "), where)
}

// cellsOverwritten leaves out inserts and adds, but not what they fire.
func (s *sources) cellsOverwritten(statement code) (all []driver.Cells) {
	var writes []write
	s.eachWrite(statement, write{}, func(w write) { writes = append(writes, w) })
	for _, w := range writes {
		refills := func(other write) bool {
			return other.Verb == sqltext.Insert && other.table != nil && other.table.Root == w.table.Root
		}
		switch {
		case w.table == nil:
			all = append(all, driver.Cells{Cause: w.cause})
		case !w.adds && w.table.View == "":
			gone := w.Verb == sqltext.Delete && !slices.ContainsFunc(writes, refills)
			isAdded := func(column string) bool {
				return w.cause != driver.Direct && w.Assigned() != nil && slices.Contains(w.Text.Added(), column)
			}
			columns := slices.DeleteFunc(slices.Clone(w.columns), isAdded)
			all = append(all, driver.Cells{Table: w.table.Root, Columns: columns, Fixed: w.fixed, Cause: w.cause, Gone: gone})
		}
	}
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
			cells.Fixed = text.Fixed(r.Name, r.columnsInOrder())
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
