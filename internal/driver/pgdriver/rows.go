package pgdriver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/jackc/pgx/v5"
	"github.com/tidwall/gjson"

	"sluice/internal/catalog"
	"sluice/internal/driver"
	"sluice/internal/template"
)

// row builds the statements about one record. Names come from the configuration,
// and are quoted. The key's segments are the first parameters of each statement.
type oldRow struct {
	records *catalog.Records
	key     string
	params  []any
}

func rowOf(records *catalog.Records, key string) (oldRow, error) {
	r := oldRow{records: records, key: key}
	segments, err := records.Table.Segments(key)
	if err != nil {
		return r, fmt.Errorf("%w: %w", errMisfit, err)
	}
	for _, segment := range segments {
		r.params = append(r.params, segment)
	}
	return r, nil
}

func (r oldRow) resource() string { return r.records.Name + "/" + r.key }

func (r oldRow) table() string { return pgx.Identifier(r.records.Table.Name).Sanitize() }

// with returns the key's parameters and more.
func (r oldRow) with(more ...any) []any { return slices.Concat(r.params, more) }

// each fills format with each column's quoted name and its number from 1.
func each(columns []string, separator, format string) string {
	parts := make([]string, len(columns))
	for i, column := range columns {
		parts[i] = fmt.Sprintf(format, pgx.Identifier{column}.Sanitize(), i+1)
	}
	return strings.Join(parts, separator)
}

func (r oldRow) where() string {
	return " WHERE " + each(r.records.Table.Key, " AND ", "t.%[1]s = $%[2]d")
}

// selectSQL returns the record's value, or no row.
func (r oldRow) selectSQL() string {
	return fmt.Sprintf("SELECT (SELECT to_jsonb(sluice_value) FROM (SELECT %s) sluice_value)::text FROM %s t%s",
		each(r.records.Table.Columns, ", ", "t.%[1]s"), r.table(), r.where())
}

// loadSQL reads the value and the version in one snapshot, and the key as the database spells it.
func (r oldRow) loadSQL() string {
	return fmt.Sprintf(`SELECT (%s), concat_ws('/', %s),
		coalesce((SELECT version FROM sluice_versions WHERE collection = $%d AND key = $%d), 0)`,
		r.selectSQL(), each(r.records.Table.Key, ", ", "$%[2]d::text"), len(r.params)+1, len(r.params)+2)
}

// changeSQL returns the statement that makes a write, or "" if that deletes nothing.
// A column that the value leaves out gets its default.
func (r oldRow) changeSQL(write driver.Write) (string, []any) {
	switch {
	case len(write.Value) == 0 && len(write.Previous) == 0:
		return "", nil
	case len(write.Value) == 0:
		return "DELETE FROM " + r.table() + " t" + r.where(), r.params
	}
	table, members := r.records.Table, gjson.ParseBytes(write.Value).Map()
	values := make([]string, len(table.Columns))
	for i, column := range table.Columns {
		if values[i] = "DEFAULT"; members[column].Exists() {
			values[i] = fmt.Sprintf("(jsonb_populate_record(NULL::%s, $%d)).%s", r.table(), len(r.params)+1, pgx.Identifier{column}.Sanitize())
		}
	}
	params := r.params
	if slices.ContainsFunc(values, func(value string) bool { return value != "DEFAULT" }) {
		params = r.with(string(write.Value))
	}
	keys, columns := each(table.Key, ", ", "%[1]s"), each(table.Columns, ", ", "%[1]s")
	if len(write.Previous) == 0 {
		return fmt.Sprintf("INSERT INTO %s (%s, %s) OVERRIDING SYSTEM VALUE VALUES (%s, %s) ON CONFLICT (%[2]s) DO NOTHING",
			r.table(), keys, columns, each(table.Key, ", ", "$%[2]d"), strings.Join(values, ", ")), params
	}
	return fmt.Sprintf("UPDATE %s t SET (%s) = ROW(%s)%s", r.table(), columns, strings.Join(values, ", "), r.where()), params
}

// Load implements driver.Driver.
func (d *Driver) Load(ctx context.Context, deadline time.Time, records *catalog.Records, key string) driver.Answer {
	return d.transact(ctx, deadline, pgx.ReadOnly, func(ctx context.Context, tx pgx.Tx) (driver.Answer, error) {
		answer := driver.Answer{Kind: driver.Done}
		r, err := rowOf(records, key)
		if err != nil {
			return answer, err
		}
		var value []byte
		var spelled string
		if err := tx.QueryRow(ctx, r.loadSQL(), r.with(records.Name, key)...).Scan(&value, &spelled, &answer.Version); err != nil {
			return answer, err
		}
		switch answer.Value = compact(value); {
		case spelled != key: // 7 and 007 would be two resources for one row
			return answer, fmt.Errorf("%w: the key must be spelled %s", errMisfit, template.AppendString(nil, spelled))
		case len(answer.Value) > d.service.MaxAnswer:
			return answer, fmt.Errorf("%w: the row is longer than max_answer, %d bytes", errMisfit, d.service.MaxAnswer)
		}
		return answer, nil
	})
}

// scanOld reads the answer to selectSQL.
func scanOld(result pgx.Row) ([]byte, error) {
	var value []byte
	if err := result.Scan(&value); err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return nil, err
	}
	return compact(value), nil
}

// compact takes the text of a jsonb, which is valid, or nothing.
func compact(value []byte) []byte {
	if len(value) > 0 {
		value, _ = jsontext.AppendFormat(nil, value)
	}
	return value
}

func digest(value []byte) []byte {
	sum := sha256.Sum256(value)
	return sum[:]
}
