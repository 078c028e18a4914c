package pgdriver

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A restore ends the log's locks, and only the database knows the promises that came after the backup.
// So until an operator has settled those, a lane asks the database who has reserved each row that an intent uses (I47). Otherwise:
//
//	a promise closes an account, and calls     the cluster is restored, and parks the promise
//	another workflow reads that the account is open, and calls too

// mindsLostPromises reports whether an intent must ask, which only the stepper does.
func (d *Driver) mindsLostPromises(intent *driver.Intent) bool {
	isFirstPass := intent.Pass.Kind == wire.Pass_ORDINARY || intent.Pass.Kind == wire.Pass_PROMISE
	return isFirstPass && intent.Lost.MayBeIn(d.service.Name) && d.service.MakesPromises()
}

// checkLostPromises fails with errHeld if a lost promise stands in the way of a step.
func (s *stepper) checkLostPromises(ctx context.Context) error {
	if !s.driver.mindsLostPromises(&s.Intent) {
		return nil
	}
	reserved := false
	note := func(_ []pgconn.FieldDescription, c [][]byte) {
		reserved = reserved || s.Lost.Has(s.driver.service.Name, string(c[0]), parseNumber(c[1]))
	}
	for i, u := range s.uses {
		s.step = i
		var lists []query
		var err error
		if step := &s.Steps[i]; step.ReadsCommitted() {
			lists, err = s.reserversOfTables(ctx, step)
		} else if u != nil && u.records.Promising.Declared() {
			lists, err = s.reserversOfRow(ctx, step, u)
		}
		if err != nil {
			return err
		}
		for _, list := range lists {
			list.onRow = note
			if _, err := s.send(ctx, list); err != nil {
				return err
			}
		}
		if reserved {
			return errHeld
		}
	}
	s.step = -1
	return nil
}

// reserversOfRow returns queries that list the promises which have a step's row to themselves, or share one that it needs all of.
func (s *stepper) reserversOfRow(ctx context.Context, step *driver.Step, u *usage) (lists []query, _ error) {
	p, err := promisingOf(ctx, s.send, u.table)
	if err != nil {
		return nil, err
	}
	if p.GuardUsable != nil {
		lists = append(lists, query{sql: p.sql.owners, params: u.segments})
	}
	if p.PinsExist && (step.Exact || step.Op.Kind == wire.Op_PUT || step.Op.Max != nil) {
		lists = append(lists, query{sql: p.pinnersSQL(u.table), params: u.segments})
	}
	return lists, nil
}

// reserversOfTables is reserversOfRow for a SQL read or a search, which names no row and so needs all of each table that it uses.
// The guard has only the hashes of exclusive rows, so every promise counts in a table that can have those.
func (s *stepper) reserversOfTables(ctx context.Context, read *driver.Step) (lists []query, _ error) {
	used, err := s.driver.tablesOfRead(ctx, read)
	if err != nil {
		return nil, s.apart(ctx, err)
	}
	for _, records := range s.driver.service.Postgres.Collections {
		name := records.Table.Name[len(records.Table.Name)-1]
		isOwn := func(u usedTable) bool { return u.Name == name || u.Name == quote(name) }
		if !records.Promising.Declared() || !slices.ContainsFunc(used, isOwn) {
			continue
		}
		t, err := s.driver.table(ctx, s.conn, records)
		if err != nil {
			return nil, err
		}
		p, err := promisingOf(ctx, s.send, t)
		if err != nil {
			return nil, err
		}
		if p.GuardUsable != nil && (p.SoleWriter || p.OwnKeys) {
			lists = append(lists, query{sql: "SELECT cluster, promise FROM sluice_guard.kept WHERE what = 0"})
		}
		if p.PinsExist {
			lists = append(lists, query{sql: "SELECT cluster, promise FROM " + p.Pins})
		}
	}
	return lists, nil
}

// pinnersSQL lists the promises that have pinned a row.
func (p *promising) pinnersSQL(t *table) string {
	var conditions []string
	for i, c := range t.key {
		conditions = append(conditions, fmt.Sprintf("%s %s $%d::text::%s", pinColumn(i), c.equals(), i+1, c.Base))
	}
	return "SELECT cluster, promise FROM " + p.Pins + " WHERE " + strings.Join(conditions, " AND ")
}
