package pgdriver

import (
	"context"
	"fmt"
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

// checkLostPromises fails with errHeld if a step uses a row that a lost promise has to itself, or needs all of one that it shares.
func (s *stepper) checkLostPromises(ctx context.Context) error {
	if !s.driver.mindsLostPromises(&s.Intent) {
		return nil
	}
	for i, u := range s.uses {
		if u == nil || !u.records.Promising.Declared() {
			continue
		}
		s.step = i
		p, err := promisingOf(ctx, s.send, u.table)
		if err != nil {
			return err
		}
		var lists []string
		if p.GuardUsable != nil && p.entersOwnRows(u.table) {
			lists = append(lists, p.sql.owners)
		}
		if step := s.Steps[i]; p.PinsExist && (step.Exact || step.Op.Kind == wire.Op_PUT || step.Op.Max != nil) {
			lists = append(lists, p.pinnersSQL(u.table))
		}
		reserved := false
		note := func(_ []pgconn.FieldDescription, c [][]byte) {
			reserved = reserved || s.Lost.Has(s.driver.service.Name, string(c[0]), parseNumber(c[1]))
		}
		for _, sql := range lists {
			if _, err := s.send(ctx, query{sql: sql, params: u.segments, onRow: note}); err != nil {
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

// entersOwnRows reports whether the guard lists the rows that promises have to themselves. A table's triggers prove that its keys can be hashed, and a document's is text.
func (p *promising) entersOwnRows(t *table) bool { return p.unkept == "" || t.records.Documents }

// pinnersSQL lists the promises that have pinned a row.
func (p *promising) pinnersSQL(t *table) string {
	var conditions []string
	for i, c := range t.key {
		conditions = append(conditions, fmt.Sprintf("%s %s $%d::text::%s", quote(p.own.Pins[i]), c.equals(), i+1, c.Base))
	}
	return "SELECT cluster, promise FROM " + p.Pins + " WHERE " + strings.Join(conditions, " AND ")
}
