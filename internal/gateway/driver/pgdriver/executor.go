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
	// It and the next two fill in an observation, unless that is nil. No script is given one.
	writeRow(ctx context.Context, w rowWrite, into *stored, o *observation) error
	// runCall returns the number of rows that the statement has affected, if it is observed.
	runCall(ctx context.Context, call *driver.Call, o *observation) (int64, error)
	checkConstraints(ctx context.Context, plain bool, o *observation) error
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

func (t *transaction) writeRow(ctx context.Context, w rowWrite, into *stored, o *observation) error {
	hidden, err := t.describer().hiddenTargetsOf(ctx, t.send, w)
	if err != nil {
		return err
	}
	b := w.u.build()
	q := b.query(w.sql(b))
	var bound query
	if hidden != nil {
		q.count = new(int64)
		bound.params, bound.count = w.arguments(), q.count
		t.subtransactions++
	}
	return hidden.write(ctx, t.send, bound, func() []query { return o.around(q) }, w.u.read(noLock, into))
}

func (t *transaction) runCall(ctx context.Context, call *driver.Call, o *observation) (count int64, _ error) {
	q, err := t.callQuery(ctx, call)
	if err != nil {
		return 0, err
	}
	q.count = &count
	known, err := t.describer().writeTargets(ctx, t.send, call.Request().Statement, q, func() []query { return o.around(q) })
	if err != nil {
		return 0, err
	}
	if known.hidden != nil {
		t.subtransactions++
	}
	return count, checkCount(call, count)
}

// checkConstraints is told whether the intent has used only plain tables, which have no deferred triggers.
func (t *transaction) checkConstraints(ctx context.Context, plain bool, o *observation) (err error) {
	var hidden *hiddenTargets
	if !plain {
		hidden, err = t.describer().deferredTargets(ctx, t.send)
	}
	if err != nil {
		return err
	}
	if hidden != nil {
		t.subtransactions++
	}
	return hidden.write(ctx, t.send, query{}, func() []query { return o.around(query{sql: checkConstraintsSQL}) })
}
