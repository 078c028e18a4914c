package pgdriver

import (
	"context"
	"math"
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
	hasVerdictSQL = `SELECT EXISTS (SELECT FROM sluice_verdicts WHERE lane = $1 AND number = $2)`
)

var _ driver.LaneCloser = (*Driver)(nil)

// CloseLane implements driver.LaneCloser. It makes the lane's row if there is none, or an old relay would make it.
func (d *Driver) CloseLane(ctx context.Context, deadline time.Time, lane string, intent *wire.StoppedIntent) (bool, driver.Answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := d.prepare(ctx); err != nil {
		return false, d.failed(driver.Retry, err)
	}
	var at progress
	var hasVerdict string
	closeLane := func(conn *pgconn.PgConn) error {
		_, err := exchange(ctx, conn,
			query{sql: terminateSQL, params: texts(sessionPrefix(lane), number(closedGrant))},
			query{sql: closeLaneSQL, params: texts(lane, number(closedGrant)), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
				at = progress{decided: parseNumber(c[0]), intentID: parseNumber(c[1]), forgotten: parseNumber(c[2])}
			}},
			query{sql: hasVerdictSQL, params: texts(lane, number(intent.Number)), onRow: scan(&hasVerdict)},
			query{sql: durableSQL}) // a pipeline is one transaction
		return err
	}
	err := d.borrow(ctx, closeLane)
	for hasCode(err, lockNotAvailable) {
		err = d.borrow(ctx, closeLane)
	}
	if err != nil {
		return false, d.failed(driver.NoAnswer, err)
	}
	// The numbers mean something only if the last intent that the database has decided is the log's.
	passed := at.forgotten < intent.Number && intent.Number <= at.decided && at.decided-intent.Decided <= uint64(len(intent.Ids))
	applied := passed && intent.Ids[at.decided-intent.Decided-1] == at.intentID && hasVerdict == "f"
	return applied, driver.Answer{Kind: driver.Done}
}
