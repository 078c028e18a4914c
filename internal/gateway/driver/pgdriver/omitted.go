package pgdriver

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/jsonvalue"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A put gives each column that it omits its default. A model may omit all that it does not mean to change, so no such column may change.

// fixedDefaultSQL returns the default of the column $2 of the table $1, if that has the same value each time.
const fixedDefaultSQL = `SELECT pg_get_expr(tree, 0) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
	LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum, LATERAL (SELECT coalesce(adbin, typdefaultbin)) one (tree)
	WHERE attrelid = to_regclass($1) AND attname = $2 AND tree::text !~ ` + clockPattern + ` AND NOT EXISTS (
		SELECT FROM regexp_matches(tree::text, 'funcid ([0-9]+)', 'g') id JOIN pg_proc p ON p.oid = id[1]::oid WHERE provolatile <> 'i')`

// isResetBy reports whether a put with this member, or "" for none, gives the column its default.
func (c *column) isResetBy(member string) bool { return member == "" && !c.Generated && !c.Identity }

// omitted returns the row before a write, and the columns that the write may change by leaving them out.
func (t *table) omitted(step *driver.Step) (before value, columns []int) {
	if len(step.Before) == 0 || step.Op.Kind == wire.Op_ADD {
		return nil, nil
	}
	text, _ := record.Apply(step.Before, step.Op)
	after, _ := t.splitValue(text) // examine reports an error
	before, _ = t.splitValue(step.Before)
	for i, held := range before {
		if c := t.columns[i]; after != nil && c.isResetBy(after[i]) && held != "" && (held != "null" || !c.DefaultsToNull) {
			columns = append(columns, i)
		}
	}
	return before, columns
}

// mayReset reports whether a step needs checkOmitted, which no lane repeats. It goes by the last description, however old.
func (d *Driver) mayReset(step *driver.Step) bool {
	if step.Op.GetKind() != wire.Op_PUT || len(step.Before) == 0 {
		return false
	}
	if last, known := d.tables.Load(step.Records); known {
		_, columns := last.(*table).omitted(step)
		return len(columns) > 0
	}
	return step.Records.Table.OmitsColumns(step.Op.Value)
}

// keepOmitted returns to, with what from has in each column that to omits. checkOmitted cannot see what a run's own put will leave:
//
//	a run puts a new order with no price, and a trigger fills that in     the run puts the order again, with no price
func (u *usage) keepOmitted(from, to value) value {
	if u.puts < 2 || from == nil || !slices.Contains(to, "") {
		return to
	}
	kept := slices.Clone(to)
	for i, c := range u.columns {
		if c.isResetBy(to[i]) {
			kept[i] = from[i]
		}
	}
	return kept
}

// checkOmitted refuses a write unless each of those columns holds its default already.
func (t *table) checkOmitted(ctx context.Context, conn *pgconn.PgConn, step *driver.Step) error {
	before, columns := t.omitted(step)
	for _, i := range columns {
		c := t.columns[i]
		var expression, initial string
		_, err := exchange(ctx, conn, query{sql: fixedDefaultSQL, params: texts(t.Qualified, c.Name), onRow: scan(&expression)})
		if err == nil && expression != "" {
			sql := "SELECT coalesce(pg_catalog.to_json((" + expression + ")::" + c.Declared + ")::text, 'null')"
			_, err = exchange(ctx, conn, query{sql: sql, parseAgain: true, onRow: scan(&initial)})
		}
		if err != nil {
			return err
		}
		if initial == "" || !jsonvalue.EqualFunc(initial, before[i], jsonvalue.SameNumber) {
			return misfitf("%s/%s exists, and this value would reset its member %q: give every member, with the value that it is to have",
				t.records.Name, step.Key, c.Name)
		}
	}
	return nil
}
