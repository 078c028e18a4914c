package pgdriver

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// No query can lock the targets (targets.go) of a function, a trigger, a view or a MERGE. Such a write stands only if it is
// proved that no other transaction has deleted one of these **hidden targets** meanwhile. These are the proofs, the cheapest first:
//
//  1. No transaction at all has ended while the write ran.
//  2. A cursor that was opened before the write shows that each row is still there, has been updated, or was deleted by the write.
//  3. The write is rolled back, and is made again under a lock that keeps other writers out of their tables.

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
	table   string
	touched targetLock // touchedRowsSQL for these rows. It is empty if they cannot be listed quickly
}

type hiddenTargets []hiddenRows

// quiet is the first proof.
type quiet struct{ before, after string }

func readSnapshot(into *string) query {
	return query{sql: "SELECT pg_catalog.pg_current_snapshot()", onRow: scan(into)}
}

func (q *quiet) holds() bool { return q == nil || q.before == q.after }

// write makes a write until it stands, and then some reads. next returns the write for each try, and bound has the parameters that pick out its targets.
func (h hiddenTargets) write(ctx context.Context, send sender, bound query, next func() query, reads ...query) error {
	if h == nil {
		_, err := send(ctx, append([]query{next()}, reads...)...)
		return err
	}
	var declare, last, locks []query
	for i, rows := range h {
		locks = append(locks, query{sql: "LOCK TABLE " + rows.table + " IN SHARE ROW EXCLUSIVE MODE"})
		if q := rows.touched.query(bound); q.sql != "" {
			q.sql = "DECLARE " + cursorName(i) + " NO SCROLL CURSOR FOR " + q.sql
			declare, last = append(declare, q), append(last, query{sql: "CLOSE " + cursorName(i)})
		}
	}
	began, back := time.Now(), []query{{sql: "ROLLBACK TO hoping"}}
	stands, err := h.try(ctx, send, slices.Concat([]query{{sql: "SAVEPOINT hoping"}}, declare), next())
	for err == nil && !stands && time.Since(began) < hopeFor {
		stands, err = h.try(ctx, send, slices.Concat(back, declare), next())
	}
	if err != nil {
		return err
	}
	if !stands {
		last = slices.Concat(back, locks, []query{next()})
	}
	_, err = send(ctx, slices.Concat(last, []query{{sql: "RELEASE hoping"}}, reads)...)
	return err
}

func cursorName(rows int) string { return fmt.Sprint("sluice_touched_", rows) }

// try reports whether one of the first two proofs holds.
func (h hiddenTargets) try(ctx context.Context, send sender, start []query, write query) (bool, error) {
	var q quiet
	if _, err := send(ctx, append(start, readSnapshot(&q.before), write, readSnapshot(&q.after))...); err != nil || q.holds() {
		return err == nil, err
	}
	if slices.ContainsFunc(h, func(rows hiddenRows) bool { return rows.touched.sql == "" }) {
		return false, nil
	}
	for i, rows := range h {
		var parts, addresses, deleters, lost string
		_, err := send(ctx, query{sql: "FETCH " + cursorName(i), parseAgain: true, onRow: scan(&parts, &addresses, &deleters)})
		if err == nil && parts != "" {
			_, err = send(ctx, query{sql: fmt.Sprintf(deletedByOthersSQL, rows.table), params: texts(parts, addresses, deleters), onRow: scan(&lost)})
		}
		if err != nil || lost == "t" {
			return false, err
		}
	}
	return true, nil
}
