package pgdriver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/catalog/sqltext"
	"sluice/internal/gateway/driver"
)

// Tables implements driver.Surveyor.
func (d *Driver) Tables(ctx context.Context, deadline time.Time, tool *catalog.Tool) (driver.Tables, driver.Answer) {
	statements := statementsOf(tool)
	found := d.tablesUsed.get(ctx, deadline, d, fmt.Sprint(tool.Records != nil, jsonList(statements)), func(ctx context.Context, conn *pgconn.PgConn) (*driver.Tables, error) {
		s := sourcesOn(ctx, conn)
		return s.tablesOf(statements, tool.Records != nil), s.err
	})
	if found == nil {
		return driver.Tables{}, driver.Answer{Kind: driver.Retry, Reason: "its catalog has not said which tables " + tool.Name + " uses"}
	}
	return *found, driver.Answer{Kind: driver.Done}
}

// describedTables are a tool's tables under one stamp of the schema.
type describedTables struct {
	schema string
	*driver.Tables
}

// describeTables is Tables for the code of one session.
func (d describer) describeTables(ctx context.Context, send sender, tool *catalog.Tool) (*driver.Tables, error) {
	statements := statementsOf(tool)
	subject := jsonList(statements)
	if cached, ok := d.stampedTables.Load(subject); ok && cached.(describedTables).schema == d.schema {
		return cached.(describedTables).Tables, nil
	}
	s := newSources(ctx, send)
	tables := s.tablesOf(statements, false)
	if s.err != nil {
		return nil, s.err
	}
	slices.Sort(tables.Overwritten)
	tables.Overwritten = slices.Compact(tables.Overwritten)
	d.stampedTables.Store(subject, describedTables{d.schema, tables})
	return tables, nil
}

// statementsOf returns a tool's statement, and that of its undo if it has one.
func statementsOf(tool *catalog.Tool) []string {
	statements := []string{statementLike(tool)}
	if tool.Undo != nil && tool.Undo.Statement != nil {
		statements = append(statements, tool.Undo.Statement.SQL)
	}
	return statements
}

// statementLike returns a tool's statement, or one that uses the same tables as a tool on records does.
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
	table, where := pgx.Identifier(records.Table.Name).Sanitize(), " WHERE "+strings.Join(key, " AND ")
	switch {
	case tool.Tier == catalog.Read:
		return "SELECT FROM " + table
	case tool.Deletes():
		return "DELETE FROM " + table + where
	}
	return fmt.Sprintf("WITH created AS (INSERT INTO %[1]s (%s) VALUES (%s)) UPDATE %[1]s SET (%[4]s) = (NULL)%s",
		table, strings.Join(columns[:len(key)], ", "), strings.Join(params, ", "), strings.Join(columns[len(key):], ", "), where)
}

// tablesOf takes what statementsOf returns.
func (s *sources) tablesOf(statements []string, ofRecords bool) *driver.Tables {
	tables := &driver.Tables{Known: true}
	for i, sql := range statements {
		statement := codeOf(sql)
		s.eachWrite(statement, write{}, func(w write) {
			switch {
			case i > 0, w.table == nil, w.Verb == sqltext.Insert, w.table.View != "":
			case w.site == inStatement && (ofRecords || statement.OnlyAdds()):
				tables.Own = w.table.Root
			case !w.adds:
				tables.Overwritten = append(tables.Overwritten, w.table.Root)
			}
			switch {
			case w.table == nil:
				tables.Known = false
			case w.Verb == sqltext.Insert:
				tables.Inserted = append(tables.Inserted, w.table.Root)
			default:
				tables.Changed = append(tables.Changed, w.table.Root)
			}
		})
	}
	tables.Used = slices.Clone(tables.Changed)
	for _, text := range slices.Concat(statements, s.bodies) {
		used, known := s.read(sqltext.Scan(text))
		tables.Known = tables.Known && known
		for _, r := range used {
			tables.Used = append(tables.Used, r.Root)
		}
	}
	return tables
}
