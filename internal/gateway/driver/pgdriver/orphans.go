package pgdriver

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// This file finds and releases the reservations whose promises the log no longer has (I47).

var _ driver.Promiser = (*Driver)(nil)

// ReleaseOrphans implements driver.Promiser.
func (d *Driver) ReleaseOrphans(ctx context.Context, deadline time.Time, cluster string, before uint64) driver.Answer {
	params := texts(number(before), cluster)
	endPins := func(p *promising) query { return query{sql: p.sql.endOrphans, params: params} }
	return d.inGuardAndPins(ctx, deadline, query{sql: endOrphansSQL, params: params}, endPins)
}

// CountPromises implements driver.Promiser.
func (d *Driver) CountPromises(ctx context.Context, deadline time.Time, cluster string, first, before uint64) (uint64, driver.Answer) {
	found := map[string]bool{}
	list := func(table string) query {
		return query{
			sql: "SELECT promise FROM " + table + " WHERE promise >= $1 AND promise < $2 AND cluster = $3", params: texts(number(first), number(before), cluster),
			onRow: func(_ []pgconn.FieldDescription, c [][]byte) { found[string(c[0])] = true },
		}
	}
	answer := d.inGuardAndPins(ctx, deadline, list("sluice_guard.kept"), func(p *promising) query { return list(p.Pins) })
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	prepared, err := d.books.List(ctx)
	if err != nil {
		return 0, d.failed(driver.Retry, err)
	}
	for _, t := range prepared {
		if t.Cluster == cluster && first <= t.ID && t.ID < before {
			found[number(t.ID)] = true
		}
	}
	return uint64(len(found)), answer
}

// inGuardAndPins runs one query on the guard, if there is one, and another on each table of pins. It goes on after a failure.
func (d *Driver) inGuardAndPins(ctx context.Context, deadline time.Time, onGuard query, onPins func(*promising) query) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	answer := driver.Answer{Kind: driver.Done}
	err := d.borrow(ctx, func(conn *pgconn.PgConn) error {
		var usable string
		if _, err := exchange(ctx, conn, query{sql: "SELECT " + guardUsableSQL, onRow: scan(&usable)}); err != nil || usable != "t" {
			return err
		}
		return exchangeAndReset(ctx, conn, onGuard)
	})
	if err != nil {
		answer = d.failed(driver.Retry, err)
	}
	for _, records := range d.service.Postgres.Collections {
		if !records.Promising.Declared() {
			continue
		}
		err := d.borrow(ctx, func(conn *pgconn.PgConn) error {
			t, err := d.table(ctx, conn, records)
			if err != nil {
				return err
			}
			p, err := promisingOf(ctx, sendOn(conn), t)
			if err != nil || !p.PinsExist {
				return err
			}
			return exchangeAndReset(ctx, conn, onPins(p))
		})
		if err != nil {
			answer = d.failed(driver.Retry, err)
		}
	}
	return answer
}
