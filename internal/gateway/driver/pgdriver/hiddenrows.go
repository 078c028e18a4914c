package pgdriver

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"sluice/internal/catalog/sqltext"
)

// This file finds a write's hidden targets (hiddentargets.go). Where its code fixes an indexed column, they are only the rows with that value.

const (
	// hiddenTableSQL returns a hiddenTable for the OID in $1.
	hiddenTableSQL = `SELECT json_build_object('OID', oid::int8, 'Name', format('%s.%I', relnamespace::regnamespace, relname),
		'MayLock', has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'UPDATE, DELETE'),
		'MayScan', has_schema_privilege(relnamespace, 'USAGE') AND NOT row_security_active(oid)
			AND (SELECT bool_and(has_table_privilege(part, 'SELECT')) FROM unnest(family) part),
		'Ambiguous', NOT pg_table_is_visible(oid) AND (SELECT count(*) FROM pg_class WHERE relname = c.relname) > 4,
		'IsNew', (SELECT CASE WHEN ahead > 100000 THEN false WHEN id + ahead >= pg_snapshot_xmax(pg_current_snapshot())::text::int8 THEN true
				ELSE pg_xact_status((id + ahead)::text::xid8) = 'in progress' END
			FROM pg_attribute, LATERAL (SELECT pg_current_xact_id_if_assigned()::text::int8) own (id), LATERAL (SELECT (xmin::text::int8 - id) & 4294967295) d (ahead)
			WHERE attrelid = c.oid AND attnum = -1),
		'Bytes', (SELECT sum(pg_relation_size(part)) FROM unnest(family) part),
		'Indexed', ARRAY(SELECT attname FROM pg_index JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[0]) WHERE indrelid = c.oid AND indpred IS NULL))
		FROM pg_class c, LATERAL (SELECT c.oid || ARRAY` + partitionsSQL + `) parts (family) WHERE oid = $1`

	// deferredCodeSQL calls each trigger of the user's that the check of the deferred constraints may run. What it returns is never run.
	deferredCodeSQL = `SELECT 'SELECT ' || pg_catalog.string_agg(DISTINCT pg_catalog.quote_ident(proname) || '()', ', ')
		FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_proc p ON p.oid = tgfoid WHERE tgdeferrable AND NOT tgisinternal AND NOT ` + ownTriggerSQL

	// lockingPattern finds a locking clause. It means the same to Go and to PostgreSQL.
	lockingPattern = `(?i)for\s+(no\s+)?(key\s+)?(update|share)`

	// unreadCodeSQL returns whether any function may catch the error of a write, and whether any function or view may make a locking read.
	unreadCodeSQL = `SELECT coalesce(bool_or(lanname <> 'sql' AND (lanname <> 'plpgsql' OR prosrc ~ $p$` + handlerPattern + `$p$)), false),
			coalesce(bool_or(prosrc ~ $p$` + lockingPattern + `$p$ OR p::text ~ 'hasForUpdate true'), false)
				OR EXISTS (SELECT FROM pg_catalog.pg_rewrite WHERE oid >= 16384 AND ev_action::text ~ 'hasForUpdate true')
		FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = prolang
		WHERE p.oid >= 16384 AND ` + outsideGuardSQL + ` AND provolatile = 'v' AND lanname NOT IN ('c', 'internal')`

	// maxScanBytes bounds a table whose rows are all listed.
	maxScanBytes = 8 << 20
)

var (
	altering      = regexp.MustCompile(`(?i)\b(alter|truncate|drop|index|reindex|cluster)\b`)
	lockingClause = regexp.MustCompile(lockingPattern)
)

// mayAlter reports whether a function may do what no open cursor on its table allows. Its strings count only if it may run them.
func mayAlter(body string) bool {
	return slices.ContainsFunc(sqltext.Statements(body), func(t sqltext.Text) bool {
		return t.IsOpaque() && altering.MatchString(body) || t.Names("truncate") || t.Names("reindex") || t.Names("cluster") || t.Names("create") && t.Names("index")
	})
}

type hiddenTable struct {
	OID              uint32
	Name             string
	MayLock, MayScan bool
	Ambiguous        bool // many schemas have a table of its name, and a text need not mean this one
	IsNew            bool // this transaction has created it, unless the id of its creator is a frozen one of long ago
	Bytes            int64
	Indexed          []string // the columns with which an index starts
}

// describeHidden returns one that allows no proof if the table has been dropped.
func describeHidden(ctx context.Context, send sender, oid uint32) (*hiddenTable, error) {
	text := "{}"
	if _, err := send(ctx, query{sql: hiddenTableSQL, params: texts(fmt.Sprint(oid)), onRow: scan(&text)}); err != nil {
		return nil, err
	}
	table := &hiddenTable{OID: oid}
	return table, json.Unmarshal([]byte(text), table)
}

