package pgdriver

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/catalog/sqltext"
)

// Under READ COMMITTED, an UPDATE or a DELETE skips a row that another program deletes and inserts again meanwhile:
//
//	an import replaces a row by an equal one     a workflow's UPDATE waits for it, and then finds neither row
//	                                             the workflow commits, and has changed nothing
//
// So the rows that a statement is about, its **targets**, are locked first, by a query that also shows which of them it has skipped.

// targets is how to lock those of one statement.
type targets struct {
	locks     []targetLock
	described time.Time
}

// targetLock returns a digest of the row versions that it has seen and not locked, or no row if there are none.
type targetLock struct {
	sql    string
	params []int // among the statement's
}

func (l targetLock) query(statement query) query {
	q := query{sql: l.sql, parseAgain: true}
	for _, i := range l.params {
		q.params = append(q.params, statement.params[i])
	}
	return q
}

const (
	lockTargetsSQL = `SELECT pg_catalog.sum(pg_catalog.hashtextextended(skipped::text, 0)) FROM (
		SELECT %[1]s.tableoid, %[1]s.ctid FROM %[2]s EXCEPT SELECT * FROM (SELECT %[1]s.tableoid, %[1]s.ctid FROM %[2]s FOR NO KEY UPDATE OF %[1]s) locked
	) skipped HAVING pg_catalog.count(*) > 0`
	// mayLockTargetsSQL is true if the role may lock rows of the table $1, and none of the functions $2 could mind being called again.
	mayLockTargetsSQL = `SELECT relkind IN ('r', 'p') AND has_any_column_privilege(oid, 'UPDATE') AND has_table_privilege(oid, 'SELECT')
		AND NOT EXISTS (SELECT FROM pg_proc WHERE proname = ANY (ARRAY(SELECT json_array_elements_text($2::json))::name[]) AND provolatile = 'v')
		FROM pg_class WHERE oid = to_regclass($1)`

	maxTargetLocks = 3
)

// knownTargets returns a recent description, or nil.
func (d *Driver) knownTargets(statement *catalog.Statement) *targets {
	if cached, ok := d.targets.Load(statement.SQL); ok && time.Since(cached.(*targets).described) <= descriptionLifetime {
		return cached.(*targets)
	}
	if len(statement.Text.Changes()) == 0 {
		return &targets{}
	}
	return nil
}

// lockTargets comes before a statement, in its transaction. Versions that are skipped twice are those that a policy keeps from being locked.
func (d *Driver) lockTargets(ctx context.Context, send sender, statement *catalog.Statement, bound query) error {
	known, err := d.describeTargets(ctx, send, statement)
	if err != nil {
		return err
	}
	for _, lock := range known.locks {
		for try, before := 1, ""; ; try++ {
			var skipped string
			q := lock.query(bound)
			q.onRow = scan(&skipped)
			if _, err := send(ctx, q); err != nil {
				d.targets.Delete(statement.SQL)
				return err
			}
			if skipped == "" || skipped == before {
				break
			}
			if try == maxTargetLocks {
				return lockError{}
			}
			before = skipped
		}
	}
	return nil
}

func (d *Driver) describeTargets(ctx context.Context, send sender, statement *catalog.Statement) (*targets, error) {
	if known := d.knownTargets(statement); known != nil {
		return known, nil
	}
	known := &targets{described: time.Now()}
	for _, change := range statement.Text.Changes() {
		lock := targetLock{fmt.Sprintf(lockTargetsSQL, change.Alias, change.Source), change.Params}
		if usable, err := mayLockTargets(ctx, send, change, lock.sql); err != nil {
			return nil, err
		} else if usable && change.Fits(statement.Params()) {
			known.locks = append(known.locks, lock)
		}
	}
	d.targets.Store(statement.SQL, known)
	return known, nil
}

// mayLockTargets also has the server parse the lock, which fails if it needs another part of its statement.
func mayLockTargets(ctx context.Context, send sender, change *sqltext.Change, lock string) (bool, error) {
	functions, _ := json.Marshal(change.Source.Functions()) // strings always can be
	var usable string
	_, err := send(ctx, query{sql: "SAVEPOINT describing"},
		query{sql: mayLockTargetsSQL, params: texts(change.Table.String(), string(functions)), onRow: scan(&usable)},
		query{sql: lock, onlyParse: true, onTypes: func([]uint32) error { return nil }})
	if err != nil && causeOf(err) != causeIntent {
		return false, err
	}
	parsed := err == nil
	_, err = send(ctx, query{sql: "ROLLBACK TO describing"}, query{sql: "RELEASE describing"})
	return parsed && usable == "t", err
}

// scriptedLocks returns a statement's locks as queries that fail if they skip a row, so that the stepper takes over.
func (t *targets) scriptedLocks(bound query) (queries []query) {
	for _, lock := range t.locks {
		q := lock.query(bound)
		q.sql = "SELECT 1 / (NOT EXISTS (" + q.sql + "))::int"
		queries = append(queries, q)
	}
	return queries
}
