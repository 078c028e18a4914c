package pgdriver

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A database's **guard** (guard.sql) lists its open promises, and the rows and tables (guardreads.go) that they have read. Triggers refuse a change to those,
// and an event trigger refuses a migration that could rule out a promised write. Otherwise:
//
//	a promise reads that an account is open, and calls     another program closes the account, since it has no orders
//	the apply inserts an order
//
// The guard is rows and triggers, and no lock, so it outlives any session. The driver does not install it: Check prints the SQL.

//go:embed guard.sql
var guardSQL string

const (
	guardName    = "sluice_guard" // of its schema, and of the constraint that its errors name
	keeperPrefix = "sluice_keep_" // of the functions that its triggers call
	runCheck     = "; run the SQL that `sluice tools check` prints"

	// keptSQL is the guard's table, or NULL.
	keptSQL = `(SELECT oid FROM pg_class WHERE relname = 'kept' AND relnamespace = to_regnamespace('sluice_guard'))`
	// guardUsableSQL is NULL if there is no guard.
	guardUsableSQL = `(SELECT has_table_privilege(kept, 'SELECT') AND has_table_privilege(kept, 'INSERT') AND has_table_privilege(kept, 'DELETE') FROM ` + keptSQL + ` one (kept))`
	// outsideGuardSQL is true for a row of pg_proc that is not the guard's.
	outsideGuardSQL = `pronamespace IS DISTINCT FROM to_regnamespace('sluice_guard') AND NOT starts_with(proname, '` + keeperPrefix + `')`

	// firesSQL is true for a row of pg_trigger that fires in every session, whatever its session_replication_role. It is false for those of 0.4.0.
	firesSQL = `(tgenabled = 'A' AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = tgfoid AND strpos(prosrc, 'AND current_setting') > 0))`

	// keepersSQL lists the arguments of the guard's triggers on the table c. keepersFireSQL is true if they fire in all its `parts`.
	keepersSQL     = `ARRAY(SELECT encode(tgargs, 'hex') FROM pg_trigger WHERE tgrelid = c.oid AND starts_with(tgname, 'sluice_room_keep_'))`
	keepersFireSQL = `NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (parts) AND starts_with(tgname, 'sluice_room_keep_') AND NOT ` + firesSQL + `)`

	// guardVersion is the source of the function sluice_guard.version, which the guard of 0.4.0 lacks.
	guardVersion     = "SELECT 2"
	eventTriggersSQL = `FROM pg_event_trigger WHERE evtname IN ('sluice_guard_start', 'sluice_guard_end')`
	// guardWholeSQL is true if the guard is no older than this one, and sees every session's migrations.
	guardWholeSQL = `((SELECT count(*) = 2 ` + eventTriggersSQL + ` AND evtenabled = 'A') AND EXISTS (SELECT FROM pg_proc
		WHERE proname = 'version' AND pronamespace = to_regnamespace('sluice_guard') AND prosrc >= '` + guardVersion + `'))`

	openPromisesSQL = `INSERT INTO sluice_guard.kept SELECT unnest($1::text[]), unnest($2::int8[]), 0 WHERE (SELECT sluice_guard.admit_promise())`
	admitInsertsSQL = `SELECT sluice_guard.admit_inserts($1::text::regclass, $2)`
	endPromisesSQL  = `DELETE FROM sluice_guard.kept WHERE promise = ANY ($2::int8[]) AND cluster = ($1::text[])[1]`
	endOrphansSQL   = `DELETE FROM sluice_guard.kept WHERE promise < $1 AND cluster = $2`
)

// errUnguarded refuses a promise until an operator has run some SQL. So a submission is parked, and does not fail.
var errUnguarded = errors.New("the deciding call cannot be sent yet")

func unguardedf(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{errUnguarded}, args...)...)
}

var errGuardNotWhole = unguardedf("the database's guard is missing or outdated, so nothing would stop a migration while the call is out" + runCheck + ", as a superuser")

