package pgdriver

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// PostgreSQL finds a statement's tables in the present catalog, whatever its transaction's snapshot. So a snapshot
// sees none of the rows of a table that has since been truncated and refilled, or rewritten by ALTER COLUMN TYPE. It also
// reads whichever table now has a name, and the present partitions, children, columns, views and policies. A view therefore answers only from relations that are
// the same in both catalogs. A query of pg_class shows the snapshot's, and the functions below show the present one.

var errRewritten = errors.New("a table or a function has been rewritten or replaced since the snapshot was taken")

// sameRelationsSQL is true if that holds of all the user's relations among `used`.
// A read takes no lock on a schema, a function, an operator, a cast or an enum's label, so none at all may have changed.
const sameRelationsSQL = ` SELECT NOT EXISTS (SELECT FROM used LEFT JOIN pg_class c USING (oid) WHERE used.oid >= 16384 AND (
		c.relfilenode = coalesce(pg_relation_filenode(c.oid), 0)
		AND (SELECT ARRAY[nspname::text, c.relname::text] FROM pg_namespace WHERE oid = c.relnamespace) =
			(pg_identify_object_as_address('pg_class'::regclass, c.oid, 0)).object_names
		AND c.relispartition = coalesce(pg_partition_root(c.oid) <> c.oid, false)
		AND (c.relkind <> 'p' OR NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid
			AND c.oid NOT IN (SELECT pg_partition_ancestors(inhrelid))))
		AND has_column_privilege(c.oid, (c.relnatts + 1)::int2, 'SELECT') IS NULL
		AND NOT EXISTS (SELECT FROM (SELECT xmax FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
			UNION ALL SELECT xmax FROM pg_inherits WHERE inhparent = c.oid UNION ALL SELECT xmax FROM pg_rewrite WHERE ev_class = c.oid
			UNION ALL SELECT xmax FROM pg_policy WHERE polrelid = c.oid) parts (deleter) WHERE ` + hasCommittedSQL + `)
	) IS NOT TRUE) AND NOT EXISTS (SELECT FROM (SELECT xmax FROM pg_proc WHERE oid >= 16384 AND prorettype <> 'trigger'::regtype AND NOT starts_with(proname, 'sluice_')
		UNION ALL SELECT xmax FROM pg_enum UNION ALL SELECT xmax FROM pg_operator WHERE oid >= 16384
		UNION ALL SELECT xmax FROM pg_namespace UNION ALL SELECT xmax FROM pg_cast WHERE oid >= 16384) code (deleter) WHERE deleter::text <> '0' AND ` + hasCommittedSQL + `)`

// hasCommittedSQL is true if the `deleter` of a row that the snapshot sees has committed. Such a one is no older than the snapshot's xmin, which gives its epoch.
const hasCommittedSQL = `(SELECT CASE WHEN deleter::text <> '0' AND ahead < 2147483648 THEN pg_xact_status((oldest + ahead)::text::xid8) = 'committed' END
	FROM (SELECT pg_snapshot_xmin(pg_current_snapshot())::text::int8) s (oldest), LATERAL (SELECT (deleter::text::int8 - oldest) & 4294967295) d (ahead))`

const (
	lockedRelationsSQL = `WITH used (oid) AS (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation')`
	allRelationsSQL    = `WITH used AS (SELECT oid FROM pg_class WHERE relpersistence <> 't')`
)

// checkRelations follows a view's read. One that was refused may have lost its locks, so any relation may be the cause.
func checkRelations(ctx context.Context, session *pgconn.PgConn) error {
	var same string
	queries := []query{{sql: lockedRelationsSQL + sameRelationsSQL, onRow: scan(&same)}}
	if session.TxStatus() == 'E' {
		queries = []query{{sql: "ROLLBACK TO reading"}, {sql: allRelationsSQL + sameRelationsSQL, onRow: scan(&same)}}
	}
	if _, err := exchange(ctx, session, queries...); err != nil || same == "t" {
		return err
	}
	return errRewritten
}
