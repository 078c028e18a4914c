package pgdriver

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// A preparation waits only briefly for a table's SHARE lock, since the table's writers queue behind it. So it needs turns, as the lane does (starved.go). Otherwise:
//
//	a web app's inserts into a table overlap     no workflow that finds a row absent there gets its promise

const (
	showLimitsSQL = `SELECT current_setting('lock_timeout'), current_setting('statement_timeout')`
	setLimitsSQL  = `SELECT ` + limitsSQL
)

// lockWhole takes a table's lock in a session of a preparation that began at some time.
func (d *Driver) lockWhole(ctx context.Context, conn *pgconn.PgConn, began time.Time, table usedTable, lock query) error {
	release := query{sql: "RELEASE locking"}
	_, blocked := exchange(ctx, conn, query{sql: "SAVEPOINT locking"}, lock, release)
	if !hasCode(blocked, lockNotAvailable) && !ranOutOfTime(blocked) {
		return blocked
	}
	d.cancelAutovacuum(table)
	turn := d.starvedPromises.request(lockName{collection: table.String(), wholeTable: true}, d.turnLength())
	if turn == nil {
		return blocked
	}
	var lockLimit, statementLimit string
	_, err := exchange(ctx, conn, query{sql: "ROLLBACK TO locking"}, query{sql: showLimitsSQL, onRow: scan(&lockLimit, &statementLimit)},
		query{sql: setLimitsSQL, params: texts("0", milliseconds(d.limitFor(false)+turn.allowance()))})
	if err != nil {
		return err
	}
	queued := time.Now()
	turn.begin(began)
	err = d.limitLockWaits(ctx, conn, laneLockTimeout, turn, func() error {
		_, err := exchange(ctx, conn, lock)
		return err
	})
	d.starvedPromises.spent(turn, min(time.Since(queued), longestTurn), err == nil)
	if err != nil {
		return blocked
	}
	_, err = exchange(ctx, conn, release, query{sql: setLimitsSQL, params: texts(lockLimit, statementLimit)})
	return err
}
