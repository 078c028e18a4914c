package pgdriver

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// No query can lock the targets (targets.go) of a function, a trigger, a view or a MERGE. Such a write stands only if it is
// proved that no other transaction has deleted one of these **hidden targets** meanwhile. These are the proofs, the cheapest first:
//
//  1. No transaction at all has ended while the write ran.
//  2. A cursor that was opened before the write shows that each row is still there, has been updated, or was deleted by the write.
//  3. The write is rolled back, and is made again under a lock that keeps other writers out of their tables.
//
// The last two need the tables. Where the code's text does not show them all, the server reports them (observed.go), and the write is made again.

const (
	// touchedRowsSQL runs at its FETCH, on the rows as they were at its DECLARE. It lists those that anybody has locked, updated or deleted by then.
	touchedRowsSQL = `SELECT pg_catalog.array_agg(tableoid), pg_catalog.array_agg(ctid), pg_catalog.array_agg(xmax)
		FROM %s WHERE NOT xmax OPERATOR(pg_catalog.=) 0`
	// deletedByOthersSQL takes those lists. A row that is gone, though its deleter is still in progress, was deleted by this transaction.
	deletedByOthersSQL = `SELECT EXISTS (SELECT FROM unnest($1::oid[], $2::tid[], $3::int8[]) touched (part, address, deleter),
			LATERAL (SELECT pg_current_xact_id()::text::int8) own (id), LATERAL (SELECT (deleter - own.id) & 4294967295) d (ahead)
		WHERE CASE WHEN (SELECT true FROM %s t WHERE t.tableoid = touched.part AND t.ctid = touched.address) THEN false
			WHEN currtid2(part::regclass::text, address) <> address THEN false
			WHEN ahead > 100000 THEN true
			WHEN own.id + ahead >= pg_snapshot_xmax(pg_current_snapshot())::text::int8 THEN false
			ELSE pg_xact_status((own.id + ahead)::text::xid8) <> 'in progress' END)`

	// hopeFor is how long a write is made again before it locks its tables.
	hopeFor = 20 * time.Millisecond
)

// hiddenRows are a write's hidden targets in one table, and maybe more of its rows.
type hiddenRows struct {
	oid     uint32
	table   string
	mayLock bool
	touched targetLock // touchedRowsSQL for these rows. It is empty if they cannot be listed quickly
}

// hiddenTargets are those of one write. It is nil if the write has none.
type hiddenTargets struct {
	rows   []hiddenRows
	alters bool // its code may do what no open cursor allows
	code   unreadCode

	// unread says that the server must report the tables, and rows is then empty. Three kinds of scan need no proof:
	unread  bool
	barred  []uint32 // the tables in which any scan but a foreign key's has the write refused (onepath.go)
	locked  uint32   // the table that the write itself scans, for rows that were locked before
	parents []uint32 // the tables in which a foreign key looks up each row that the write itself inserts
	filled  uint32   // the table into which it inserts them
}

// unreadCode is what a write may do if its text does not show all. It may then call any function.
type unreadCode struct {
	runs      bool // some code has no text, and may make a locking read of any table
	catches   bool // an error
	locksRows bool // with a locking read that a text shows
}

func (h *hiddenTargets) runsUnreadCode() bool { return h != nil && h.code.runs }

// lookedUp returns how many of the rows that the write itself has inserted were surely looked up. A foreign key skips a row that is gone.
func (h *hiddenTargets) lookedUp(o *observation, inserted int64) int64 {
	if t := o.tables[h.filled]; t != nil {
		inserted -= t.overwritten
	}
	return max(inserted, 0)
}

// barring returns the targets of a write that may not use some tables.
func (h *hiddenTargets) barring(tables []uint32) *hiddenTargets {
	if h == nil || tables == nil {
		return h
	}
	narrowed := *h
	narrowed.barred = tables
	return &narrowed
}

// quiet is the first proof.
type quiet struct{ before, after string }

func readSnapshot(into *string) query {
	return query{sql: "SELECT pg_catalog.pg_current_snapshot()", onRow: scan(into)}
}

func (q *quiet) holds() bool { return q == nil || q.before == q.after }

// write makes a write until it stands, and then some reads. next returns the queries of each try.
// bound has the parameters that pick out the write's targets, and the count of its rows.
func (h *hiddenTargets) write(ctx context.Context, send sender, bound query, next func() []query, reads ...query) error {
	if h == nil {
		_, err := send(ctx, append(next(), reads...)...)
		return err
	}
	t := try{hiddenTargets: h, send: send, bound: bound, start: query{sql: "SAVEPOINT hoping"}, covered: h.rows}
	for began := time.Now(); ; t.start, t.locks = (query{sql: "ROLLBACK TO hoping"}), time.Since(began) >= hopeFor {
		targets, err := t.make(ctx, next())
		if err != nil {
			return err
		}
		if uncovered := slices.DeleteFunc(slices.Clone(targets), t.covers); len(uncovered) > 0 {
			t.covered = inLockOrder(slices.Concat(t.covered, uncovered))
			continue
		}
		unproven, err := t.firstUnproven(ctx, targets)
		switch {
		case err != nil:
			return err
		case unproven == nil:
			_, err = send(ctx, slices.Concat(t.closeCursors(), []query{{sql: "RELEASE hoping"}}, reads)...)
			return err
		case t.locks:
			return unproven.unlockable()
		}
	}
}

