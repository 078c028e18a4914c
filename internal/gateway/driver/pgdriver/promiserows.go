package pgdriver

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// FOR SHARE locks nothing, and says nothing, if the row is absent or a policy bars the role from updating it.
// So a promise counts the rows that it has locked, and locks the table of any other in SHARE mode. Otherwise:
//
//	a promise finds no block of its customer, and calls     another program blocks the customer, and finds no order

// readRows sorts the records on which a preparation's answers depend, and which another program may write.
type readRows struct {
	locked   []*usage // by the steps, which have not written them
	unlocked []*usage // whose tables must be locked instead
	// unproven were perhaps not locked when their steps were judged. They are read again once they are.
	unproven []*usage
	written  bool // the steps have written one
}

// mayBeUnlocked reports whether the steps rest on a row that they may neither lock nor insert.
func (a *attempt) mayBeUnlocked(u *usage) bool {
	first := &a.Steps[u.firstStep]
	if sawNoRow(first) {
		return u.records.OthersMayInsert() && !slices.ContainsFunc(a.opsOn(u), record.Inserts)
	}
	return u.records.OthersMayWrite() && !u.writes && (u.RowSecurity || !first.Exact)
}

// findReadRows makes no request for rows that the steps have found, in tables with no policy.
func findReadRows(ctx context.Context, t *transaction, a *attempt) (rows readRows, err error) {
	var probes []query
	shown := map[*usage]bool{}
	for _, u := range a.distinct {
		isDoubted := a.mayBeUnlocked(u)
		switch {
		case isDoubted && slices.Contains(a.lockedFirst, u.table):
			rows.written = true
		case isDoubted && (u.RowSecurity || a.followed[u].initial == nil):
			rows.unproven = append(rows.unproven, u)
			probes = append(probes, query{sql: u.selectRow() + u.lock(), params: u.segments, onRow: func([]pgconn.FieldDescription, [][]byte) { shown[u] = true }})
		case !isDoubted && (!u.records.OthersMayWrite() || sawNoRow(&a.Steps[u.firstStep])):
		case u.writes:
			rows.written = rows.written || a.dependsOn(u)
		default:
			rows.locked = append(rows.locked, u)
		}
	}
	if len(probes) > 0 {
		_, err = t.send(ctx, probes...)
	}
	for _, u := range rows.unproven {
		if !shown[u] {
			rows.unlocked = append(rows.unlocked, u)
		} else if a.followed[u].initial != nil { // or else the promise's code has inserted it, if no other session sees it
			rows.locked = append(rows.locked, u)
		}
	}
	return rows, err
}

func sawNoRow(step *driver.Step) bool { return step.Exact && len(step.Before) == 0 }

func (t *table) selectRow() string { return "SELECT FROM " + t.Qualified + " t WHERE " + t.hasKey }

// shareLock keeps all writers out of the table and its partitions.
func (t *table) shareLock() query {
	return query{sql: "LOCK TABLE " + t.Qualified + " IN SHARE MODE", parseAgain: true}
}

// checkShareLock says why the table's lock cannot stand in for that of a row.
func (r row) checkShareLock() error {
	if r.MayLockTable {
		return nil
	}
	return mendablef("%s is absent, or a policy keeps the role from locking it, so only a lock on %s would keep it as it was read; "+
		"for that the role needs UPDATE or DELETE on the whole table", r.resource(), r.name)
}

func (a *attempt) opsOn(u *usage) (ops []*wire.Op) {
	for i, step := range a.Steps {
		if a.uses[i] == u {
			ops = append(ops, step.Op)
		}
	}
	return ops
}

// dependsOn reports whether a run has got an answer from a row that it writes.
func (a *attempt) dependsOn(u *usage) bool {
	for i, step := range a.Steps {
		if a.uses[i] == u && (step.Exact && (u.wasRead || i == u.firstStep) || step.Op.Min != nil || step.Op.Max != nil) {
			return true
		}
	}
	return false
}

var errUnorderedLock = errors.New("it must lock a whole table for a row that it has read, so none of its writes can be late")

// lockInsteadOf has keeper lock the tables of some rows. Only t can lock a table that it has written.
//
// The log orders a promise that has found a row absent with the late writes to that table (I46). Beside any other such lock nothing is late. Otherwise:
//
//	A locks the table of B's late write, and B that of A's     both calls are accepted, and each write waits for the other's lock
func (p *preparation) lockInsteadOf(ctx context.Context, t *transaction, a *attempt, keeper *pgconn.PgConn, unlocked []*usage) error {
	if len(unlocked) == 0 {
		return nil
	}
	own, err := usedTables(ctx, t.send, nil)
	if err != nil {
		return err
	}
	for _, u := range unlocked {
		p.step = u.firstStep
		if err := u.checkShareLock(); err != nil {
			return err
		}
		whole, err := wholeTableOf(ctx, t.send, u.table)
		if err != nil {
			return err
		}
		isWritten := hasWritten(own, whole)
		isLate := func(late driver.LateStep) bool { return late.Step.Records == u.records }
		isOrdered := sawNoRow(&a.Steps[u.firstStep]) && sealsNameAbsentRows(p.pass) && !slices.ContainsFunc(p.late, isLate)
		if p.rest == driver.LateWrites && (isWritten || !isOrdered) {
			return errUnorderedLock
		}
		conn := keeper
		if isWritten {
			conn, p.holdsReads = t.conn, p.holdsReads || p.rest != driver.NothingElse
		}
		if err := p.driver.lockWhole(ctx, conn, t.began, whole, u.shareLock()); err != nil {
			return err
		}
	}
	p.step = -1
	return nil
}

// wholeTableOf returns a table, or the one of which it is a partition.
func wholeTableOf(ctx context.Context, send sender, t *table) (whole usedTable, err error) {
	const ask = `SELECT relnamespace::regnamespace, quote_ident(relname), relkind FROM pg_class WHERE oid = coalesce(pg_partition_root($1::text::regclass), $1::text::regclass)`
	var kind string
	_, err = send(ctx, query{sql: ask, params: texts(t.Qualified), onRow: scan(&whole.Schema, &whole.Name, &kind)})
	whole.Partitioned = kind == "p"
	return whole, err
}

// proveUnchanged reads some rows in a session that has none of the promise's writes. If one has changed, the next try's steps say so.
func (p *preparation) proveUnchanged(ctx context.Context, a *attempt, rows []*usage) error {
	if len(rows) == 0 {
		return nil
	}
	found, reads := make([]stored, len(rows)), make([]query, len(rows))
	for i, u := range rows {
		reads[i] = u.read(noLock, &found[i])
	}
	err := p.driver.readApart(ctx, p.driver.longLimit(), func(other *transaction) error {
		_, err := other.send(ctx, reads...)
		return err
	})
	if err != nil {
		return err
	}
	for i, u := range rows {
		if now, err := u.recordOf(found[i]); err != nil {
			return err
		} else if !bytes.Equal(now, a.followed[u].initial) {
			return errRedo
		}
	}
	return nil
}
