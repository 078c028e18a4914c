package pgdriver

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// A popular row takes one overwrite for about every two of the lane's transactions, so their length decides whether its
// queue grows. To reset the session and check the deferred constraints after every intent would double that length.
//
// So an intent goes without both if it uses only plain tables, which cannot run the user's code or change the session.
// The test lists what is known to be harmless, and any other table is not plain. A table that has stopped being
// plain since it was described has another fingerprint, so that transaction is rolled back and the session reset.

// partsSQL finds the defaults, constraints, indexes, policies and statistics of the table c.
const partsSQL = `FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid AND deptype IN ('a', 'i')`

// overloadsSQL is true if the user has a cast, an operator or a function on PostgreSQL's own types that one of the driver's
// statements might resolve to. No table records a dependency on those.
const overloadsSQL = `(EXISTS (SELECT FROM pg_cast WHERE oid >= 16384 AND castsource < 16384 AND casttarget < 16384)
	OR EXISTS (SELECT FROM pg_operator WHERE oid >= 16384 AND oprleft < 16384 AND oprright < 16384 AND oprname IN ('=', '+', '>=', '<=', '||'))
	OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND proname IN ('left', 'scale', 'trim_scale')))`

// plainSQL is true if the table c is plain. PostgreSQL records what a table and its parts use, except for its
// own types and functions. So the functions are taken from the parsed expressions, where set_config and nextval would be.
// A foreign key and a deferrable constraint both have triggers.
const plainSQL = `(c.relkind = 'r' AND NOT c.relispartition AND NOT c.relrowsecurity AND NOT ` + overloadsSQL + `
	AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND NOT ` + ownTriggerSQL + `)
	AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid)
	AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attidentity <> '')
	AND NOT EXISTS (SELECT FROM (SELECT classid, objid ` + partsSQL + `
			UNION ALL SELECT c.tableoid, c.oid UNION ALL SELECT c.tableoid, indexrelid FROM pg_index WHERE indrelid = c.oid) part
		JOIN pg_depend USING (classid, objid)
		WHERE refclassid <> ALL ('{pg_class, pg_constraint, pg_namespace, pg_collation, pg_publication}'::regclass[]))
	AND NOT EXISTS (SELECT FROM (SELECT adbin::text FROM pg_attrdef WHERE adrelid = c.oid
			UNION ALL SELECT conbin::text FROM pg_constraint WHERE conrelid = c.oid
			UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = c.oid) expressions (tree),
		regexp_matches(tree, 'funcid ([0-9]+)', 'g') id JOIN pg_proc p ON p.oid = id[1]::oid
		WHERE provolatile <> 'i' AND p.oid <> 'pg_catalog.now'::regproc))`

// clockPattern finds what may read the clock in a plain table's expression: now(), CURRENT_TIMESTAMP and its like, or a cast of 'now'.
const clockPattern = `('funcid ' || 'pg_catalog.now'::regproc::oid::text || ' |SQLVALUEFUNCTION|COERCEVIAIO')`

// clockedSQL is true if the time of a transaction could make the plain table c refuse a row. That takes a check which reads
// the clock, or anything that depends on a column which may hold the time: by its default, or because its type takes 'now' for a value.
const clockedSQL = `(EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND conbin::text ~ ` + clockPattern + `)
	OR EXISTS (SELECT FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid
		LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum
		JOIN pg_depend ON refclassid = c.tableoid AND refobjid = attrelid AND refobjsubid = attnum AND objid IS DISTINCT FROM d.oid
		WHERE attrelid = c.oid AND (typcategory IN ('D', 'A', 'R') OR adbin::text ~ ` + clockPattern + `)))`

// steadyChecksSQL is true if nothing but a write's own values and the clock can reach the checks of the table c.
const steadyChecksSQL = `(c.relkind = 'r' AND NOT c.relispartition AND NOT ` + overloadsSQL + `
	AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgtype & 2 <> 0)
	AND NOT EXISTS (SELECT FROM (SELECT adbin::text FROM pg_attrdef WHERE adrelid = c.oid
			UNION ALL SELECT conbin::text FROM pg_constraint WHERE conrelid = c.oid) expressions (tree),
		regexp_matches(tree, 'funcid ([0-9]+)', 'g') id JOIN pg_proc p ON p.oid = id[1]::oid
		WHERE p.oid >= 16384 OR provolatile <> 'i' AND proname NOT IN ('now', 'gen_random_uuid', 'nextval')))`

// isPlain reports whether all the attempt's steps are on records of plain tables.
func (a *attempt) isPlain() bool {
	return !slices.ContainsFunc(a.uses, func(u *usage) bool { return u == nil || !u.Plain })
}

func (a *attempt) mayRunUserCode() bool { return a.foregone == nil && !a.isPlain() }

// mayMindSharing reports whether a step could have failed only because it shares its transaction with earlier ones.
//
// Each of those failures ends a transaction. If every refusal did, a backlog would be taken in short
// transactions, just when the lane needs long ones to catch up.
func (a *attempt) mayMindSharing(step int, err error) bool {
	if a.brokeASteadyCheck(step, err) {
		return a.uses[step].Clocked
	}
	return !a.isPlain() || slices.ContainsFunc(a.uses, func(u *usage) bool { return u.Clocked })
}

// brokeASteadyCheck reports whether an attempt's first write has broken a check of its own table, before any of the user's code has run.
func (a *attempt) brokeASteadyCheck(step int, err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || failure.Code != checkViolation || failure.Where != "" || step < 0 || step != slices.IndexFunc(a.Steps, writes) {
		return false
	}
	u := a.uses[step]
	return u != nil && u.SteadyChecks && !u.Rules && !u.readRunsCode()
}
