package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"sluice/internal/lab/history"
)

// Each statement takes a key, a number and the change's id. It puts that id in the write-ahead log, in the same transaction.
const (
	announce = "pg_logical_emit_message(true, 'outsider', $3::text)::text"
	restock  = "UPDATE inventory SET n = n + $2 WHERE key = $1 RETURNING n, " + announce
	put      = "UPDATE inventory SET n = $2 WHERE key = $1 RETURNING n, " + announce
	enter    = `WITH entry AS (INSERT INTO entries (account, amount, id) VALUES ($1, $2, $3))
		UPDATE accounts SET balance = balance + $2 WHERE key = $1 RETURNING balance, ` + announce
)

var outsideStatements = map[history.Verb]string{history.Restock: restock, history.Put: put, history.Credit: enter, history.Charge: enter}

// Apply makes an outsider's change in a transaction of its own, and returns the value
// that it left. After an error the change may have had either outcome.
func Apply(ctx context.Context, pool *pgxpool.Pool, change history.Change) (left int64, refused bool, err error) {
	const checkViolation = "23514"
	err = pool.QueryRow(ctx, outsideStatements[change.Verb], change.Key, change.Signed(), change.ID.String()).Scan(&left, nil)
	if cause, ok := errors.AsType[*pgconn.PgError](err); ok && cause.Code == checkViolation {
		return 0, true, nil
	}
	return left, false, err
}
