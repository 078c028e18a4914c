package pgdriver

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/catalog/sqltext"
	"sluice/internal/gateway/driver"
)

// Tables implements driver.Surveyor.
func (d *Driver) Tables(ctx context.Context, deadline time.Time, tool *catalog.Tool) (driver.Tables, driver.Answer) {
	statements := []string{statementLike(tool)}
	if tool.Undo != nil && tool.Undo.Statement != nil {
		statements = append(statements, tool.Undo.Statement.SQL)
	}
	found := d.tablesUsed.get(ctx, deadline, d, jsonList(statements), func(ctx context.Context, conn *pgconn.PgConn) (*driver.Tables, error) {
		s := sourcesOn(ctx, conn)
		return s.tablesOf(statements), s.err
	})
	if found == nil {
		return driver.Tables{}, driver.Answer{Kind: driver.Retry, Reason: "its catalog has not said which tables " + tool.Name + " uses"}
	}
	return *found, driver.Answer{Kind: driver.Done}
}

// tablesOf takes a trigger whose text does not show its tables to keep a history, which no other tool uses.
func (s *sources) tablesOf(statements []string) *driver.Tables {
	tables := &driver.Tables{Known: true}
	for _, sql := range statements {
		s.eachWrite(codeOf(sql), write{}, func(w write) {
			switch {
			case w.table == nil:
				tables.Known = tables.Known && w.cause != driver.Direct
			case w.Verb == sqltext.Insert:
				tables.Inserted = append(tables.Inserted, w.table.Root)
			case w.Verb == sqltext.Delete || !w.fixesKey():
				tables.Swept = append(tables.Swept, w.table.Root)
				fallthrough
			default:
				tables.Changed = append(tables.Changed, w.table.Root)
			}
		})
	}
	tables.Used = slices.Clone(tables.Changed)
	for i, text := range slices.Concat(statements, s.bodies) {
		used, _, known := s.read(sqltext.Scan(text))
		tables.Known = tables.Known && (known || i >= len(statements))
		for _, r := range used {
			tables.Used = append(tables.Used, r.Root)
		}
	}
	return tables
}
