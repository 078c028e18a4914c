package pgdriver

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/txn/record"
)

// A policy may let the role see a row, and bar it from locking that. A lock holder (jointreads.go) then locks the row's table, as a promise does (promiserows.go).

type barredRead struct {
	*usage
	step *driver.Step
}

// isBarred needs a session that has no transaction. FOR SHARE skips a barred row before it would wait for it.
func (r row) isBarred(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	if !r.RowSecurity {
		return false, nil
	}
	shown := false
	err := exchangeAndRollBack(ctx, conn, query{sql: r.selectRow() + readLock + " NOWAIT", params: r.segments, onRow: func([]pgconn.FieldDescription, [][]byte) { shown = true }})
	if hasCode(err, lockNotAvailable) {
		return false, nil
	}
	return !shown, err
}

var errChangedUnlocked = errors.New("another program has changed a row that a policy keeps the role from locking")

// lockBarred sends the holder's first queries, locks the tables of some reads, and then makes those again.
// A table that the batch's one intent has written can be locked only by its part, and its rows then count as written.
func (p *part) lockBarred(ctx context.Context, conn *pgconn.PgConn, first []query, reads []barredRead, alone bool) error {
	own, err := usedTables(ctx, sendOn(p.session.conn), nil)
	if err == nil {
		_, err = exchange(ctx, conn, first...)
	}
	if err != nil {
		return err
	}
	for _, read := range reads {
		if err := read.checkShareLock(); err != nil {
			return err
		}
		keeper := sendOn(conn)
		if whole, err := wholeTableOf(ctx, keeper, read.table); err != nil {
			return err
		} else if hasWritten(own, whole) && !alone {
			return errWrittenByTheBatch
		} else if hasWritten(own, whole) {
			keeper = sendOn(p.session.conn)
		}
		var found stored
		if _, err := keeper(ctx, read.shareLock(), read.read(noLock, &found)); err != nil {
			return err
		}
		value, err := read.recordOf(found)
		if err != nil {
			return err
		}
		expected, ok := read.expected(read.step)
		if _, refused := record.Apply(value, read.step.Op); refused != read.step.Op.Refused || read.step.Exact && !(ok && matches(found.value, expected)) {
			return errChangedUnlocked
		}
	}
	return nil
}
