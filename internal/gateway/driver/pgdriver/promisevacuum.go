package pgdriver

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// PostgreSQL cancels an autovacuum once another session has waited for it for deadlock_timeout. A preparation waits far less for
// a table's SHARE lock, since the table's writers queue behind it. So another session waits, for a lock that writers pass. Otherwise:
//
//	autovacuum takes an hour over a large table     nothing that reads that table with SQL is promised for an hour

// outwaitAutovacuumSQL returns a row if a process of no user's has the lock of a vacuum on the table $1, or on one of its partitions.
const outwaitAutovacuumSQL = `SELECT set_config('lock_timeout', (2 * setting::int8)::text, true), set_config('statement_timeout', '0', true) FROM pg_settings
	WHERE name = 'deadlock_timeout' AND EXISTS (SELECT FROM pg_locks l JOIN pg_stat_activity a ON (a.pid, a.datid) = (l.pid, l.database)
		WHERE usesysid IS NULL AND datname = current_database() AND mode = 'ShareUpdateExclusiveLock' AND granted
			AND to_regclass($1) IN (relation, pg_partition_root(relation)))`

// autovacuumPause lies between two looks for an autovacuum.
const autovacuumPause = 200 * time.Millisecond

// cancelAutovacuum follows a failure to lock a table. It returns at once, and uses one session at most.
func (d *Driver) cancelAutovacuum(table usedTable) {
	d.breaking.DoChan("autovacuum", func() (any, error) {
		ctx, cancel := context.WithTimeout(d.background, time.Minute)
		defer cancel()
		_ = d.borrow(ctx, func(conn *pgconn.PgConn) error { // if that fails, the next preparation asks again
			found := false
			_, err := exchange(ctx, conn, query{sql: "BEGIN"},
				query{sql: outwaitAutovacuumSQL, params: texts(table.String()), onRow: func([]pgconn.FieldDescription, [][]byte) { found = true }})
			if err == nil && found {
				_, err = exchange(ctx, conn, table.lockIn("SHARE UPDATE EXCLUSIVE"))
			}
			_, _ = exchange(ctx, conn, query{sql: "ROLLBACK"}) // or else the pool drops the connection
			return err
		})
		pause(ctx, autovacuumPause)
		return nil, nil
	})
}
