package pgdriver

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/singleflight"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// This file finds out which tables a step reaches. It knows tables, views and loggers. Any other code of the user's may reach them all.

// rootNameSQL names the table c, or the one of which it is a partition.
const rootNameSQL = `(SELECT relname FROM pg_class WHERE oid = coalesce(pg_partition_root(c.oid), c.oid))`

// writeReachSQL returns a driver.Reach for a write to the table $1, apart from its triggers. $2 says whether that is a delete.
const writeReachSQL = `SELECT json_build_object('Tables', ARRAY[` + rootNameSQL + `],
	'Known', NOT EXISTS (SELECT FROM pg_constraint WHERE $2::bool AND confrelid = ANY (c.oid || ARRAY` + partitionsSQL + `) AND confdeltype NOT IN ('a', 'r'))
		AND NOT EXISTS (SELECT FROM (SELECT classid, objid ` + partsSQL + ` AND classid <> 'pg_trigger'::regclass) part JOIN pg_depend USING (classid, objid)
			JOIN pg_proc p ON (p.tableoid, p.oid) = (refclassid, refobjid) WHERE ` + mayUseTablesSQL + `))
	FROM pg_class c WHERE c.oid = to_regclass($1)`

// mayUseTablesSQL is true for a function p of the user's, unless it is immutable or compiled.
const mayUseTablesSQL = `(p.oid >= 16384 AND (prokind = 'a' OR provolatile <> 'i' AND prolang NOT IN (12, 13)))`

// mentionsSQL is true if the text `source` may refer to `name`.
const mentionsSQL = `(strpos(lower(source), lower(name)) > 0 AND (name ~ '[^[:alnum:]_]' OR lower(name) = ANY (regexp_split_to_array(lower(source), '[^[:alnum:]_]+'))))`

// readReachSQL returns a driver.Reach for the statement $1, which the transaction has just parsed. That has locked its tables, and those of its views.
const readReachSQL = `WITH used AS (SELECT c.* FROM pg_locks JOIN pg_class c ON c.oid = relation WHERE pid = pg_backend_pid() AND c.oid >= 16384),
		texts (source) AS (SELECT $1::text UNION ALL SELECT pg_get_viewdef(oid) FROM used WHERE relkind = 'v'
			UNION ALL SELECT pg_get_expr(polqual, polrelid) FROM pg_policy WHERE polrelid IN (SELECT oid FROM used))
	SELECT json_build_object('Tables', ARRAY(SELECT ` + rootNameSQL + ` FROM used c),
		'Known', NOT EXISTS (SELECT FROM used WHERE NOT (relkind IN ('p', 'v', 'm', 'i', 'I') OR relkind = 'r' AND NOT relhassubclass))
			AND NOT EXISTS (SELECT FROM texts WHERE source ~* '_to_xml|ts_stat|ts_rewrite|dblink|crosstab|connectby')
			AND NOT EXISTS (SELECT FROM pg_proc p, LATERAL (SELECT proname::text) one (name) WHERE ` + mayUseTablesSQL + ` AND prorettype <> 'trigger'::regtype
				AND (EXISTS (SELECT FROM texts WHERE ` + mentionsSQL + `)
					OR p.oid IN (SELECT oprcode FROM pg_operator WHERE oid >= 16384 UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384))))`

var _ driver.Surveyor = (*Driver)(nil)

// Reach implements driver.Surveyor.
func (d *Driver) Reach(ctx context.Context, deadline time.Time, tool *catalog.Tool) driver.Reach {
	if tool.Records != nil {
		subject := strings.Join(tool.Records.Table.Name, "\x00")
		if tool.Deletes() {
			subject += "\x00\x00"
		}
		return d.reaches.get(ctx, deadline, d, subject, func(ctx context.Context, conn *pgconn.PgConn) (driver.Reach, error) {
			return d.reachOfWrite(ctx, conn, tool)
		})
	}
	sql := tool.Request.Statement.SQL
	return d.reaches.get(ctx, deadline, d, sql, func(ctx context.Context, conn *pgconn.PgConn) (driver.Reach, error) {
		parse := query{sql: sql, onlyParse: true, onTypes: func([]uint32) error { return nil }}
		return askReach(ctx, conn, query{sql: readReachSQL, params: texts(sql)}, parse)
	})
}

