package pgdriver

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// restlessIntents is for how many intents a table's rows are read at every step, once a trigger or another program has
// changed one behind a script's back. Those reads then cost a few times what the wasted script did.
const restlessIntents = 256

// maxEarlyWait is how long the lane waits for an early read, which may have found the pool busy or a table locked.
const maxEarlyWait = 5 * time.Millisecond

type rowName struct {
	records *catalog.Records
	key     string
}

func (r row) rowName() rowName { return rowName{r.records, r.id} }

// earlyRead is a forecast that one of the pool's sessions reads while the lane's begins its transaction.
type earlyRead struct {
	done   chan struct{}
	tables map[*catalog.Records]*table
	rows   map[rowName]*stored
}

// readEarly leaves out the tables whose reads run the user's code, which would take the pool three round trips.
func (d *Driver) readEarly(intents []driver.Intent) *earlyRead {
	early := &earlyRead{done: make(chan struct{}), tables: map[*catalog.Records]*table{}, rows: map[rowName]*stored{}}
	go func() {
		defer close(early.done)
		if queries := early.plan(d, intents[:min(len(intents), maxUnfolded)]); len(queries) > 0 {
			ctx, cancel := context.WithTimeout(d.background, d.service.Timeout)
			defer cancel()
			read := func(conn *pgconn.PgConn) error { return exchangeAndRollBack(ctx, conn, queries...) }
			_ = d.borrowBy(ctx, d.pool.Acquire, read) // the lane reads what is missing
		}
	}()
	return early
}

func (e *earlyRead) plan(d *Driver, intents []driver.Intent) []query {
	var rows []row
	var into []*stored
	for _, intent := range intents {
		for _, step := range intent.Steps {
			if step.Call != nil || e.rows[rowName{step.Records, step.Key}] != nil {
				continue
			}
			t, ok := e.tables[step.Records]
			if !ok {
				t = d.cachedTable(step.Records)
				e.tables[step.Records] = t
			}
			if t == nil || t.readRunsCode() {
				continue
			}
			if r, err := t.row(step.Key); err == nil {
				e.rows[r.rowName()] = new(stored)
				rows, into = append(rows, r), append(into, e.rows[r.rowName()])
			}
		}
	}
	return readByTable(rows, into)
}

// take returns the rows that were read by the given descriptions. e may be nil.
func (e *earlyRead) take(tables map[*catalog.Records]*table) map[rowName]stored {
	if e == nil {
		return map[rowName]stored{}
	}
	select {
	case <-e.done:
	case <-time.After(maxEarlyWait):
		return map[rowName]stored{}
	}
	forecast := make(map[rowName]stored, len(e.rows))
	for name, found := range e.rows {
		if found.spelling == name.key && e.tables[name.records] == tables[name.records] {
			forecast[name] = *found
		}
	}
	return forecast
}

// readAhead completes the forecast, in one statement for each table. An intent whose rows cannot be read meets the same trouble stepwise.
func (t *transaction) readAhead(ctx context.Context, attempts []*attempt) error {
	var rows []row
	var into []*stored
	t.forecast = t.early.take(t.tables)
	for _, a := range attempts {
		if !t.mayScript(a) || t.isBlocked(a) {
			continue
		}
		for _, u := range a.distinct {
			if _, asked := t.forecast[u.rowName()]; !asked {
				t.forecast[u.rowName()] = stored{}
				rows, into = append(rows, u.row), append(into, new(stored))
			}
		}
	}
	if len(rows) == 0 {
		return nil
	}
	if _, err := t.send(ctx, readByTable(rows, into)...); err != nil && causeOf(err) == causeSession {
		return err
	}
	for i, r := range rows {
		if t.forecast[r.rowName()] = *into[i]; into[i].spelling != r.id {
			delete(t.forecast, r.rowName())
		}
	}
	t.rollBack() // even after success, since the reads have run the tables' policies
	return nil
}

// learn takes the rows of a verdict that was reached stepwise. Their versions are not known.
func (t *transaction) learn(a *attempt, verdict *wire.Verdict) {
	for _, reported := range verdict.Rows {
		for _, u := range a.distinct {
			if u.resource() == reported.Resource {
				v, _ := u.splitValue(reported.Value) // it is only a forecast
				t.forecast[u.rowName()] = stored{value: v, spelling: u.id}
			}
		}
	}
}

// readByTable returns a readMany for each table that has some of the rows.
func readByTable(rows []row, into []*stored) (queries []query) {
	var tables []*table
	rowsOf, intoOf := map[*table][]row{}, map[*table][]*stored{}
	for i, r := range rows {
		if rowsOf[r.table] == nil {
			tables = append(tables, r.table)
		}
		rowsOf[r.table], intoOf[r.table] = append(rowsOf[r.table], r), append(intoOf[r.table], into[i])
	}
	for _, t := range tables {
		queries = append(queries, t.readMany(rowsOf[t], intoOf[t]))
	}
	return queries
}
