package pgdriver

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/txn/record"
)

// This file says what may be folded. A write folds only if nothing in the database could tell that it was never made by
// itself, apart from what a probe evaluates (foldsql.go). Each test lists what is known to be harmless.

// callsSQL finds the functions p that the parsed expression `tree` calls.
const callsSQL = `FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') id JOIN pg_proc p ON p.oid = id[1]::oid`

// harmfulDefaultSQL is true if the parsed expression `tree` may do more than compute a value, an id or the time.
const harmfulDefaultSQL = `tree ~ 'COERCETODOMAIN' OR EXISTS (SELECT ` + callsSQL + ` WHERE p.oid >= 16384 OR provolatile <> 'i' AND proname <> ALL
	('{now, transaction_timestamp, clock_timestamp, timestamp, timestamptz, date, nextval, gen_random_uuid, uuidv4, uuidv7}'))`

// dependentsSQL finds all that depends on the column a. k is set for a constraint, and i for an index.
const dependentsSQL = `FROM pg_depend d LEFT JOIN pg_constraint k ON (d.classid, d.objid) = (k.tableoid, k.oid)
	LEFT JOIN pg_index i ON (d.classid, d.objid) = (c.tableoid, i.indexrelid)
	WHERE (d.refclassid, d.refobjid, d.refobjsubid) = (c.tableoid, c.oid, a.attnum)`

// stampSQL is fingerprintSQL for the table c, if that folds. It takes a fifth of the time, since no partition or type of the user's can matter.
// Every trigger, rule, constraint, index and default depends on its table, and so does a foreign key that refers to it.
const stampSQL = `concat_ws(' ', c.oid, c.xmin, ` + overloadsSQL + `, ` + pinsStampSQL + `,
	ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
	ARRAY(SELECT objid FROM pg_depend WHERE refclassid = c.tableoid AND refobjid = c.oid ORDER BY 1))`

const sameStampSQL = `SELECT sluice_unexpected() WHERE (SELECT ` + stampSQL + ` FROM pg_class c WHERE c.oid = to_regclass($1)) IS DISTINCT FROM $2`

