package pgdriver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/txn/loops"
	"sluice/internal/txn/search"
)

// A gateway answers a search from the committed records, with the run's writes laid over them as they were written. A trigger,
// a rule, a foreign key's action or a policy can make the true answer another. So a search that follows a write has two steps.
// The first comes before all writes, and is stale if the committed records have changed. The second is here. The same goes for a SQL read.

var errSearchMissed = misfitf("a search did not see what the database makes of the workflow's earlier writes, as through a trigger; " +
	"search before those writes or in a later workflow, or read the records by their keys")

// searchInPlace makes a search after the intent's earlier steps, and fails unless that finds what the run was told.
func (s *stepper) searchInPlace(ctx context.Context, step *driver.Step) error {
	searched := s.tables[step.Searched]
	if searched.Plain && s.wrotePlainly() {
		return nil
	}
	q, err := s.callQuery(ctx, step.Call)
	if err != nil {
		return err
	}
	q.sql = strings.Replace(q.sql, " FROM "+searched.name, " FROM "+searched.Qualified, 1) // the user's code may have set a search path
	found := search.DigestLike(step.Result.Value)
	q.onRow = func(columns []pgconn.FieldDescription, values [][]byte) {
		found.Add(string(values[0]), appendValue(nil, columns[1].DataTypeOID, values[1]))
	}
	if _, err := s.send(ctx, query{sql: "SAVEPOINT reading"}, query{sql: "SET LOCAL transaction_read_only = on"}, q); err != nil {
		return err
	}
	s.pending = append(s.pending, query{sql: "ROLLBACK TO reading"}, query{sql: "RELEASE reading"})
	if !bytes.Equal(found.Sum(), step.Result.Value) {
		return fmt.Errorf("%s.find: %w", step.Searched.Name, errSearchMissed)
	}
	return nil
}

var errReadMissed = misfitf("a SQL read did not see the workflow's earlier writes, which are held until the commit; " +
	"read before those writes or in a later workflow, or read the records by their keys. If only the order differs, give the read an ORDER BY with no ties")

// readInPlace makes a SQL read after the intent's earlier steps, and fails unless that gives what the run was told.
func (s *stepper) readInPlace(ctx context.Context, step *driver.Step) error {
	err := s.repeatRead(ctx, step)
	if !errors.Is(err, errStale) {
		return err
	}
	if stands, err := s.onlyMovedRows(ctx, step.Call); stands || err != nil {
		return err
	}
	return fmt.Errorf("%s: %w", step.Call.Tool.Name, errReadMissed)
}

func missedOwnWrites(err error) bool {
	return errors.Is(err, errSearchMissed) || errors.Is(err, errReadMissed)
}

// wrotePlainly reports whether the steps so far have written only to plain tables, and so have done just what they say.
func (s *stepper) wrotePlainly() bool {
	for i, u := range s.uses[:s.step] {
		if writes(s.Steps[i]) && (u == nil || !u.Plain) {
			return false
		}
	}
	return true
}

// doubtsMiss reports whether an intent must be applied again before its own writes are blamed for a miss.
//
// A search locks nothing, so another program may have changed its records between the two steps. Then the next try is stale
// at the first step, and the run is repaired. The tries after that, while there is time, are for a program that has undone its change.
func (t *transaction) doubtsMiss(a *attempt) bool {
	return a.missed == 0 || a.missed < loops.MaxSearchMisses && time.Since(t.began) < t.driver.limitFor(false)
}
