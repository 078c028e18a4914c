package pgdriver

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

var _ driver.Describer = (*Driver)(nil)

// Columns implements driver.Describer. The server parses the statement, and does not run it. One that does not parse has no columns.
func (d *Driver) Columns(ctx context.Context, deadline time.Time, tool *catalog.Tool) ([]string, driver.Answer) {
	sql := tool.Request.Statement.SQL
	found := d.columnsReturned.get(ctx, deadline, d, sql, func(ctx context.Context, conn *pgconn.PgConn) ([]string, error) {
		described, err := conn.Prepare(ctx, "", sql, nil)
		if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code[:2] == "42" {
			return []string{}, nil
		} else if err != nil {
			return nil, err
		}
		return memberNames(described.Fields), nil
	})
	if found == nil {
		return nil, driver.Answer{Kind: driver.Retry, Reason: "it has not said which columns " + tool.Name + " returns"}
	}
	return found, driver.Answer{Kind: driver.Done}
}