// foldingSQL describes the table named $1, as a folding struct in JSON. $2 lists its configured columns.
// Unlike describeSQL, it may wait for a lock on the table.
const foldingSQL = `SELECT json_build_object(
	'OID', c.oid::int8, 'Stamp', ` + stampSQL + `,
	'Writes', c.relkind = 'r' AND NOT c.relispartition
		AND NOT EXISTS (SELECT FROM pg_publication, pg_get_publication_tables(pubname::text) WHERE relid = c.oid)
		AND NOT EXISTS (SELECT FROM (SELECT conbin::text FROM pg_constraint WHERE conrelid = c.oid
				UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = c.oid
				UNION ALL SELECT adbin::text FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
					WHERE adrelid = c.oid AND attgenerated <> '') expressions (tree)
			WHERE tree ~ 'SQLVALUEFUNCTION|COERCEVIAIO|COERCETODOMAIN|:varattno (0|-)'
				OR EXISTS (SELECT ` + callsSQL + ` WHERE p.oid >= 16384 OR provolatile <> 'i')),
	'Inserts', NOT EXISTS (SELECT FROM (SELECT adbin::text FROM pg_attrdef WHERE adrelid = c.oid) defaults (tree)
		WHERE ` + harmfulDefaultSQL + `),
	'Dated', EXISTS (SELECT FROM (SELECT adbin::text FROM pg_attrdef WHERE adrelid = c.oid) defaults (tree)
		WHERE tree ~ 'SQLVALUEFUNCTION|COERCEVIAIO' OR EXISTS (SELECT ` + callsSQL + ` WHERE provolatile = 's')),
	'Numbered', EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attidentity <> '')
		OR EXISTS (SELECT FROM (SELECT adbin::text FROM pg_attrdef WHERE adrelid = c.oid) defaults (tree) WHERE EXISTS (SELECT ` + callsSQL + ` WHERE proname = 'nextval')),
	'InOrder', EXISTS (SELECT FROM (SELECT oid, adbin::text FROM pg_attrdef WHERE adrelid = c.oid) defaults (own, tree)
		WHERE EXISTS (SELECT ` + callsSQL + ` WHERE proname IN ('clock_timestamp', 'uuidv7'))
			OR EXISTS (SELECT FROM pg_depend d JOIN pg_depend other USING (classid, refclassid, refobjid) JOIN pg_sequence ON seqrelid = refobjid
				WHERE classid = 'pg_attrdef'::regclass AND refclassid = c.tableoid AND d.objid = own AND other.objid <> own)),
	'Deletes', NOT EXISTS (SELECT FROM pg_constraint WHERE confrelid = c.oid),
	'Overloaded', ` + overloadsSQL + ` OR EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
		JOIN pg_cast ON t.oid IN (castsource, casttarget) WHERE attrelid = c.oid AND typtype = 'e'),
	'Checks', (SELECT json_agg(json_build_object('Name', conname, 'SQL', pg_get_expr(conbin, c.oid)) ORDER BY conname)
		FROM pg_constraint k WHERE conrelid = c.oid AND contype = 'c' AND to_json(k) ->> 'conenforced' IS DISTINCT FROM 'false'),
	'IndexEntries', ARRAY(SELECT format('CASE WHEN %s THEN pg_catalog.pg_column_size(ROW(%s)) END', coalesce(pg_get_expr(indpred, c.oid), 'true'),
			(SELECT string_agg(pg_get_indexdef(x.indexrelid, n, false), ', ') FROM generate_series(1, indnatts) n))
		FROM pg_index x WHERE indrelid = c.oid AND EXISTS (SELECT FROM pg_attribute a WHERE attrelid = c.oid
			AND attname IN (SELECT json_array_elements_text($2::json)) AND EXISTS (SELECT ` + dependentsSQL + ` AND i.indexrelid = x.indexrelid))),
	'References', (SELECT json_agg(json_build_object('Parent', confrelid::int8,
			'From', ARRAY(SELECT (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (conrelid, n)) FROM unnest(conkey) n),
			'To', ARRAY(SELECT (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (confrelid, n)) FROM unnest(confkey) n)))
		FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f'),
	'Columns', (SELECT json_object_agg(attname, json_build_object(
			'Checked', EXISTS (SELECT ` + dependentsSQL + ` AND k.contype = 'c'),
			'Indexed', EXISTS (SELECT ` + dependentsSQL + ` AND i.indexrelid IS NOT NULL),
			'Free', has_column_privilege(c.oid, attnum, 'UPDATE') AND NOT EXISTS (SELECT ` + dependentsSQL + `
				AND (k.contype IN ('c', 'n') OR NOT (i.indisunique OR i.indisexclusion) OR d.classid = ANY ('{pg_rewrite, pg_statistic_ext}'::regclass[])
					OR (d.classid, d.objid) IN (SELECT tableoid, oid FROM pg_trigger WHERE tgrelid = c.oid AND ` + ownTriggerSQL + `)
					OR (d.classid, d.objid) IN (SELECT tableoid, oid FROM pg_attrdef WHERE (adrelid, adnum) = (c.oid, attnum))) IS NOT TRUE)))
		FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
	FROM pg_class c WHERE c.oid = to_regclass($1)`

// folding is what a folded batch needs to know of a table. A fold compares Stamp before it commits.
type folding struct {
	Stamp                    string
	OID                      uint32
	Writes, Inserts, Deletes bool                         // may be folded
	Dated                    bool                         // a default may read the time at which its transaction began
	Numbered                 bool                         // a sequence numbers its new rows
	InOrder                  bool                         // a logger, the clock or a sequence that other tables share could show the order of its writes (foldlog.go)
	Overloaded               bool                         // one of the driver's statements might resolve to the user's code
	Checks                   []struct{ Name, SQL string } // in the order in which PostgreSQL evaluates them
	IndexEntries             []string                     // the size of a row's entry in each index that has a configured column
	References               []*reference
	Columns                  map[string]struct {
		Checked, Indexed bool
		Free             bool // no key, foreign key or generated column depends on it, so its updates fold
	}

	reads        bool     // may be folded
	free         []bool   // by configured column
	onlyIntegers bool     // are configured
	loggers      *loggers // or nil
	sql          foldStatements
	upserted     atomic.Bool  // the last put of a record that its run had not read found a row there
	freshPuts    atomic.Int64 // how many such puts have found none since one did
}

// reference is a foreign key.
type reference struct {
	Parent   uint32
	From, To []string
}