// findHiddenTargets returns those of the writes that a statement makes at some sites. types are its parameters'.
func findHiddenTargets(ctx context.Context, send sender, sql string, types []uint32, sites ...site) (*hiddenTargets, error) {
	if _, err := send(ctx, query{sql: "SAVEPOINT surveying"}, withoutJIT); err != nil {
		return nil, err
	}
	found, err := newSources(ctx, send).hiddenTargets(codeOf(sql), types, sites)
	if err == nil {
		_, err = send(ctx, query{sql: "ROLLBACK TO surveying"}, query{sql: "RELEASE surveying"})
	}
	return found, err
}

func (s *sources) hiddenTargets(statement code, types []uint32, sites []site) (*hiddenTargets, error) {
	found := &hiddenTargets{}
	var searches, own []write
	s.eachWrite(statement, write{}, func(w write) {
		switch {
		case w.table == nil:
			found.unread, found.code.runs = true, true
		case !w.table.Stored:
		case w.Searches() && slices.Contains(sites, w.site):
			searches = append(searches, w)
		case w.site == inStatement && slices.Equal(w.Text, statement.Text):
			own = append(own, w)
		}
	})
	searches = append(searches, s.lockingReads(sites)...)
	if s.err != nil {
		return nil, s.err
	}
	if len(own) == 1 && len(own[0].table.Rules) == 0 { // which is no upsert, and no name that two schemas have
		if own[0].Searches() {
			found.locked = own[0].table.OID
		} else if own[0].Verb == sqltext.Insert {
			found.filled, found.parents = own[0].table.OID, own[0].table.Parents
		}
	}
	found.alters = slices.ContainsFunc(s.bodies, mayAlter)
	for _, w := range searches {
		table, err := describeHidden(s.ctx, s.send, w.table.OID)
		if err != nil {
			return nil, err
		}
		rows, err := table.rows(s.ctx, s.send, found.alters, w.fixed, types)
		if err != nil {
			return nil, err
		}
		// The text may mean another table of that name, or have it in a branch that does not run.
		found.unread = found.unread || table.Ambiguous || !table.MayLock && rows.touched.sql == ""
		if !slices.ContainsFunc(found.rows, rows.equal) {
			found.rows = append(found.rows, rows)
		}
	}
	switch {
	case found.unread:
		texts := append(s.bodies, statement.String())
		found.rows = nil
		found.code.catches, found.code.locksRows = slices.ContainsFunc(texts, handlingErrors.MatchString), slices.ContainsFunc(texts, lockingClause.MatchString)
		return found, found.code.ask(s.ctx, s.send)
	case found.rows == nil:
		return nil, nil
	}
	inLockOrder(found.rows)
	return found, nil
}

func (c *unreadCode) ask(ctx context.Context, send sender) error {
	var catches, locksRows string
	_, err := send(ctx, query{sql: unreadCodeSQL, onRow: scan(&catches, &locksRows)})
	c.catches, c.locksRows = c.catches || catches == "t", c.locksRows || locksRows == "t"
	return err
}

// lockingReads returns those of the code that the walk has met at some sites, as if they were writes.
func (s *sources) lockingReads(sites []site) (reads []write) {
	var add func(r *relation, fixed map[string][]int)
	add = func(r *relation, fixed map[string][]int) {
		switch {
		case r.Stored:
			reads = append(reads, write{table: r, fixed: fixed})
		case r.View != "" && s.isNew("locked", r.OID):
			for _, base := range s.relations(sqltext.Scan(r.View).Words()...) {
				add(base, nil)
			}
		}
	}
	for _, statement := range s.statements {
		if !slices.Contains(sites, statement.site) {
			continue
		}
		for _, read := range statement.LockingReads() {
			for _, r := range s.relations(read.Table) {
				add(r, read.Fixed(r.columnsInOrder(), statement.arguments))
			}
		}
	}
	return reads
}

// rows returns those of the table that have some fixed values. With alters, they get no cursor.
func (t *hiddenTable) rows(ctx context.Context, send sender, alters bool, fixed map[string][]int, types []uint32) (rows hiddenRows, err error) {
	rows = hiddenRows{oid: t.OID, table: t.Name, mayLock: t.MayLock}
	if t.MayScan && !alters {
		rows.touched, err = t.touchedRows(ctx, send, fixed, types)
	}
	return rows, err
}

func (r hiddenRows) equal(other hiddenRows) bool {
	return r.oid == other.oid && r.touched.sql == other.touched.sql && slices.Equal(r.touched.params, other.touched.params)
}