// try is one making of a write with hidden targets.
type try struct {
	*hiddenTargets
	send    sender
	bound   query
	start   query
	covered []hiddenRows // each by a cursor or a lock, if it can have one
	locks   bool         // the tables that the role may lock
}

func (t *try) covers(rows hiddenRows) bool { return slices.ContainsFunc(t.covered, rows.equal) }

func (t *try) isLocked(rows hiddenRows) bool { return t.locks && rows.mayLock }

func (t *try) hasCursor(rows hiddenRows) bool { return !t.isLocked(rows) && rows.touched.sql != "" }

func cursorName(rows int) string { return fmt.Sprint("sluice_touched_", rows) }

// make returns the targets that need more than the first proof.
func (t *try) make(ctx context.Context, write []query) ([]hiddenRows, error) {
	queries := []query{t.start}
	for i, rows := range t.covered {
		if t.isLocked(rows) {
			queries = append(queries, query{sql: "LOCK TABLE " + rows.table + " IN SHARE ROW EXCLUSIVE MODE"})
		} else if t.hasCursor(rows) {
			q := rows.touched.query(t.bound)
			q.sql = "DECLARE " + cursorName(i) + " NO SCROLL CURSOR FOR " + q.sql
			queries = append(queries, q)
		}
	}
	var observed observation
	if t.unread {
		queries = append(queries, observed.begin())
	}
	var q quiet
	if _, err := t.send(ctx, slices.Concat(queries, []query{readSnapshot(&q.before)}, write, []query{readSnapshot(&q.after)})...); err != nil || q.holds() {
		return nil, err
	}
	if !t.unread {
		return t.rows, nil
	}
	if _, err := t.send(ctx, observed.end()...); err != nil {
		return nil, err
	}
	return t.observedRows(ctx, &observed)
}

// observedRows returns all the rows of each table that the write has searched.
func (t *try) observedRows(ctx context.Context, observed *observation) (found []hiddenRows, _ error) {
	harmless := map[uint32]int64{}
	if count := t.bound.count; count != nil && *count > 0 {
		harmless[t.locked]++
		for _, parent := range t.parents {
			harmless[parent] += t.lookedUp(observed, *count)
		}
	}
	for _, oid := range observed.searched(harmless, t.code) {
		if slices.Contains(t.barred, oid) {
			continue
		}
		if i := slices.IndexFunc(t.covered, func(rows hiddenRows) bool { return rows.oid == oid }); i >= 0 {
			found = append(found, t.covered[i])
			continue
		}
		table, err := describeHidden(ctx, t.send, oid)
		if err != nil {
			return nil, err
		}
		if table.IsNew && observed.tables[oid].replaced {
			continue // no other transaction can see it, and the next try would make another
		}
		rows, err := table.rows(ctx, t.send, t.alters || observed.tables[oid].replaced, nil, nil)
		if err != nil {
			return nil, err
		}
		found = append(found, rows)
	}
	return found, nil
}

// firstUnproven returns nil if the second or the third proof holds for each of some covered targets.
func (t *try) firstUnproven(ctx context.Context, targets []hiddenRows) (*hiddenRows, error) {
	if i := slices.IndexFunc(targets, func(rows hiddenRows) bool { return !t.isLocked(rows) && !t.hasCursor(rows) }); i >= 0 {
		return &targets[i], nil
	}
	for i, rows := range t.covered {
		if t.isLocked(rows) || !slices.ContainsFunc(targets, rows.equal) {
			continue
		}
		var parts, addresses, deleters, lost string
		_, err := t.send(ctx, query{sql: "FETCH " + cursorName(i), parseAgain: true, onRow: scan(&parts, &addresses, &deleters)})
		if err == nil && parts != "" {
			_, err = t.send(ctx, query{sql: fmt.Sprintf(deletedByOthersSQL, rows.table), params: texts(parts, addresses, deleters), onRow: scan(&lost)})
		}
		if err != nil || lost == "t" {
			return &rows, err
		}
	}
	return nil, nil
}

func (t *try) closeCursors() (queries []query) {
	for i, rows := range t.covered {
		if t.hasCursor(rows) {
			queries = append(queries, query{sql: "CLOSE " + cursorName(i)})
		}
	}
	return queries
}

func inLockOrder(rows []hiddenRows) []hiddenRows {
	slices.SortStableFunc(rows, func(a, b hiddenRows) int { return strings.Compare(a.table, b.table) })
	return rows
}

// unlockable has the write wait as it would for a lock. A later try may meet a quiet moment.
func (r *hiddenRows) unlockable() error {
	return &pgconn.PgError{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: lockNotAvailable,
		Message: fmt.Sprintf("nothing proves that the write has missed no replaced row of %s; GRANT SELECT, UPDATE on that table to Sluice's role", r.table)}
}
