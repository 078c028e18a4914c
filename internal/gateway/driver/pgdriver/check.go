package pgdriver

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver/pgdriver/early"
)

// ungrantedSQL says what the role lacks to use Sluice's own tables. It is NULL if that is nothing.
const ungrantedSQL = `SELECT coalesce((SELECT 'SELECT, INSERT, UPDATE and DELETE on ' || string_agg(DISTINCT name, ', ')
		FROM unnest('{sluice_calls,sluice_progress,sluice_verdicts}'::text[]) name,
			unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) privilege
		WHERE NOT has_table_privilege(to_regclass(name), privilege)),
	CASE WHEN NOT has_function_privilege(to_regproc('sluice_unexpected'), 'EXECUTE') THEN 'EXECUTE on sluice_unexpected' END)`

// Check has the server describe every table and statement of the configuration, and runs no statement.
func (d *Driver) Check(ctx context.Context, c *catalog.Catalog) (mistakes []string) {
	check := func(field string, body func(context.Context, *pgconn.PgConn) error) bool {
		ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
		defer cancel()
		err := d.borrow(ctx, func(conn *pgconn.PgConn) error { return body(ctx, conn) })
		if err != nil {
			mistakes = append(mistakes, field+": "+d.reason(err))
		}
		return err == nil
	}
	if !check("services."+d.service.Name, checkGranted) {
		return mistakes
	}
	check("services."+d.service.Name, d.checkOwnSchema)
	check("services."+d.service.Name, d.checkCanceller)
	check("services."+d.service.Name, checkOwners)
	check("services."+d.service.Name, d.checkStandbys)
	if slices.ContainsFunc(d.service.Postgres.Collections, func(r *catalog.Records) bool { return r.Documents }) {
		check("runtime.records", checkEncoding)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Records)) {
		if records := c.Records[name]; records.Service == d.service && !records.Documents { // whose table may not be made yet
			check("records."+name, func(ctx context.Context, conn *pgconn.PgConn) error { return d.checkTable(ctx, conn, c, records) })
		}
	}
	for field, request := range c.Requests(d.service) {
		check(field, func(ctx context.Context, conn *pgconn.PgConn) error {
			described, err := conn.Prepare(ctx, "", request.Statement.SQL, nil)
			if err != nil {
				return err
			}
			return checkParameters(request.Statement, described.ParamOIDs)
		})
	}
	return append(mistakes, d.checkLateWrites(ctx, c)...)
}

func checkOwners(ctx context.Context, conn *pgconn.PgConn) error {
	var mistake string
	if _, err := exchange(ctx, conn, query{sql: early.ForeignOwnersSQL, onRow: scan(&mistake)}); err != nil || mistake == "" {
		return err
	}
	return misfitf("%s", mistake)
}

// checkLateWrites says what keeps the writes of a collection that is declared for promises from being late.
func (d *Driver) checkLateWrites(ctx context.Context, c *catalog.Catalog) (mistakes []string) {
	if !d.service.MakesPromises() {
		return d.checkNoOldGuard(ctx)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Records)) {
		if records := c.Records[name]; records.Service == d.service && records.Promising.Declared() && !records.Documents {
			mistakes = append(mistakes, d.checkPromising(ctx, records)...)
		}
	}
	return append(d.checkGuardInstalled(ctx), mistakes...)
}

// CheckEarlySteps says what would keep a promise from being prepared. None of it is a mistake, since every promise here may be late.
func (d *Driver) CheckEarlySteps(ctx context.Context, c *catalog.Catalog) (obstacles []string) {
	asking, cancel := context.WithTimeout(ctx, d.service.Timeout)
	defer cancel()
	if slots, _, err := d.books.Slots(asking); err == nil && slots == 0 { // Check reports an error
		obstacles = append(obstacles, "services."+d.service.Name+": "+d.cannotPrepare())
	}
	return slices.Concat(obstacles, d.checkMayCancel(asking), d.checkLockedReads(ctx, c))
}

func (d *Driver) checkGuardInstalled(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
	defer cancel()
	var missing string
	err := d.borrow(ctx, func(conn *pgconn.PgConn) (err error) {
		missing, err = d.missingGuard(ctx, conn)
		return err
	})
	if err != nil {
		missing = d.reason(err)
	}
	if missing == "" {
		return nil
	}
	return []string{"services." + d.service.Name + ": " + missing}
}