// foldingOf asks once for each description of a table.
func foldingOf(ctx context.Context, conn *pgconn.PgConn, t *table) (_ *folding, err error) {
	if f := t.folding.Load(); f != nil {
		return f, nil
	}
	columns, _ := json.Marshal(t.records.Table.Columns) // strings always can be
	var text string
	describe := query{sql: foldingSQL, params: [][]byte{[]byte(t.name), columns}, onRow: scan(&text)}
	if _, err := exchange(ctx, conn, query{sql: keepPlansSQL}, describe, t.unaltered()); err != nil {
		return nil, err
	}
	f := &folding{}
	if err := json.Unmarshal([]byte(text), f); err != nil {
		return nil, err
	}
	if t.Triggers && f.Writes {
		if f.loggers, err = loggersOf(ctx, conn, t, f); err != nil {
			return nil, err
		}
		f.Inserts = f.Inserts && !f.InOrder // one statement would number all its rows before any of the log's
		f.Writes, f.InOrder = f.loggers != nil, true
	}
	f.narrow(t)
	f.sql = foldStatementsOf(t, f)
	t.folding.Store(f)
	return f, nil
}

// narrow rules out what the table's own description shows not to fold.
func (f *folding) narrow(t *table) {
	f.reads = t.MayLockRows && !t.RowSecurity && !f.Overloaded
	f.Writes = f.Writes && !t.Rules && t.MayLockRows
	for _, c := range t.All {
		if t.isConfigured(c) {
			f.reads = f.reads && !c.Domain && (c.OID < firstUserOID || c.Category == "E")
			f.Writes = f.Writes && !c.Generated
		} else if c.Name != t.records.Promising.HeldColumn {
			f.Inserts = f.Inserts && !c.Domain && !f.Columns[c.Name].Checked && (c.HasDefault || !c.NotNull)
		}
	}
	for _, c := range t.columns {
		f.free = append(f.free, f.Columns[c.Name].Free)
	}
	f.onlyIntegers = !slices.ContainsFunc(t.columns, func(c *column) bool { return !c.hasUnits() })
}

func (t *table) isConfigured(c *column) bool {
	return slices.Contains(t.key, c) || slices.Contains(t.columns, c)
}

// hasHiddenDefault reports whether an insert gives a value that no probe knows to one of some columns.
func (t *table) hasHiddenDefault(among func(*column) bool) bool {
	return slices.ContainsFunc(t.All, func(c *column) bool { return c.HasDefault && !t.isConfigured(c) && among(c) })
}

// relativeTime finds the words that a date or a time takes from the start of its transaction.
var relativeTime = regexp.MustCompile(`(?i)(^|[^a-z])(now|today|tomorrow|yesterday)([^a-z]|$)|\\`)

// foldsMember reports whether a probe would make of a member just what an assignment does.
func (c *column) foldsMember(member string) bool {
	const lengthHeader = 4 // which the modifier of a varchar includes
	switch {
	case member == "null":
		return !c.NotNull || c.holdsJSON()
	case strings.Contains("DAR", c.Category) && relativeTime.MatchString(member):
		return false
	case c.Modifier < 0:
		return true
	case c.Category == "S": // a cast cuts short what an assignment refuses
		return len(scalarText(member)) <= c.Modifier-lengthHeader
	}
	return c.scalar()
}

var lowerCaseUUID = regexp.MustCompile(`^"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"$`)

// storesAsWritten reports whether the column is sure to take a member that folds, and to give back the same text.
func (c *column) storesAsWritten(member string) bool {
	switch {
	case member == "null":
		return true
	case c.integerBits() > 0:
		n, err := strconv.ParseInt(member, 10, c.integerBits())
		return err == nil && (n != 0 || member == "0")
	case c.scale() > 0:
		n, ok := record.ParseUnits(member, c.scale())
		return ok && -c.greatest() <= n && n <= c.greatest() && member == record.FormatUnits(n, c.scale())
	case c.OID == pgtype.BoolOID:
		return member == "true" || member == "false"
	case c.OID == pgtype.UUIDOID:
		return lowerCaseUUID.MatchString(member)
	case c.OID == pgtype.TextOID, c.OID == pgtype.VarcharOID:
		return member[0] == '"' && !strings.ContainsFunc(member, func(r rune) bool { return r == '\\' || r < ' ' || r >= utf8.RuneSelf })
	}
	return false
}

// comparesAsText reports whether the column's values differ whenever their texts do, even from those of another such column.
func (c *column) comparesAsText() bool {
	return c.integerBits() > 0 || c.Deterministic && slices.Contains([]uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.UUIDOID}, c.OID)
}