// requireWholeGuard is part of each transaction that opens a promise, since no description of a table shows the event triggers.
var requireWholeGuard = query{sql: "SELECT sluice_unexpected() WHERE NOT " + guardWholeSQL, guards: errGuardNotWhole}

var sqlComment = regexp.MustCompile(`(?m)^\s*--.*$`)

// GuardStatements installs a database's guard, for a role whose name is as it would stand in SQL.
func GuardStatements(role string) string {
	return besidePromises(strings.Join(strings.Fields(sqlComment.ReplaceAllString(guardSQL, "")), " ") +
		" CREATE OR REPLACE FUNCTION sluice_guard.version() RETURNS int LANGUAGE sql AS '" + guardVersion + "';" +
		" GRANT SELECT, INSERT, DELETE ON sluice_guard.kept TO " + role + "; GRANT INSERT, UPDATE, DELETE ON sluice_guard.waiting TO " + role + ";")
}

// besidePromises makes one statement of several that can only strengthen the guard. It takes effect whole or not at all, and needs no drain.
func besidePromises(statements string) string {
	return "DO $guard$ DECLARE forced text := current_setting('sluice_guard.force', true); BEGIN PERFORM set_config('sluice_guard.force', 'on', true); " +
		statements + " PERFORM set_config('sluice_guard.force', coalesce(forced, ''), true); END $guard$;"
}

func hasGuard(ctx context.Context, send sender) (bool, error) {
	var exists string
	_, err := send(ctx, query{sql: "SELECT " + keptSQL + " IS NOT NULL", onRow: scan(&exists)})
	return exists == "t", err
}

// missingGuard says what to run if the database's guard is missing, incomplete or outdated, or else returns "".
func missingGuard(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	var installed, role string
	const ask = `SELECT ` + guardUsableSQL + ` AND ` + guardWholeSQL + `, quote_ident(current_user)`
	if _, err := exchange(ctx, conn, query{sql: ask, onRow: scan(&installed, &role)}); err != nil || installed == "t" {
		return "", err
	}
	return "its guard against migrations and other programs' writes is missing or outdated, and only a superuser can install it; run: " + GuardStatements(role), nil
}

// keeperFunction makes a function for a table's triggers. It stands in the table's schema, and does nothing in a database that has no guard,
// so a dump of that schema is whole by itself. It is dropped first, since one that was replaced would keep its owner.
func keeperFunction(signature, result, body string) string {
	return fmt.Sprintf("DO $$ BEGIN DROP FUNCTION %[1]s CASCADE; EXCEPTION WHEN undefined_function THEN END $$; "+
		"CREATE FUNCTION %[1]s RETURNS %[2]s LANGUAGE plpgsql AS "+
		"$$ BEGIN IF to_regnamespace('sluice_guard') IS NOT NULL THEN %[3]s END IF; RETURN NULL; END $$; GRANT EXECUTE ON FUNCTION %[1]s TO PUBLIC;", signature, result, body)
}

// A trigger's update that changes nothing while a promise is rehearsed may change its row in the second pass, so it counts as a write. Otherwise:
//
//	a promise reads a product, and its trigger stamps that with now()     another does so in the same transaction, which changes nothing
//	its second pass waits for the other's read                            and so does the other's
const (
	markPromiseSQL       = `SET LOCAL sluice_guard.promising = on`                                                         // until the rehearsal is rolled back
	inPromisedTriggerSQL = `pg_trigger_depth() > 1 AND nullif(current_setting('sluice_guard.promising', true), '') = 'on'` // see settings.go
)

