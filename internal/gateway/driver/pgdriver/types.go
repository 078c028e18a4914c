package pgdriver

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// A session compiles a PL/pgSQL function once, with the types that its columns have then, and no statement makes it forget them.
// After a column is widened from numeric(10, 0), the function's %TYPE variable or NEW.amount would round 1.25 without an error.
//
// So a session is used only while the database's types are those that it was opened with. That is checked before it runs the
// user's code, and again before it commits what that code has written. A session that has aged is replaced, and the work is redone.

// typesSQL is an expression that changes with any of the user's columns, types, enums' labels, functions and schemas, and with a
// table's name. For the sake of a describer, it also changes with whatever a write may fire. Temporary ones do not count.
// While the user has no function in SQL or in a procedural language, and no trigger, view or rule, it costs little and has only the keys that cascade.
const typesSQL = `CASE WHEN EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND proname <> 'sluice_unexpected'
		AND prolang IN (SELECT oid FROM pg_language WHERE lanispl))
		OR EXISTS (SELECT FROM pg_trigger WHERE NOT tgisinternal)
		OR EXISTS (SELECT FROM (SELECT tableoid, oid FROM pg_proc WHERE oid >= 16384 AND prolang = 14 AND proname <> 'sluice_unexpected'
				UNION ALL SELECT 'pg_class'::regclass::oid, ev_class FROM pg_rewrite WHERE oid >= 16384) code (class, id)
			WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, id, 'e')))
	THEN (SELECT concat(count(*), '/', sum(hashint8extended(written_by::text::int8, name + n.xmin::text::int8)))
		FROM (SELECT relnamespace, a.xmin, hashnameextended(relname, 0) / 2 FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid
				WHERE c.oid >= 16384 AND attrelid >= 16384 AND attnum > 0 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'c') AND NOT relispartition
			UNION ALL SELECT typnamespace, xmin, 0 FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typcategory <> 'A'
			UNION ALL SELECT typnamespace, e.xmin, 0 FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid
			UNION ALL SELECT (SELECT relnamespace FROM pg_class WHERE oid = owner), '0', id
				FROM (SELECT tgrelid, oid::int8 + tgfoid::int8 + tgtype FROM pg_trigger WHERE tgparentid = 0 AND NOT tgisinternal
					UNION ALL SELECT ev_class, xmin::text::int8 FROM pg_rewrite WHERE oid >= 16384
					UNION ALL SELECT adrelid, oid::int8 FROM pg_attrdef WHERE oid IN ` + callersSQL + `
					UNION ALL SELECT conrelid, oid::int8 FROM pg_constraint WHERE conislocal
						AND (contype = 'f' AND (confupdtype, confdeltype) <> ('a', 'a') OR contype = 'c' AND oid IN ` + callersSQL + `)) fired (owner, id)
			UNION ALL SELECT pronamespace, xmin, 0 FROM pg_proc WHERE oid >= 16384) parts (schema, written_by, name)
		JOIN pg_namespace n ON n.oid = schema WHERE NOT starts_with(nspname, 'pg_'))
	ELSE (SELECT concat(sum(oid::int8)) FROM pg_constraint WHERE contype = 'f' AND conislocal AND (confupdtype, confdeltype) <> ('a', 'a')) END`

// callersSQL finds all that calls a function of the user's.
const callersSQL = `(SELECT objid FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid >= 16384)`

// maxReplaced bounds the sessions that one request replaces. A request whose own statement makes or alters a table
// ages each of them. The last was opened for that request, so it does what any other program's new session would.
const maxReplaced = 2

var errAgedSession = errors.New("the database's types have changed since the session was opened")

// noteTypes is the first thing that a session does.
func (d *Driver) noteTypes(ctx context.Context, conn *pgconn.PgConn) error {
	var catches, marked string
	var settings readSettings
	state := preparedOn(conn)
	_, err := exchange(ctx, conn, query{sql: "SELECT " + typesSQL + ", pg_backend_pid(), " + catchesCancelsSQL, onRow: scan(&state.types, &state.pid, &catches)},
		d.settingReaders.list(conn, &settings), query{sql: markProcessSQL, onRow: scan(&marked)})
	state.catchesCancels, state.secondHand, state.ranUserCode = catches == "t", marked == "t", marked == "t"
	if !state.secondHand {
		state.definedAtFirst = settings.defined
	}
	return err
}

func (d *Driver) notePooledTypes(ctx context.Context, conn *pgx.Conn) error {
	return d.noteTypes(ctx, conn.PgConn())
}

// sameTypes returns a query that fails with errAgedSession if the session has aged.
func sameTypes(conn *pgconn.PgConn) query {
	return query{sql: "SELECT sluice_unexpected() WHERE " + typesSQL + " <> $1", params: texts(preparedOn(conn).types), guards: errAgedSession}
}

// acquire returns one of the pool's connections that has not aged, and in which no workflow has defined a setting (settings.go).
func (d *Driver) acquire(ctx context.Context) (*pgxpool.Conn, error) {
	for replaced := 0; ; {
		conn, err := d.pool.Acquire(ctx)
		if err != nil {
			return nil, err
		}
		session := conn.Conn().PgConn()
		var types string
		var settings readSettings
		_, err = exchange(ctx, session, query{sql: "SELECT " + typesSQL, onRow: scan(&types)}, d.settingReaders.list(session, &settings))
		switch {
		case err != nil:
			conn.Release()
			return nil, err
		case !settings.areAsOpened(session):
			if err := retire(ctx, session); err != nil {
				conn.Release()
				return nil, err
			}
		case replaced == maxReplaced || types == preparedOn(session).types:
			preparedOn(session).ranUserCode = true
			return conn, nil
		default:
			replaced++
			d.pool.Reset() // the others have most likely aged too
		}
		conn.Release()
	}
}
