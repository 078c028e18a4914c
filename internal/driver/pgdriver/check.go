package pgdriver

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"sluice/internal/catalog"
	"sluice/internal/driver"
)

const usableSQL = `SELECT to_regclass('sluice_calls') IS NOT NULL OR coalesce(has_schema_privilege(current_schema(), 'CREATE'), false)`

// Check has the server plan every statement that the configuration could lead to, and runs none.
func (d *Driver) Check(ctx context.Context, c *catalog.Catalog) (mistakes []string) {
	check := func(field string, body func(context.Context, pgx.Tx) error) bool {
		ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
		defer cancel()
		err := pgx.BeginTxFunc(ctx, d.pool, pgx.TxOptions{AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) error { return body(ctx, tx) })
		if err != nil {
			answer, _ := d.refusal(err, pgx.ReadOnly)
			mistakes = append(mistakes, field+": "+answer.Reason)
		}
		return err == nil
	}
	if !check("services."+d.service.Name, checkUsable) {
		return mistakes
	}
	for _, name := range slices.Sorted(maps.Keys(c.Records)) {
		if records := c.Records[name]; records.Service == d.service {
			check("records."+name, func(ctx context.Context, tx pgx.Tx) error { return checkTable(ctx, tx, records) })
		}
	}
	for field, request := range c.Requests(d.service) {
		check(field, func(ctx context.Context, tx pgx.Tx) error { return describe(ctx, tx, request.Statement) })
	}
	return mistakes
}

func checkUsable(ctx context.Context, tx pgx.Tx) error {
	var usable bool
	if err := tx.QueryRow(ctx, usableSQL).Scan(&usable); err != nil || usable {
		return err
	}
	return fmt.Errorf("%w: Sluice's own tables do not exist, and the role may not create them", errMisfit)
}

// checkTable plans an insert, which needs the table, its columns and a unique index on its key.
func checkTable(ctx context.Context, tx pgx.Tx, records *catalog.Records) error {
	r := oldRow{records: records, params: make([]any, len(records.Table.Key))}
	sql, params := r.changeSQL(driver.Write{Value: []byte("{}")})
	_, err := tx.Exec(ctx, "EXPLAIN "+sql, params...)
	return err
}
