package pgdriver

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// A restore may load Sluice's rows before the user's, so a database that shows its floor may still be half empty. Otherwise:
//
//	sluice_progress is loaded, and wallets is not yet     a deposit's UPDATE matches no row, and commits
//
// A restore that makes Sluice's tables makes their indexes last. One that fills existing tables, or has several jobs, is noticed through a
// constraint in schema.sql. That has the session which loads a table take an advisory lock, and so hold it until that session ends.

const (
	ownTablesSQL = `FROM pg_class c WHERE oid IN (to_regclass('sluice_progress'), to_regclass('sluice_calls'))`
	// restoredSQL is false while a dump is being restored. It keeps no lock, which the user's code would see.
	restoredSQL = `SELECT count(*) FILTER (WHERE relhasindex AND CASE WHEN pg_try_advisory_lock_shared(hashtext('sluice restore'), oid::int)
		THEN pg_advisory_unlock_shared(hashtext('sluice restore'), oid::int) END) = 2 ` + ownTablesSQL
	isRestoredSQL = `SELECT sluice_unexpected() WHERE NOT (` + restoredSQL + `)`
	// lacksConstraintSQL is true if the tables are as 0.3.0 made them, and the role may alter them.
	lacksConstraintSQL = `SELECT bool_and(pg_has_role(relowner, 'USAGE'))
		AND bool_or(NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND conname = 'sluice_restore')) ` + ownTablesSQL
	// leftOutSQL is true if a table of Sluice's is missing although some table has an index, which a restore drops first and makes last.
	leftOutSQL = `SELECT count(*) < 2 AND EXISTS (SELECT FROM pg_class WHERE oid >= 16384 AND relkind = 'i' AND relnamespace <> 'pg_toast'::regnamespace) ` + ownTablesSQL
	// leftOutAfter lets a restore drop and make Sluice's tables beside indexed ones that are not in its dump.
	leftOutAfter = time.Second
)

var errRestoring = errors.New("a dump is being restored there, or is awaited: Sluice's tables or their indexes are missing, or the session that has loaded them is still open")

// unlessRestoring takes the answer to a read. A refusal says nothing of the request while a restore has yet to make a table, its rows or its keys. Otherwise:
//
//	a dump is being loaded, so a table has no primary key     each submission's read fails five times, and that parks it
func (d *Driver) unlessRestoring(ctx context.Context, answer driver.Answer) driver.Answer {
	if answer.Kind != driver.Refused && answer.Kind != driver.Failed || !d.hasHistory.Load() {
		return answer
	}
	var restored string
	err := d.borrowBy(ctx, d.pool.Acquire, func(conn *pgconn.PgConn) error {
		return exchangeAndRollBack(ctx, conn, query{sql: restoredSQL, onRow: scan(&restored)})
	})
	if err != nil || restored == "t" {
		return answer
	}
	return d.failed(driver.Retry, errRestoring)
}

// checkOwnTables fails with errBehind if a database with a history has been restored from a dump that lacks Sluice's tables.
// An empty database passes, since it may await a dump that has them.
func (d *Driver) checkOwnTables(ctx context.Context, conn *pgconn.PgConn, floor driver.Floor) error {
	var leftOut string
	if _, err := exchange(ctx, conn, query{sql: leftOutSQL, onRow: scan(&leftOut)}); err != nil || leftOut != "t" {
		d.tablesMissed.Store(nil)
		return err
	}
	since, now := d.tablesMissed.Load(), time.Now()
	d.tablesMissed.CompareAndSwap(nil, &now)
	if since == nil || now.Sub(*since) < leftOutAfter || len(d.underOwnName().proofOf(floor)) == 0 {
		return nil
	}
	d.prepared.Store(false)
	return errBehind
}

// addRestoreConstraint does nothing while another session uses the tables for long, as pg_dump does.
func addRestoreConstraint(ctx context.Context, conn *pgconn.PgConn) error {
	var lacks string
	if _, err := exchange(ctx, conn, query{sql: lacksConstraintSQL, onRow: scan(&lacks)}); err != nil || lacks != "t" {
		return err
	}
	err := conn.Exec(ctx, "SET LOCAL lock_timeout = 5;"+flushOnlySQL+";"+schema[strings.LastIndex(schema, "DO $$"):]).Close()
	if err != nil && causeOf(err) == causeSession {
		return err
	}
	return nil
}
