package pgdriver

import (
	"cmp"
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
// And before it drops any table, a restore drops the rules that the user's tables have:
//
//	a unique index is gone     a seat that is sold is sold again, and the mail leaves
//
// So schema.sql gives sluice_progress a policy, which a restore drops before those, and makes after them. Tables without it, as in a dump of
// 0.5.0's, show only by their keys. A restore that fills existing tables, or has several jobs, is noticed through a constraint in schema.sql.
// That has the session which loads a table take an advisory lock, and so hold it until that session ends.

const (
	ownTablesSQL = `FROM pg_class c WHERE oid IN (to_regclass('sluice_progress'), to_regclass('sluice_calls'))`
	// hasPolicySQL and expectsPolicySQL are about the table c. The comment that tells of the policy is made with the table, and goes with it.
	hasPolicySQL     = `(SELECT true FROM pg_policy WHERE polrelid = c.oid AND polname = '~sluice_restored') IS NOT NULL`
	expectsPolicySQL = `coalesce((SELECT description LIKE 'Sluice waits %' FROM pg_description WHERE (objoid, classoid, objsubid) = (c.oid, c.tableoid, 0)), false)`
	// restoredSQL is false while a dump is being restored. It keeps no lock, which the user's code would see.
	restoredSQL = `SELECT count(*) FILTER (WHERE (SELECT true FROM pg_index WHERE indrelid = c.oid AND indisprimary) AND (NOT ` + expectsPolicySQL + ` OR ` + hasPolicySQL + `)
		AND CASE WHEN pg_try_advisory_lock_shared(hashtext('sluice restore'), oid::int)
		THEN pg_advisory_unlock_shared(hashtext('sluice restore'), oid::int) END) = 2 ` + ownTablesSQL
	isRestoredSQL = `SELECT sluice_unexpected() WHERE NOT (` + restoredSQL + `)`
	// lacksSignsSQL is true of the table c if an earlier release has made it.
	lacksSignsSQL = `(NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND conname = 'sluice_restore')
		OR relname = 'sluice_progress' AND NOT (` + hasPolicySQL + ` AND ` + expectsPolicySQL + `))`
	// mayAddSignsSQL looks for a restore itself, since one that has begun after the proof's own look has dropped the policy.
	mayAddSignsSQL = `SELECT bool_and(pg_has_role(relowner, 'USAGE')) AND bool_or(` + lacksSignsSQL + `) AND (` + restoredSQL + `) ` + ownTablesSQL
	// leftOutSQL is true if a table of Sluice's is missing although some table has an index, which a restore drops first and makes last,
	// or although there are tables, and no session that could be making more. An extension's tables and their indexes are there from the start.
	leftOutSQL = `SELECT count(*) < 2 AND EXISTS (SELECT FROM pg_class t WHERE t.oid >= 16384 AND relkind IN ('r', 'p', 'm')
		AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (t.tableoid, t.oid, 'e'))
		AND (EXISTS (SELECT FROM pg_index WHERE indrelid = t.oid)
			OR NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name NOT LIKE 'sluice%'))) ` + ownTablesSQL
	// leftOutAfter lets a restore drop and make Sluice's tables beside indexed ones that are not in its dump.
	leftOutAfter = time.Second
)

var errRestoring = errors.New("a dump is being restored there, or is awaited: Sluice's tables, their keys or their policy are missing, or the session " +
	"that has loaded them is still open. If no restore is to come, run what `sluice tools sql` prints")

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

// HearFloor implements driver.FloorHearer. A request's own floor may be newer.
func (d *Driver) HearFloor(floor driver.Floor) { d.hasHistory.Store(!floor.IsEmpty()) }

// checkLeftOut is for a database that is not known to be restored. It fails with errRestoring unless Sluice's tables are gone, and no dump is bringing them.
func (d *Driver) checkLeftOut(ctx context.Context, conn *pgconn.PgConn) error {
	var leftOut string
	if _, err := exchange(ctx, conn, query{sql: leftOutSQL, onRow: scan(&leftOut)}); err != nil || leftOut != "t" {
		d.tablesMissed.Store(nil)
		return cmp.Or(err, errRestoring)
	}
	since, now := d.tablesMissed.Load(), time.Now()
	d.tablesMissed.CompareAndSwap(nil, &now)
	if since == nil || now.Sub(*since) < leftOutAfter {
		return errRestoring
	}
	return nil
}

// checkNoDumpIsAwaited precedes the making of Sluice's tables for a workflow's sake. Otherwise:
//
//	a database is made anew     an order has Sluice make its tables     pg_restore fails, since those exist
func (d *Driver) checkNoDumpIsAwaited(ctx context.Context, conn *pgconn.PgConn) error {
	if !d.hasHistory.Load() {
		return nil
	}
	var mayGoOn string
	if _, err := exchange(ctx, conn, query{sql: "SELECT " + installedSQL + " OR (" + restoredSQL + ")", onRow: scan(&mayGoOn)}); err != nil || mayGoOn == "t" {
		return err
	}
	return d.checkLeftOut(ctx, conn)
}

// askOwnTables reads Sluice's tables for an audit, and reports whether they are gone. It fails with errRestoring while they may lack rows. Otherwise:
//
//	a dump that has every commit is being loaded     an audit finds sluice_progress empty, and parks the whole tail as lost
func (d *Driver) askOwnTables(ctx context.Context, q query) (gone bool, _ error) {
	err := d.borrowBy(ctx, d.pool.Acquire, func(conn *pgconn.PgConn) error {
		var before, after string
		_, err := exchange(ctx, conn, query{sql: restoredSQL, onRow: scan(&before)}, q, query{sql: restoredSQL, onRow: scan(&after)})
		gone = hasCode(err, undefinedTable)
		switch {
		case err != nil && !gone, before == "t" && after == "t":
			return err
		case gone && !d.hasHistory.Load():
			return nil
		}
		return d.checkLeftOut(ctx, conn)
	})
	return gone, err
}

// addRestoreSigns does nothing while another session uses the tables for long, as pg_dump does.
func addRestoreSigns(ctx context.Context, conn *pgconn.PgConn) error {
	var lacks string
	if _, err := exchange(ctx, conn, query{sql: mayAddSignsSQL, onRow: scan(&lacks)}); err != nil || lacks != "t" {
		return err
	}
	err := conn.Exec(ctx, "SET LOCAL lock_timeout = 5;"+flushOnlySQL+";"+schema[strings.LastIndex(schema, "DO $$"):]).Close()
	if err != nil && causeOf(err) == causeSession {
		return err
	}
	return nil
}
