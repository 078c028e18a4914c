package pgdriver

import (
	"context"
	"time"

	"sluice/internal/gateway/driver"
)

var _ driver.Locator = (*Driver)(nil)

// locateSQL goes by the microsecond at which the server started, since copies of one server share its system identifier.
const locateSQL = `SELECT extract(epoch FROM pg_postmaster_start_time()) || ' ' || current_database()`

// Locate implements driver.Locator.
func (d *Driver) Locate(ctx context.Context, deadline time.Time) driver.Answer {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var place string
	if err := d.ask(ctx, query{sql: locateSQL, onRow: scan(&place)}); err != nil {
		return d.failed(driver.Retry, err)
	}
	return driver.Answer{Kind: driver.Done, Value: []byte(place)}
}