func checkGranted(ctx context.Context, conn *pgconn.PgConn) error {
	var ungranted string
	if _, err := exchange(ctx, conn, query{sql: ungrantedSQL + " WHERE " + installedSQL, onRow: scan(&ungranted)}); err != nil || ungranted == "" {
		return err
	}
	return misfitf("the role needs %s", ungranted)
}

func (d *Driver) checkOwnSchema(ctx context.Context, conn *pgconn.PgConn) error {
	s, err := ownSchemaOf(ctx, conn, d.service.Postgres.Collections)
	if err != nil {
		return err
	}
	return s.check()
}

// writableSQL is true if the role may write to the table $1 in any way.
const writableSQL = `SELECT has_any_column_privilege($1::text, 'INSERT, UPDATE')`

// checkTable reads a row that cannot exist, which needs the privilege to read every configured column.
func (d *Driver) checkTable(ctx context.Context, conn *pgconn.PgConn, c *catalog.Catalog, records *catalog.Records) error {
	t, err := d.describeTable(ctx, conn, records)
	if err != nil {
		return err
	}
	var writable string
	_, err = exchange(ctx, conn,
		query{sql: "SELECT " + t.values + " FROM " + t.Qualified + " t WHERE " + t.hasKey, params: make([][]byte, len(t.key))},
		query{sql: writableSQL, params: texts(t.name), onRow: scan(&writable)})
	if err != nil {
		return err
	}
	reads := false
	for _, name := range slices.Sorted(maps.Keys(c.Tools)) {
		tool := c.Tools[name]
		if tool.Records != records {
			continue
		}
		reads = reads || tool.Tier == catalog.Read
		if tool.Tier != catalog.Read && writable != "t" {
			return misfitf("tools.%s writes to %s, but the role has neither INSERT nor UPDATE on it", name, t.name)
		}
		switch i := slices.Index(records.Table.Columns, tool.CountedField()); {
		case i < 0, tool.Scale() > 0 && tool.Scale() == t.columns[i].scale():
		case tool.Scale() > 0:
			return t.otherScale(t.columns[i], tool.Scale())
		case t.columns[i].scale() > 0:
			return misfitf("tools.%s needs an integer, but the column %s has the type %s; say scale.%s = %d",
				name, t.columns[i].quoted, t.columns[i].Declared, t.columns[i].Name, t.columns[i].scale())
		case !t.columns[i].mayHoldIntegers():
			return misfitf("tools.%s needs an integer, but the column %s has the type %s; keep the amount in an integer column, as cents, "+
				"or change it with a get and a put, or with a SQL statement", name, t.columns[i].quoted, t.columns[i].Declared)
		}
	}
	if reads {
		return t.checkLocks()
	}
	return nil
}

// mayHoldIntegers reports whether the column's JSON can be an integer. That of a numeric(14,2) always has a fraction.
func (c *column) mayHoldIntegers() bool {
	const header, scaleBits, negative = 4, 0x7ff, 0x400
	if scale := (c.Modifier - header) & scaleBits; c.OID == pgtype.NumericOID {
		return c.Modifier < 0 || scale == 0 || scale&negative != 0
	}
	return c.integerBits() > 0 || c.holdsJSON() || c.OID == pgtype.Float4OID || c.OID == pgtype.Float8OID
}

// checkPromising says nothing of a table that cannot be described, which checkTable reports.
func (d *Driver) checkPromising(ctx context.Context, records *catalog.Records) (mistakes []string) {
	ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
	defer cancel()
	err := d.borrow(ctx, func(conn *pgconn.PgConn) error {
		t, err := d.table(ctx, conn, records)
		if err != nil {
			return nil
		}
		p, err := promisingOf(ctx, sendOn(conn), t)
		if err != nil {
			return err
		}
		mistakes = p.mistakes()
		return nil
	})
	if err != nil {
		mistakes = append(mistakes, d.reason(err))
	}
	for i, mistake := range mistakes {
		mistakes[i] = "records." + records.Name + ": " + mistake
	}
	return mistakes
}