// passUnchanged starts a trigger's code. It returns from an update that changes nothing, and from one of the held column, which no workflow reads.
// That update is Sluice's own, whatever a trigger adds to it. Rows are compared as they are stored, which works for every value of every type.
func passUnchanged(held string) string {
	code := "IF tg_op = 'UPDATE' THEN IF old OPERATOR(pg_catalog.*=) new AND (" + inPromisedTriggerSQL + ") IS NOT TRUE THEN RETURN NULL; END IF; "
	if held != "" { // the column may have yet to be added, or have been dropped
		code += fmt.Sprintf("IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = tg_relid AND attname = tg_argv[1]::name) "+
			"THEN IF old.%[1]s IS DISTINCT FROM new.%[1]s THEN RETURN NULL; END IF; END IF; ", quote(held))
	}
	return code + "END IF; "
}

// inEachPartition runs a command on a table and all its partitions. PostgreSQL gives those only the table's row triggers.
func inEachPartition(head, table, tail string) string {
	return fmt.Sprintf("DO $each$ DECLARE part regclass; BEGIN FOR part IN SELECT %[2]s::regclass UNION SELECT relid FROM pg_partition_tree(%[2]s) "+
		"LOOP EXECUTE %[1]s || part || %[3]s; END LOOP; END $each$;", quoteText(head), quoteText(table), quoteText(tail))
}

// fireAlways has a function's triggers fire in a session whose session_replication_role is replica too, as a subscription's or a bulk loader's is.
func fireAlways(signature string) string {
	return "DO $each$ DECLARE g record; BEGIN FOR g IN SELECT tgrelid::regclass, tgname FROM pg_trigger WHERE tgfoid = " + quoteText(signature) + "::regprocedure" +
		" LOOP EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', g.tgrelid, g.tgname); END LOOP; END $each$;"
}

// partitionLacksSQL is true if a partition of the table $1 has no trigger named $2.
const partitionLacksSQL = `SELECT EXISTS (SELECT FROM pg_partition_tree($1::text::regclass) WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relid AND tgname = $2))`

func quoteText(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// KeptTable describes a table for the guard's triggers. Schema, Table and Key are as they would stand in SQL.
type KeptTable struct {
	Schema string
	Table  string // with its schema
	Key    []string
	Held   string // its held column, or ""
}

// hash returns an expression that identifies a row, given the values of its key.
func (k KeptTable) hash(values []string) string {
	digest := sha256.Sum256([]byte(k.Table))
	return fmt.Sprintf("hash_record_extended(ROW(%s), %d)", strings.Join(values, ", "), binary.BigEndian.Uint32(digest[:]))
}

// version is the triggers' first argument, which shows whether they were made for this description.
func (k KeptTable) version() string { return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, k))) }

var keptEvents = []string{"insert", "update", "delete", "truncate"}

// Statements makes the triggers. Their names start as a room's do, since a gateway of 0.3.0 takes any other for the user's.
func (k KeptTable) Statements() string {
	var before, after []string
	for _, column := range k.Key {
		before, after = append(before, "old."+column), append(after, "new."+column)
	}
	from, to := k.hash(before), k.hash(after)
	keeper := fmt.Sprintf("%s.%s%.8x", k.Schema, keeperPrefix, sha256.Sum256([]byte(k.Table)))
	when := map[string]string{
		"insert":   fmt.Sprintf("ROW WHEN (%s(%s))", keeper, to),
		"update":   fmt.Sprintf("ROW WHEN (%[1]s(%[2]s) OR %[2]s <> %[3]s AND %[1]s(%[3]s))", keeper, from, to),
		"delete":   fmt.Sprintf("ROW WHEN (%s(%s))", keeper, from),
		"truncate": fmt.Sprintf("STATEMENT WHEN (%s(0))", keeper),
	}
	inTheWay := fmt.Sprintf("CASE WHEN tg_op = 'TRUNCATE' THEN 0 WHEN sluice_guard.keeps_row(%[1]s) THEN %[1]s ELSE %s END", from, to)
	statements := []string{
		keeperFunction(keeper+"(bigint)", "boolean", "RETURN sluice_guard.keeps_row($1);"),
		keeperFunction(keeper+"()", "trigger", passUnchanged(k.Held)+"PERFORM sluice_guard.refuse_writer(tg_table_name, "+inTheWay+");"),
	}
	for _, event := range keptEvents {
		head := fmt.Sprintf("CREATE OR REPLACE TRIGGER sluice_room_keep_%s AFTER %s ON ", event, strings.ToUpper(event))
		tail := fmt.Sprintf(" FOR EACH %s EXECUTE FUNCTION %s('%s', %s);", when[event], keeper, k.version(), quoteText(k.Held))
		if event == "truncate" {
			statements = append(statements, inEachPartition(head, k.Table, tail))
		} else {
			statements = append(statements, head+k.Table+tail)
		}
	}
	return strings.Join(append(statements, fireAlways(keeper+"()")), " ")
}