func askReach(ctx context.Context, conn *pgconn.PgConn, ask query, first ...query) (reach driver.Reach, err error) {
	var text string
	ask.onRow = scan(&text)
	if err := exchangeAndRollBack(ctx, conn, append(first, query{sql: keepPlansSQL}, ask)...); err != nil {
		return reach, err
	}
	return reach, json.Unmarshal([]byte(text), &reach)
}

func (d *Driver) reachOfWrite(ctx context.Context, conn *pgconn.PgConn, tool *catalog.Tool) (driver.Reach, error) {
	t, err := d.describeTable(ctx, conn, tool.Records)
	if err != nil || t.Rules || t.Cascades {
		return driver.Reach{}, err
	}
	reach, err := askReach(ctx, conn, query{sql: writeReachSQL, params: texts(t.Qualified, strconv.FormatBool(tool.Deletes()))})
	reach.RowsStandAlone = reach.Known && !t.RowSecurity
	if err != nil || !t.Triggers {
		return reach, err
	}
	l, err := confinedTriggersOf(ctx, conn, t)
	if l == nil {
		return driver.Reach{}, err
	}
	var inPartition string
	if _, err := exchange(ctx, conn, query{sql: partitionTriggersSQL, params: texts(t.Qualified), onRow: scan(&inPartition)}); err != nil || inPartition != "f" {
		return driver.Reach{}, err
	}
	reach.Tables = append(reach.Tables, l.logs...)
	return reach, nil
}

// partitionTriggersSQL is true if a partition of the table $1 has a trigger that the table has not.
const partitionTriggersSQL = `SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (ARRAY` + partitionsSQL + `)
	AND tgparentid = 0 AND NOT tgisinternal AND NOT ` + ownTriggerSQL + `) FROM pg_class c WHERE c.oid = to_regclass($1)`

// surveyLasts is how long a gateway goes by what the catalog has said.
const surveyLasts = time.Second

// surveyLead is how long before its end an answer that is in use is asked for again. Otherwise every commit would wait for that, once a second.
const surveyLead = surveyLasts / 8

// surveys remembers one kind of answer about tables and statements. The zero value of T must assume the worst.
type surveys[T any] struct {
	asking singleflight.Group
	known  sync.Map // a subject to its survey[T]
}

type survey[T any] struct {
	answer  T
	made    time.Time
	renewed atomic.Bool
}

// get returns a recent answer, or else waits for one. It returns the zero value if there is none in time.
func (s *surveys[T]) get(ctx context.Context, deadline time.Time, d *Driver, subject string, ask func(context.Context, *pgconn.PgConn) (T, error)) (worst T) {
	if last, ok := s.known.Load(subject); ok {
		last := last.(*survey[T])
		if age := time.Since(last.made); age < surveyLasts {
			if age > surveyLasts-surveyLead && !last.renewed.Swap(true) {
				s.start(d, subject, ask)
			}
			return last.answer
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case result := <-s.start(d, subject, ask):
		return result.Val.(T)
	case <-ctx.Done():
		return worst
	}
}

func (s *surveys[T]) start(d *Driver, subject string, ask func(context.Context, *pgconn.PgConn) (T, error)) <-chan singleflight.Result {
	return s.asking.DoChan(subject, func() (any, error) {
		ctx, cancel := context.WithTimeout(d.background, d.longLimit())
		defer cancel()
		var answer T
		err := d.borrow(ctx, func(conn *pgconn.PgConn) (err error) {
			answer, err = ask(ctx, conn)
			return err
		})
		if err != nil {
			answer = *new(T)
		}
		s.known.Store(subject, &survey[T]{answer: answer, made: time.Now()})
		return answer, nil
	})
}
