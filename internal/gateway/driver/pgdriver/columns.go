package pgdriver

import (
	"context"
	"errors"
	"fmt"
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
		return withoutNullable(ctx, conn, described.Fields)
	})
	if found == nil {
		return nil, driver.Answer{Kind: driver.Retry, Reason: "it has not said which columns " + tool.Name + " returns"}
	}
	return found, driver.Answer{Kind: driver.Done}
}

const isNullableSQL = `SELECT FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_type t ON t.oid = a.atttypid
	WHERE a.attrelid = %d AND a.attnum = %d AND NOT a.attnotnull AND NOT t.typnotnull`

// withoutNullable leaves out each column that its table lets be null. Nothing is declared of an expression, so that stays.
func withoutNullable(ctx context.Context, conn *pgconn.PgConn, fields []pgconn.FieldDescription) ([]string, error) {
	sure := []string{}
	for i, name := range memberNames(fields) {
		if field := fields[i]; field.TableOID != 0 {
			found := conn.ExecParams(ctx, fmt.Sprintf(isNullableSQL, field.TableOID, field.TableAttributeNumber), nil, nil, nil, nil).Read()
			if found.Err != nil {
				return nil, found.Err
			}
			if found.CommandTag.RowsAffected() > 0 {
				continue
			}
		}
		sure = append(sure, name)
	}
	return sure, nil
}
