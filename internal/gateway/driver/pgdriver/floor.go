package pgdriver

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// A server that keeps running can still lose commits, as when a dump is restored on it. So each transaction first checks that
// the database has the end of its confirmed history. The check locks Sluice's tables against a restore until the transaction ends.

const (
	hasNumberSQL = `SELECT sluice_unexpected() WHERE coalesce((SELECT decided FROM sluice_progress WHERE lane = $1), 0) < $2::numeric`
	// hasAnswersSQL names sluice_progress for its lock, since that is the first table that a restore alters.
	hasAnswersSQL = `SELECT sluice_unexpected() WHERE EXISTS (` + unansweredSQL + `) OR EXISTS (SELECT FROM sluice_progress WHERE false)`
)

var errBehind = errors.New("it lacks commits that it has confirmed, or Sluice's record of them, or a session that restores a dump is still open; see `sluice replay --help`")

// rowOf names the row that has this database's progress in a lane.
func (d named) rowOf(lane string) string {
	if d.coordinates(lane) {
		return lane
	}
	return voteName(d.name, lane)
}

// proofOf returns queries that fail with errBehind unless the database has a floor.
func (d named) proofOf(floor driver.Floor) (queries []query) {
	for name, former := range floor.Former {
		queries = append(queries, named{d.Driver, name}.proofOf(former)...)
	}
	for lane, least := range floor.Lanes {
		queries = append(queries, query{sql: hasNumberSQL, params: texts(d.rowOf(lane), number(least)), guards: errBehind})
	}
	if len(floor.Keys) > 0 {
		list, _ := json.Marshal(floor.Keys) // strings always can be
		queries = append(queries, query{sql: hasAnswersSQL, params: [][]byte{list}, guards: errBehind})
	}
	return queries
}

// wholeProofOf also fails while a dump is being restored, since that may load Sluice's rows before the user's.
func (d *Driver) wholeProofOf(floor driver.Floor) []query {
	return append(d.underOwnName().proofOf(floor), query{sql: isRestoredSQL, guards: errBehind})
}

func (d *Driver) proofFor(batch *driver.Batch) []query {
	return d.wholeProofOf(batch.Floors[d.service.Name])
}

func (d *Driver) proveOn(ctx context.Context, conn *pgconn.PgConn, floor driver.Floor) error {
	_, err := exchange(ctx, conn, d.wholeProofOf(floor)...)
	// A statement that was prepared during a restore may name the dropped sluice_unexpected for as long as its session lasts.
	const internalError = "XX000"
	if hasCode(err, internalError) {
		closeConnection(conn)
	}
	if hasCode(err, undefinedFunction) || hasCode(err, undefinedTable) { // a proof names only Sluice's own
		d.prepared.Store(false)
		return errBehind
	}
	return err
}

// Prove implements driver.Replicated. It also puts back the notes that a restore has replaced.
func (d *Driver) Prove(ctx context.Context, deadline time.Time, floor driver.Floor) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	d.HearFloor(floor)
	var restored string
	err := d.borrowBy(ctx, d.pool.Acquire, func(conn *pgconn.PgConn) error {
		if _, err := exchange(ctx, conn, query{sql: restoredSQL, onRow: scan(&restored)}); err != nil {
			return err
		}
		d.primary.extendSightings()
		if restored != "t" {
			if err := d.checkLeftOut(ctx, conn); err != nil || floor.IsEmpty() {
				return err
			}
			d.prepared.Store(false)
			return errBehind
		}
		d.tablesMissed.Store(nil)
		if err := d.primary.keepMark(ctx, conn); err != nil {
			return err
		}
		if err := d.primary.keepPrimaries(ctx, conn); err != nil {
			return err
		}
		if err := addRestoreSigns(ctx, conn); err != nil {
			return err
		}
		return d.proveOn(ctx, conn, floor)
	})
	switch {
	case errors.Is(err, errBehind):
		return d.failed(driver.Mismatch, err)
	case errors.Is(err, errRestoring) && floor.IsEmpty(): // a new database has no tables either
	case err != nil:
		return d.failed(driver.Retry, err)
	}
	return driver.Answer{Kind: driver.Done}
}
