package pgdriver

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// writtenSQL lists the table $1, those that the transaction has locked in order to write them, and all to which their changes cascade.
// $2 says whether rows may be deleted. A table is opaque if a rule, another server or a trigger that is not its own takes part in a write.
const writtenSQL = `WITH RECURSIVE written (oid, cascaded) AS (
		SELECT to_regclass(nullif($1, ''))::oid, false
		UNION SELECT relation, false FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384 AND mode NOT IN ('AccessShareLock', 'RowShareLock')
		UNION SELECT conrelid, true FROM written JOIN pg_constraint ON contype = 'f' AND (confupdtype NOT IN ('a', 'r') AND ` + mayUpdateSQL + ` OR $2::bool AND confdeltype NOT IN ('a', 'r'))
			AND coalesce(pg_partition_root(confrelid), confrelid) = coalesce(pg_partition_root(written.oid), written.oid))
	SELECT coalesce(json_agg(json_build_object('Root', ` + rootNameSQL + `, 'Name', c.oid::regclass::text, 'Cascaded', cascaded, 'IsView', relkind = 'v',
		'Triggers', EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND (tgtype & 8 <> 0 OR ` + mayUpdateSQL + `) AND NOT tgisinternal AND NOT ` + ownTriggerSQL + `),
		'Opaque', NOT (relkind IN ('p', 'v') OR relkind = 'r' AND NOT relhassubclass)
			OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND ev_type <> '1')
			OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (ARRAY` + partitionsSQL + `) AND tgparentid = 0 AND NOT tgisinternal AND NOT ` + ownTriggerSQL + `))), '[]')
	FROM written JOIN pg_class c USING (oid)`

// mayUpdateSQL is false for the table of a record that is deleted.
const mayUpdateSQL = `(cascaded OR $1 = '' OR NOT $2::bool)`

type writtenTable struct {
	Root, Name                         string
	Cascaded, IsView, Triggers, Opaque bool
}

// Overwrites implements driver.Surveyor.
func (d *Driver) Overwrites(ctx context.Context, deadline time.Time, tool *catalog.Tool) driver.Reach {
	if tool.Records != nil {
		subject := fmt.Sprint("overwrites ", tool.Records.Table.Name, tool.Deletes())
		return d.reaches.get(ctx, deadline, d, subject, func(ctx context.Context, conn *pgconn.PgConn) (driver.Reach, error) {
			t, err := d.describeTable(ctx, conn, tool.Records)
			if err != nil {
				return driver.Reach{}, err
			}
			return askOverwrites(ctx, conn, tool.Service, t.Qualified, tool.Deletes())
		})
	}
	sql := tool.Request.Statement.SQL
	reach := d.reaches.get(ctx, deadline, d, "overwrites "+sql, func(ctx context.Context, conn *pgconn.PgConn) (driver.Reach, error) {
		parse := query{sql: sql, onlyParse: true, onTypes: func([]uint32) error { return nil }}
		return askOverwrites(ctx, conn, tool.Service, "", strings.Contains(strings.ToLower(sql), "delete"), parse)
	})
	// Parsing locks nothing for a TRUNCATE, a DO or a CALL.
	reach.Known = reach.Known && len(reach.Tables) > 0 && d.Reach(ctx, deadline, tool).Known
	return reach
}

func askOverwrites(ctx context.Context, conn *pgconn.PgConn, service *catalog.Service, name string, deletes bool, first ...query) (driver.Reach, error) {
	var text string
	ask := query{sql: writtenSQL, params: texts(name, strconv.FormatBool(deletes)), onRow: scan(&text)}
	if err := exchangeAndRollBack(ctx, conn, append(first, query{sql: keepPlansSQL}, ask)...); err != nil {
		return driver.Reach{}, err
	}
	var written []writtenTable
	if err := json.Unmarshal([]byte(text), &written); err != nil {
		return driver.Reach{}, err
	}
	reach := driver.Reach{Known: true}
	for _, w := range written {
		if !w.IsView {
			reach.Tables = append(reach.Tables, w.Root)
		}
		if w.Cascaded {
			reach.Cascades = append(reach.Cascades, w.Root)
		}
		reach.Known = reach.Known && !w.Opaque && !(w.IsView && w.Triggers)
		if reach.Known && w.Triggers {
			loggers, err := confinedTriggersOf(ctx, conn, &table{name: w.Name, records: &catalog.Records{Service: service}})
			if err != nil {
				return driver.Reach{}, err
			}
			reach.Known = loggers != nil // which only insert
		}
	}
	return reach, nil
}