// touchedRows returns hiddenRows.touched.
func (t *hiddenTable) touchedRows(ctx context.Context, send sender, fixed map[string][]int, types []uint32) (targetLock, error) {
	all := targetLock{sql: fmt.Sprintf(touchedRowsSQL, t.Name)}
	some, indexed := all, false
	for _, column := range slices.Sorted(maps.Keys(fixed)) {
		var values []string
		for _, i := range fixed[column] {
			some.params, some.types = append(some.params, i), append(some.types, types[i])
			values = append(values, fmt.Sprint("$", len(some.params)))
		}
		if values != nil {
			some.sql += " AND " + pgx.Identifier{column}.Sanitize() + " IN (" + strings.Join(values, ", ") + ")"
			indexed = indexed || slices.Contains(t.Indexed, column)
		}
	}
	if small := t.Bytes <= maxScanBytes; indexed || small && some.params != nil {
		if ok, err := parses(ctx, send, some); ok || err != nil {
			return some, err
		}
	}
	if t.Bytes <= maxScanBytes {
		return all, nil
	}
	return targetLock{}, nil
}

// hiddenTargetsOf returns those of all that a record's write fires.
func (d describer) hiddenTargetsOf(ctx context.Context, send sender, w rowWrite) (*hiddenTargets, error) {
	mayRunCode := w.u.Triggers || w.u.Rules || w.u.Cascades || !w.u.Plain && (w.after == nil || !w.u.SteadyChecks) // by a foreign key or a default
	if !mayRunCode {
		return nil, nil
	}
	name := func(verb sqltext.Verb) string { return fmt.Sprint(verb, " ", w.u.records.Name, " ", w.u.Fingerprint) }
	if known := d.knownTargets(name(w.verb())); known != nil {
		return known.hidden, nil
	}
	var types []uint32
	for _, c := range slices.Concat(w.u.key, w.u.columns, w.u.columns) {
		types = append(types, c.OID)
	}
	hidden := map[sqltext.Verb]*hiddenTargets{}
	for verb, sql := range w.u.writesInGeneral() {
		var err error
		if hidden[verb], err = findHiddenTargets(ctx, send, sql, types, inCode); err != nil {
			return nil, err
		}
		d.keepTargets(name(verb), &targets{hidden: hidden[verb], described: time.Now()})
	}
	return hidden[w.verb()], nil
}

// deferredTargets returns those of the deferred triggers, which any earlier write of the transaction may have fired.
func (d describer) deferredTargets(ctx context.Context, send sender) (*hiddenTargets, error) {
	if known := d.knownTargets(checkConstraintsSQL); known != nil {
		return known.hidden, nil
	}
	var calls string
	if _, err := send(ctx, query{sql: deferredCodeSQL, onRow: scan(&calls)}); err != nil {
		return nil, err
	}
	known := &targets{described: time.Now()}
	if calls != "" {
		shown, err := findHiddenTargets(ctx, send, calls, nil, inCode)
		if err != nil {
			return nil, err
		}
		known.hidden = &hiddenTargets{unread: true, code: unreadCode{runs: shown.runsUnreadCode()}}
		if err := known.hidden.code.ask(ctx, send); err != nil {
			return nil, err
		}
	}
	d.keepTargets(checkConstraintsSQL, known)
	return known.hidden, nil
}

func (w rowWrite) verb() sqltext.Verb {
	switch {
	case w.after == nil:
		return sqltext.Delete
	case w.before == nil:
		return sqltext.Insert
	}
	return sqltext.Update
}

// writesInGeneral returns statements that fire all that the table's writes do. They are never run. Their parameters are rowWrite.arguments.
func (t *table) writesInGeneral() map[sqltext.Verb]string {
	var names, values, assignments, conditions []string
	for i, c := range t.key {
		names, values = append(names, c.quoted), append(values, fmt.Sprint("$", i+1))
		conditions = append(conditions, c.quoted+" = "+values[i])
	}
	for i, c := range t.columns {
		value := "DEFAULT"
		if c.scalar() {
			conditions = append(conditions, fmt.Sprint(c.quoted, " = $", len(t.key)+i+1))
		}
		if c.scalar() && (!c.HasDefault || c.DefaultsToNull) && !c.Identity {
			value = fmt.Sprint("$", len(t.key)+len(t.columns)+i+1)
		}
		names, values, assignments = append(names, c.quoted), append(values, value), append(assignments, c.quoted+" = "+value)
	}
	where := " WHERE " + strings.Join(conditions, " AND ")
	return map[sqltext.Verb]string{
		sqltext.Insert: "INSERT INTO " + t.Qualified + " (" + strings.Join(names, ", ") + ") VALUES (" + strings.Join(values, ", ") + ")",
		sqltext.Update: "UPDATE " + t.Qualified + " SET " + strings.Join(assignments, ", ") + where,
		sqltext.Delete: "DELETE FROM " + t.Qualified + where,
	}
}

// arguments returns the record's key, its columns before the write, and its columns after that.
func (w rowWrite) arguments() [][]byte {
	params := slices.Clone(w.u.segments)
	for _, v := range []value{w.before, w.after} {
		for i, c := range w.u.columns {
			var text []byte
			if v != nil && v[i] != "" && c.scalar() {
				text = c.toText(v[i])
			}
			params = append(params, text)
		}
	}
	return params
}
