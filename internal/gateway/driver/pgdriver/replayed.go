package pgdriver

import (
	"context"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/transport/wire"
)

// That a database accepts a lost intent again does not show that it has stored the same. Otherwise:
//
//	Ann's order draws the id 2, and a later workflow cancels order 2     the replay gives Ann 1 and Bob 2, and cancels Bob's
//
// So a replay makes only the writes that are known to be exact: those to a record that is as the intent first found it, or adds, if the
// database contributes nothing to them but constants. Any other refuses its intent, which stops the replay and asks the operator.

// variableSQL lists the columns of the table $1 whose defaults may differ from one time to the next. A default is constant
// if its parsed expression has only the kinds of node that are listed here, and only immutable functions.
const variableSQL = `SELECT attname FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
		LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), coalesce(adbin::text, typdefaultbin::text, '') tree
	WHERE attrelid = $1::regclass AND attnum > 0 AND attgenerated = '' AND (attidentity <> ''
		OR EXISTS (SELECT FROM regexp_matches(tree, '[{]([A-Z]+)', 'g') node
			WHERE node[1] NOT IN ('CONST', 'FUNCEXPR', 'OPEXPR', 'RELABELTYPE', 'ARRAYEXPR', 'COERCETODOMAIN'))
		OR EXISTS (SELECT FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') id JOIN pg_proc p ON p.oid = id[1]::oid WHERE provolatile <> 'i'))`

// deleteSpreadsSQL is true if a foreign key passes on a delete from the table $1.
const deleteSpreadsSQL = `SELECT EXISTS (SELECT FROM pg_constraint WHERE confrelid = $1::regclass AND confdeltype NOT IN ('a', 'r'))`

// escapedRestoreSQL is true if a dump has made Sluice's tables, and the table $1 is older than that restore. The order of OIDs tells both.
// A dump makes functions, then tables, then keys, while schema.sql makes each table with its key.
// But it makes a table early for a function that needs some relation or its row type. Then only an old key tells.
const escapedRestoreSQL = `SELECT $1::regclass::oid < function AND function < calls AND calls < progress
		AND progress < (SELECT oid FROM pg_constraint WHERE conrelid = calls AND contype = 'p')
		AND (EXISTS (SELECT FROM pg_index WHERE indrelid = $1::regclass AND indexrelid < function)
			OR NOT EXISTS (SELECT FROM pg_depend JOIN pg_type t ON refobjid IN (t.oid, typarray, typrelid)
				WHERE classid = 'pg_proc'::regclass AND objid > $1::regclass::oid AND objid < function AND typrelid >= $1::regclass::oid))
	FROM (SELECT to_regproc('sluice_unexpected')::oid, to_regclass('sluice_calls')::oid, to_regclass('sluice_progress')::oid) own (function, calls, progress)`

// noteOverwritten has an accepted verdict keep what a record held before the intent overwrote it unread.
// Of a record to which it only added, it keeps whether that existed.
func noteOverwritten(v *wire.Verdict, u *usage, before []byte) {
	if !u.overwrites && before != nil {
		before = anyValue
	}
	if (u.overwrites || u.addsUnread()) && v.Kind == wire.Verdict_ACCEPTED {
		v.Overwritten = append(v.Overwritten, digestOfRecord(u, before))
	}
}

var anyValue = []byte("any value")

func (u *usage) addsUnread() bool { return u.writes && !u.overwrites && !u.readFirst }

func digestOfRecord(u *usage, value []byte) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for _, part := range []string{u.records.Name, "/", u.id, "\x00"} {
		_, _ = digest.WriteString(part) // it never fails
	}
	_, _ = digest.Write(value)
	return digest.Sum64()
}

func inexact(format string, args ...any) error {
	return misfitf(format+"; `sluice replay --inexact` applies it all the same", args...)
}

func (s *stepper) mustBeExact() bool { return s.Replay != nil && !s.Replay.Inexact }

