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
	return d.inPromisingTables(ctx, deadline, func(p *promising) (endings []query) {
		if p.GuardUsable != nil {
			endings = append(endings, query{sql: endOrphansSQL, params: params})
		}
		if p.PinsExist {
			endings = append(endings, query{sql: p.sql.endOrphans, params: params})
		}
		return endings
	})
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
	answer := d.inPromisingTables(ctx, deadline, func(p *promising) (lists []query) {
		if p.GuardUsable != nil {
			lists = append(lists, list("sluice_guard.kept"))
		}
		if p.PinsExist {
			lists = append(lists, list(p.Pins))
		}
		return lists
	})
	return uint64(len(found)), answer
}

// inPromisingTables runs some queries for each collection whose rows can be reserved. It goes on after a failure.
func (d *Driver) inPromisingTables(ctx context.Context, deadline time.Time, queriesFor func(*promising) []query) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	answer := driver.Answer{Kind: driver.Done}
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
			if err != nil {
				return err
			}
			return exchangeAndReset(ctx, conn, queriesFor(p)...)
		})
		if err != nil {
			answer = d.failed(driver.Retry, err)
		}
	}
	return answer
}
