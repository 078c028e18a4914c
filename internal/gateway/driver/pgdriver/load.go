package pgdriver

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// Load implements driver.Driver, in one round trip unless it may run the user's code.
func (d *Driver) Load(ctx context.Context, deadline time.Time, records *catalog.Records, key string) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if records.Documents {
		if err := d.prepare(ctx); err != nil {
			return d.failed(driver.Retry, err)
		}
	}
	return d.withFreshPlans(func(judge judge) driver.Answer { return d.loadOnce(ctx, records, key, judge) }, asItIs)
}

func (d *Driver) loadOnce(ctx context.Context, records *catalog.Records, key string, judge judge) driver.Answer {
	var value []byte
	acquire := d.acquire
	if t := d.cachedTable(records); t != nil && !t.readRunsCode() {
		acquire = d.pool.Acquire // a session of any age will do
	}
	err := d.borrowBy(ctx, acquire, func(conn *pgconn.PgConn) error {
		return d.withTable(ctx, conn, records, func(t *table) error {
			r, err := t.row(key)
			if err != nil {
				return err
			}
			var found stored
			if read := r.read(noLock, &found); t.readRunsCode() {
				err = d.withoutLockTimeout(ctx, conn, func() error { return exchangeAndReset(ctx, conn, read) })
			} else {
				err = exchangeAndRollBack(ctx, conn, read)
			}
			if err != nil {
				return err
			}
			value, err = r.recordOf(found)
			return err
		})
	})
	if err == nil {
		return driver.Answer{Kind: driver.Done, Value: value}
	}
	if refusal, ok := d.refusal(judge(err), pgx.ReadOnly); ok {
		return refusal
	}
	return d.failed(driver.Retry, err)
}

// readRunsCode reports whether reading a row may run the user's code: a policy, the check of a key's domain, or a cast to JSON.
func (t *table) readRunsCode() bool {
	return t.RowSecurity || slices.ContainsFunc(t.All, func(c *column) bool { return c.Domain || c.OID >= firstUserOID })
}

// withTable calls use with a table's description. If use refuses a request, and the table has been
// altered since it was described, then use is called again with the new description.
func (d *Driver) withTable(ctx context.Context, conn *pgconn.PgConn, records *catalog.Records, use func(*table) error) error {
	t, err := d.table(ctx, conn, records)
	if err != nil {
		return err
	}
	refusal := use(t)
	if refusal == nil || causeOf(refusal) != causeIntent {
		return refusal
	}
	current, err := d.describeTable(ctx, conn, records)
	switch {
	case err != nil:
		return err
	case current.Fingerprint == t.Fingerprint:
		return refusal
	}
	return use(current)
}