// checkReplayed precedes each write to a record. It refuses one that a replay must not make.
func (s *stepper) checkReplayed(ctx context.Context, w rowWrite) error {
	u := w.u
	if s.Replay == nil || !s.Pass.Kind.Writes() || u.records == s.driver.markers {
		return nil
	}
	if err := s.checkRestoredTogether(ctx, u); err != nil {
		return err
	}
	found := func(value []byte) bool { return slices.Contains(s.Replay.Overwritten, digestOfRecord(u, value)) }
	isRecorded := len(s.Replay.Overwritten) > 0 && (u.firstStep >= s.Replay.Unrecorded || found(s.records[u].initial))
	switch addCreates := u.addsUnread() && s.records[u].initial == nil; {
	case u.overwrites && isRecorded && !found(s.records[u].initial):
		return misfitf("%s has changed", u.resource())
	case addCreates && found(anyValue):
		return misfitf("%s has been deleted", u.resource())
	case !s.mustBeExact():
		return nil
	case addCreates && !found(nil):
		return inexact("it is not known whether %s existed before, so it may have been deleted", u.resource())
	case u.overwrites && !isRecorded:
		return inexact("it is not known what %s held before, so it may have a newer value", u.resource())
	case u.Triggers || u.Rules || u.Cascades:
		return inexact("a trigger, a rule or a foreign key of %s may store other values than it did", u.name)
	case w.after == nil:
		return s.checkReplayedDelete(ctx, u)
	}
	for i, c := range w.u.columns {
		if (w.before == nil || slices.Contains(w.changed, i)) && c.mayReadClock(w.after[i]) {
			return inexact("the column %s of %s is given a word such as now, and may get another time than it did", c.Name, w.u.resource())
		}
	}
	var variable []string
	list := query{sql: variableSQL, params: texts(w.u.Qualified), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		variable = append(variable, string(c[0]))
	}}
	if _, err := s.send(ctx, list); err != nil {
		return err
	}
	if i := slices.IndexFunc(variable, w.takesDefault); i >= 0 {
		return inexact("the column %s of %s may get another default than it did", variable[i], w.u.resource())
	}
	return nil
}

// checkRestoredTogether refuses a table for which Sluice's own do not speak. Otherwise:
//
//	a newer foreign key keeps pg_restore from replacing a table     sluice_progress goes back     the replay makes each add again
func (s *stepper) checkRestoredTogether(ctx context.Context, u *usage) error {
	var escaped string
	if _, err := s.send(ctx, query{sql: escapedRestoreSQL, params: texts(u.Qualified), onRow: scan(&escaped)}); err != nil || escaped != "t" {
		return err
	}
	return misfitf("the restore that made Sluice's tables did not replace %s, which may have these writes: restore all from one dump. "+
		"If all are as of one moment, run DROP FUNCTION sluice_unexpected, and then what `sluice tools sql` prints", u.name)
}

// mayReadClock takes a column's JSON. A date or a time may also be within a range, a composite or an array.
func (c *column) mayReadClock(json string) bool {
	listsText := slices.Contains([]string{"_text", "_varchar", "_json", "_jsonb", "_bytea"}, c.BaseName)
	return strings.Contains("DRCA", c.Category) && !listsText && relativeTime.MatchString(json)
}

func (w rowWrite) takesDefault(name string) bool {
	isIt := func(c *column) bool { return c.Name == name }
	if i := slices.IndexFunc(w.u.columns, isIt); i >= 0 {
		return w.after[i] == "" && (w.before == nil || slices.Contains(w.changed, i))
	}
	return w.before == nil && !slices.ContainsFunc(w.u.key, isIt)
}

func (s *stepper) checkReplayedDelete(ctx context.Context, u *usage) error {
	var spreads string
	if _, err := s.send(ctx, query{sql: deleteSpreadsSQL, params: texts(u.Qualified), onRow: scan(&spreads)}); err != nil {
		return err
	}
	isUnseen := func(c *column) bool {
		return !c.Generated && !slices.Contains(u.key, c) && !slices.Contains(u.columns, c)
	}
	if spreads == "t" || slices.ContainsFunc(u.All, isUnseen) {
		return inexact("to delete %s also removes other columns or rows, which may be newer", u.resource())
	}
	return nil
}
