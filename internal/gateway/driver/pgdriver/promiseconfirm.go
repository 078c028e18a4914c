package pgdriver

import (
	"context"
	"errors"
	"maps"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver/pgdriver/early"
)

// A call rests on its promise, whoever has prepared that. So each preparation, and each takeover, ends with one ordinary commit.
// That finds the prepared transaction, proves the floor, counts the slots, and waits for the standbys. Otherwise:
//
//	a relay dies while its PREPARE waits for a synchronous standby     another finds that transaction, and calls
//	the standby is promoted without it                                 the call stands, and has no order

var errNotPrepared = errors.New("its prepared transaction is gone")

const (
	isPreparedSQL = `SELECT sluice_unexpected() WHERE NOT EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = $1)`

	// halfPatience is how long a preparation keeps its locks while it waits for the halves that it may have seen.
	halfPatience, halfPoll = time.Second, 2 * time.Millisecond
)

// confirm fails unless the call may leave. The log then has the promise released.
func (p *preparation) confirm(ctx context.Context) error {
	d := p.driver
	checks := append(d.wholeProofOf(p.floor), query{sql: isPreparedSQL, params: texts(p.name), guards: errNotPrepared},
		query{sql: "SELECT sluice_unexpected() " + early.OverfullSQL, guards: early.ErrNoRoom,
			params: texts(p.name, d.books.Name(p.promise, early.Reads), strconv.Itoa(early.SpareSlots))})
	err := d.borrowBy(ctx, d.pool.Acquire, func(conn *pgconn.PgConn) error { return d.primary.vouchFor(ctx, conn, checks...) })
	if err != nil {
		return err
	}
	return p.awaitHalves(ctx)
}

// awaitHalves waits until the promises have ended of which the steps may have seen a half. Its locks keep what it has read, so one that
// would change that cannot end. Otherwise:
//
//	A's order shows in a total, and its late charge waits     B reads that total and the charges, and books on the difference
func (p *preparation) awaitHalves(ctx context.Context) error {
	var exposure early.Exposure
	for i := range p.intent.Steps {
		exposure = expose(exposure, &p.intent.Steps[i])
	}
	var seen, now early.Sight
	if err := p.driver.books.Look(ctx, &seen); err != nil {
		return err
	}
	for began := time.Now(); seen.Shows(exposure); {
		if time.Since(began) > halfPatience || !pause(ctx, max(halfPoll, time.Since(began)/4)) {
			return errHalfApplied
		}
		if err := p.driver.books.Look(ctx, &now); err != nil {
			return err
		}
		maps.DeleteFunc(seen.Markers, func(number int64, _ string) bool {
			_, stays := now.Markers[number]
			return !stays
		})
	}
	return nil
}