// judgeGuard notes whether the table has the guard's triggers.
func (p *promising) judgeGuard(t *table) {
	k := KeptTable{Schema: p.Schema, Table: t.Qualified, Held: p.HeldColumn}
	inputs := []string{"cluster text", "promise int8", "mask int8"}
	var values, params []string
	for i, c := range t.key {
		params = append(params, fmt.Sprintf("$%d::text::%s", i+1, c.Base))
		k.Key, inputs, values = append(k.Key, c.quoted), append(inputs, fmt.Sprintf("k%d text", i)), append(values, fmt.Sprintf("u.k%d::%s", i, c.Base))
	}
	p.sql.keep = "INSERT INTO sluice_guard.kept SELECT u.cluster, u.promise, u.mask # sluice_guard.admit_entry(" + k.hash(values) + ") FROM " + unnest(inputs)
	p.sql.owners = "SELECT cluster, promise FROM sluice_guard.kept WHERE what = (~(" + k.hash(params) + "))"
	isOutdated := func(arguments string) bool { return !strings.HasPrefix(arguments, fmt.Sprintf("%x", k.version())) }
	statements, describesAnother := k.Statements(), slices.ContainsFunc(p.Keepers, isOutdated)
	if !describesAnother { // or else the open promises' entries may have other hashes
		statements = besidePromises(statements)
	}
	p.unkeptRemedy = "nothing keeps the rows that a promise has read; run: " + statements
	if len(p.Keepers) < len(keptEvents) || describesAnother || !p.KeepersFire {
		p.unkept = p.unkeptRemedy
	}
}

// keepsRow reports whether the guard keeps a step's row. No other program writes a collection of documents.
// A seal of level 4 has no step that is KEPT, and so may give a database no second pass, which could end its entries.
func keepsRow(intent *driver.Intent, i int) bool {
	read := &intent.Steps[i]
	if !intent.Pass.Guarded || read.Op == nil || read.ReservesRow() || read.Records.Documents {
		return false
	}
	return slices.ContainsFunc(intent.Steps, func(step driver.Step) bool {
		return step.Reservation != wire.Reservation_UNRESERVED && step.Service() == read.Service()
	})
}

// checkGuard says why a promise cannot be entered in the guard, and at which step.
func checkGuard(intent *driver.Intent, rows []promisedRow) (at int, err error) {
	for i, r := range rows {
		switch {
		case r.promising == nil || !intent.Pass.Guarded:
		case r.GuardUsable != nil && !*r.GuardUsable:
			return i, r.refuse("the role needs SELECT, INSERT and DELETE on sluice_guard.kept" + runCheck)
		case (r.unkept != "" || r.GuardUsable == nil) && keepsRow(intent, i):
			return i, unguardedf("nothing would keep %s as the workflow has read it while the call is out"+runCheck, r.resource())
		case r.GuardUsable == nil && !r.records.Documents: // whose tables no migration changes
			return i, errGuardNotWhole
		case len(r.bypassed) > 0 && intent.Steps[i].ReservesRow():
			return i, unguardedf("a replica's session could undo the reservation of %s while the call is out"+runCheck, r.resource())
		}
	}
	return 0, nil
}
