package pgdriver

import (
	"context"
	"math"
	"path"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// closedGrant is the last_grant of a lane that takes no more intents.
const closedGrant = math.MaxUint64

const (
	closeLaneSQL = `INSERT INTO sluice_progress (lane, last_grant) VALUES ($1, $2)
		ON CONFLICT (lane) DO UPDATE SET last_grant = excluded.last_grant RETURNING decided, intent_id, forgotten`
	openLanesSQL  = `SELECT lane FROM sluice_progress WHERE starts_with(lane, $1) AND last_grant <> $2`
	hasVerdictSQL = `SELECT EXISTS (SELECT FROM sluice_verdicts WHERE lane = $1 AND number = $2)`

	// A row that has decided nothing is closed by a note (notes.go), since its database may await a dump that has the row.
	dropUnusedSQL = `DELETE FROM sluice_progress WHERE lane = $1 AND decided = 0 RETURNING lane, last_grant`
	noteClosedSQL = `WITH unused AS (` + dropUnusedSQL + `) INSERT INTO sluice_progress (lane, last_grant)
		SELECT 'closed ' || lane || ` + noteEndSQL + `, last_grant FROM unused WHERE NOT EXISTS (` + closingNoteSQL + `)`
	closingNoteSQL = `SELECT last_grant FROM sluice_progress WHERE starts_with(lane, 'closed ' || $1 || ' #') LIMIT 1`
	lastGrantSQL   = `greatest(last_grant, CASE WHEN decided = 0 THEN (` + closingNoteSQL + `) END) AS last_grant`
)

var _ driver.LaneCloser = (*Driver)(nil)

// CloseLane implements driver.LaneCloser. It also closes a lane that has no row, or an old relay would make one.
func (d *Driver) CloseLane(ctx context.Context, deadline time.Time, lane string, intent *wire.StoppedIntent) (bool, driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// A lane often ends because its tables have gone, which only another gateway may have noticed.
	if err := d.borrow(ctx, func(conn *pgconn.PgConn) error { return createOwnTables(ctx, conn, d.service.Postgres.Collections) }); err != nil {
		return false, d.failed(driver.Retry, err)
	}
	var at progress
	var hasVerdict string
	err := d.borrow(ctx, func(conn *pgconn.PgConn) (err error) {
		at, err = d.closeLane(ctx, conn, lane, query{sql: hasVerdictSQL, params: texts(lane, number(intent.Number)), onRow: scan(&hasVerdict)})
		if err != nil {
			return err
		}
		return d.primary.vouchFor(ctx, conn)
	})
	if err != nil {
		return false, d.failed(driver.NoAnswer, err)
	}
	// The numbers mean something only if the last intent that the database has decided is the log's.
	passed := at.forgotten < intent.Number && intent.Number <= at.decided && at.decided-intent.Decided <= uint64(len(intent.Ids))
	held := intent.Number <= intent.Decided // the log had its verdict, and waited for a participant
	applied := passed && (held || intent.Ids[at.decided-intent.Decided-1] == at.intentID) && hasVerdict == "f"
	return applied, driver.Answer{Kind: driver.Done}
}

// closeLane ends a lane's sessions, closes its row and returns that. The other queries run in the same transaction.
func (d *Driver) closeLane(ctx context.Context, conn *pgconn.PgConn, lane string, others ...query) (at progress, err error) {
	queries := append([]query{
		{sql: terminateSQL, params: texts(sessionPrefix(lane), number(closedGrant))},
		{sql: terminateNamelessSQL, params: texts(lane, number(closedGrant))},
		{sql: closeLaneSQL, params: texts(lane, number(closedGrant)), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
			at = progress{decided: parseNumber(c[0]), intentID: parseNumber(c[1]), forgotten: parseNumber(c[2])}
		}},
		{sql: durableSQL}, // a pipeline is one transaction
	}, others...)
	queries = append(queries, query{sql: noteClosedSQL, params: texts(lane)})
	for {
		if _, err = exchange(ctx, conn, queries...); !hasCode(err, lockNotAvailable) {
			return at, err
		}
	}
}

// closeEarlierLanes closes the lanes that a new one follows: those of its cluster and service, with a lower incarnation.
// A restore starts a new lane. Otherwise:
//
//	a relay is paused with an intent     the cluster is restored, and the workflow's id is run again and commits
//	the relay wakes, and applies it      the workflow's rows appear twice
func (d *Driver) closeEarlierLanes(ctx context.Context, conn *pgconn.PgConn, lane string) error {
	family, own := path.Split(lane)
	var earlier []string
	list := query{sql: openLanesSQL, params: texts(family, number(closedGrant)), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		if other, incarnation := path.Split(string(c[0])); other == family && parseNumber([]byte(incarnation)) < parseNumber([]byte(own)) {
			earlier = append(earlier, string(c[0]))
		}
	}}
	if _, err := exchange(ctx, conn, list); err != nil {
		return err
	}
	for _, other := range earlier {
		if _, err := d.closeLane(ctx, conn, other); err != nil {
			return err
		}
	}
	return nil
}
