package pgdriver

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// executor is all that a stepper asks of the database. A transaction makes each request at once. A script collects them.
type executor interface {
	// readRows returns how many of the reads succeeded.
	readRows(ctx context.Context, reads ...rowRead) (int, error)
	// readRowsApart uses another session, which sees only what has been committed.
	readRowsApart(ctx context.Context, reads ...rowRead) error
	// writeRow also reads the row, as the write and its triggers have left it.
	writeRow(ctx context.Context, w rowWrite, into *stored) error
	runCall(ctx context.Context, call *driver.Call) error
	checkConstraints(ctx context.Context) error
	// send is for any other request, which no script can hold.
	send(ctx context.Context, queries ...query) (int, error)
}

type rowRead struct {
	u    *usage
	lock string
	into *stored
}

// rowWrite turns a record's value into another. Either may be nil.
type rowWrite struct {
	u             *usage
	before, after value
	changed       []int // the columns that an update assigns
}

func (w rowWrite) sql(b *builder) string {
	switch {
	case w.after == nil:
		return b.deleteSQL()
	case w.before == nil:
		return b.insertSQL(w.after)
	}
	return b.updateSQL(w.after, w.changed)
}

func readQueries(reads []rowRead) []query {
	queries := make([]query, len(reads))
	for i, r := range reads {
		queries[i] = r.u.read(r.lock, r.into)
	}
	return queries
}

func (t *transaction) readRows(ctx context.Context, reads ...rowRead) (int, error) {
	return t.send(ctx, readQueries(reads)...)
}

func (t *transaction) readRowsApart(ctx context.Context, reads ...rowRead) error {
	return t.driver.borrow(ctx, func(conn *pgconn.PgConn) error {
		return t.driver.withoutLockTimeout(ctx, conn, func() error { return exchangeAndReset(ctx, conn, readQueries(reads)...) })
	})
}

func (t *transaction) writeRow(ctx context.Context, w rowWrite, into *stored) error {
	hidden, err := t.driver.hiddenTargetsOf(ctx, t.send, w)
	if err != nil {
		return err
	}
	b := w.u.build()
	q := b.query(w.sql(b))
	var bound query
	if hidden != nil {
		bound.params = w.arguments()
		t.subtransactions++
	}
	return hidden.write(ctx, t.send, bound, func() query { return q }, w.u.read(noLock, into))
}

func (t *transaction) runCall(ctx context.Context, call *driver.Call) error {
	q, err := t.callQuery(ctx, call)
	if err != nil {
		return err
	}
	var count int64
	q.count = &count
	if err := t.driver.writeTargets(ctx, t.send, call.Request().Statement, func() query { return q }); err != nil {
		return err
	}
	if known := t.driver.knownTargets(call.Request().Statement.SQL); known == nil || known.hidden != nil {
		t.subtransactions++
	}
	return checkCount(call, count)
}

func (t *transaction) checkConstraints(ctx context.Context) error {
	_, err := t.send(ctx, query{sql: checkConstraintsSQL})
	return err
}
