package pgdriver

import (
	"context"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// A logger is a trigger that only inserts what it is given into other tables, as for an audit trail or an outbox. It reads no table,
// catches no error and leaves nothing in its session. So it cannot tell a fold from single statements, provided that it sees every
// write in order (foldlog.go). So it is with a trigger that only puts the time in a column such as updated_at, which no verdict depends on.
// As everywhere in a fold, each test lists what is known to be harmless.

const (
	loggerFunctions = `now transaction_timestamp clock_timestamp txid_current pg_current_xact_id gen_random_uuid concat
		row_to_json to_json to_jsonb json_build_object jsonb_build_object text json jsonb uuid`
	loggerKeywords = `begin end if then elsif else return and or not is in case when coalesce nullif null true false default
		new old tg_op tg_name tg_relid tg_table_name tg_table_schema current_timestamp current_user session_user user int integer bigint numeric`

	identifierPattern = `(?:[a-z_]\w*|"\w+")`
)

var (
	loggerWords = strings.Fields(loggerFunctions + " " + loggerKeywords)
	// loggerToken matches the start of an insert, whose table is the first group; or a field; or a word, which is the second; or else what means nothing by itself.
	loggerToken = regexp.MustCompile(strings.ReplaceAll(`(?i)^(?:insert\s+into\s+(?:NAME\.)?(NAME)\s*(?:\(\s*NAME(?:\s*,\s*NAME)*\s*\)\s*)?\bvalues\b`+
		`|(?:new|old)\.(?:NAME|\*)|is\s+(?:not\s+)?distinct\s+from\b|([a-z_]\w*)|--[^\r\n]*|'[^'\\]*'|\d+\b|[\s(),;:=<>!+|-])`, "NAME", identifierPattern))
	// timeSetter matches all of such a trigger's source. The group is its column.
	timeSetter = regexp.MustCompile(`(?i)^\s*begin\s+new\.(` + identifierPattern + `)\s*:?=\s*(?:current_timestamp|(?:now|(?:transaction|clock)_timestamp)\(\))\s*;` +
		`\s*return\s+(?:new|coalesce\(new,\s*old\))\s*;\s*end\s*;?\s*$`)
)

// logsOf returns the names, without their schemas, of the tables into which a PL/pgSQL function inserts. It is not ok unless that is a logger.
func logsOf(source string) (logs []string, ok bool) {
	for source != "" {
		token := loggerToken.FindStringSubmatch(source)
		switch {
		case token == nil, token[2] != "" && !slices.Contains(loggerWords, strings.ToLower(token[2])):
			return nil, false
		case token[1] != "":
			logs = append(logs, unquoted(token[1]))
		}
		source = source[len(token[0]):]
	}
	return logs, true
}

func unquoted(identifier string) string {
	if strings.HasPrefix(identifier, `"`) {
		return strings.Trim(identifier, `"`)
	}
	return strings.ToLower(identifier)
}

// In these, $1 names a table and $2 has the names of its logs. Every schema's table of such a name counts, so no search path matters.
const (
	writeTriggersSQL = `FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = to_regclass($1)
		AND NOT tgisinternal AND NOT ` + ownTriggerSQL + ` AND tgtype & 28 <> 0`
	logsSQL = `FROM pg_class c WHERE relname = ANY (string_to_array($2, ' ')::name[])`

	// loggerOverloadsSQL is true if a logger's expressions might resolve to code of the user's that is not compiled.
	// A schema called old or new would make a call look like a field.
	loggerOverloadsSQL = `(EXISTS (SELECT FROM pg_namespace WHERE nspname IN ('old', 'new'))
		OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND prolang NOT IN (12, 13) AND (proname = ANY (string_to_array($3, ' ')::name[])
			OR oid IN (SELECT oprcode FROM pg_operator WHERE oid >= 16384 UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384))))`

	loggersStampSQL = `concat(` + loggerOverloadsSQL + `, ARRAY(SELECT concat(g.xmin, ' ', p.xmin) ` + writeTriggersSQL + ` ORDER BY tgname),
		ARRAY(SELECT ` + stampSQL + ` ` + logsSQL + ` ORDER BY c.oid))`

	// loggersSQL returns a loggers struct in JSON.
	loggersSQL = `SELECT json_build_object('Stamp', ` + loggersStampSQL + `, 'Sources', ARRAY(SELECT prosrc ` + writeTriggersSQL + ` ORDER BY tgname),
		'FollowEachRow', NOT EXISTS (SELECT ` + writeTriggersSQL + ` AND (tgtype & 1 = 0 OR tgdeferrable OR tgattr::text <> '')),
		'Before', ARRAY(SELECT prosrc ` + writeTriggersSQL + ` AND tgtype & 2 <> 0),
		'Harmless', NOT ` + loggerOverloadsSQL + ` AND NOT EXISTS (SELECT ` + writeTriggersSQL + `
				AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname = 'plpgsql'))
			AND NOT EXISTS (SELECT ` + logsSQL + ` AND (relkind <> 'r' OR relispartition OR relhastriggers OR relhasrules OR relrowsecurity
				OR EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = c.oid AND t.oid >= 16384 AND typtype <> 'e')
				OR EXISTS (SELECT FROM pg_index, unnest(indclass) class WHERE indrelid = c.oid AND class >= 16384)))
			AND NOT EXISTS (SELECT FROM (SELECT tgqual::text ` + writeTriggersSQL + `
					UNION ALL SELECT conbin::text FROM pg_constraint WHERE conrelid IN (SELECT oid ` + logsSQL + `)
					UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid IN (SELECT oid ` + logsSQL + `)
					UNION ALL SELECT adbin::text FROM pg_attrdef WHERE adrelid IN (SELECT oid ` + logsSQL + `)) expressions (tree)
				WHERE ` + harmfulDefaultSQL + `))`
)

// loggers describes the triggers of a table.
type loggers struct {
	Stamp         string
	Sources       []string
	Before        []string // those that may change the row
	Harmless      bool     // apart from what the sources say
	FollowEachRow bool     // whichever columns are assigned

	logs   []string
	params [][]byte
}

// loggersOf returns nil unless all of a table's triggers are loggers, or only set the time.
func loggersOf(ctx context.Context, conn *pgconn.PgConn, t *table, f *folding) (*loggers, error) {
	l, err := confinedTriggersOf(ctx, conn, t)
	if l == nil || !l.FollowEachRow {
		return nil, err
	}
	for _, source := range l.Before {
		match := timeSetter.FindStringSubmatch(source)
		if match == nil {
			return nil, nil
		}
		name := unquoted(match[1])
		if c := f.Columns[name]; !c.Free || c.Checked || slices.Contains(t.records.Table.Columns, name) || slices.Contains(t.records.Table.Key, name) {
			return nil, nil
		}
	}
	return l, nil
}

// confinedTriggersOf returns nil unless all of a table's triggers use nothing but their own row and their logs.
func confinedTriggersOf(ctx context.Context, conn *pgconn.PgConn, t *table) (*loggers, error) {
	first, err := describeLoggers(ctx, conn, t, nil)
	if err != nil {
		return nil, err
	}
	logs, ok := logsOf(strings.Join(first.Sources, "\n"))
	isLog := func(r *catalog.Records) bool { return slices.Contains(logs, r.Table.Name[len(r.Table.Name)-1]) }
	if !ok || slices.ContainsFunc(t.records.Service.Postgres.Collections, isLog) {
		return nil, nil
	}
	l, err := describeLoggers(ctx, conn, t, logs)
	if err != nil || !l.Harmless || !slices.Equal(l.Sources, first.Sources) {
		return nil, err
	}
	return l, nil
}

func describeLoggers(ctx context.Context, conn *pgconn.PgConn, t *table, logs []string) (*loggers, error) {
	l := &loggers{logs: logs, params: texts(t.name, strings.Join(logs, " "), strings.Join(loggerWords, " "))}
	var text string
	if _, err := exchange(ctx, conn, query{sql: keepPlansSQL}, query{sql: loggersSQL, params: l.params, onRow: scan(&text)}); err != nil {
		return nil, err
	}
	return l, json.Unmarshal([]byte(text), l)
}

func (l *loggers) unaltered() query {
	sql := "SELECT sluice_unexpected() WHERE " + loggersStampSQL + " <> $4"
	return query{sql: sql, params: append(slices.Clip(l.params), []byte(l.Stamp)), guards: errAltered}
}

// onlyLogs reports whether loggers are known to be all the code that an attempt runs. No step then changes another's record.
func (a *attempt) onlyLogs(ctx context.Context, conn *pgconn.PgConn) bool {
	checks := map[*table]query{}
	for i, u := range a.uses {
		if !runsUserCode(&a.Steps[i], u) {
			continue
		}
		if u == nil || u.Rules || u.Cascades || a.Steps[i].Op.Kind == wire.Op_DELETE {
			return false
		}
		if f, err := foldingOf(ctx, conn, u.table); err == nil && f.loggers != nil {
			checks[u.table] = f.loggers.unaltered()
		} else if !onlyTouchesItsRow(ctx, conn, u.table) {
			return false
		}
	}
	_, err := exchange(ctx, conn, slices.Collect(maps.Values(checks))...)
	return err == nil
}

// onlyTouchesItsRow reports whether a table's triggers do no more than one that keeps an updated_at column.
func onlyTouchesItsRow(ctx context.Context, conn *pgconn.PgConn, t *table) bool {
	if l, _ := confinedTriggersOf(ctx, conn, t); l == nil {
		return false
	}
	var inPartition string
	_, err := exchange(ctx, conn, query{sql: partitionTriggersSQL, params: texts(t.Qualified), onRow: scan(&inPartition)})
	return err == nil && inPartition == "f"
}

// loggersUnaltered returns the queries that fail if the table's loggers have changed, or if the session has compiled
// them with other types (types.go). The stamps cover those types, so a session is asked only once for each pair.
func (t *foldedTable) loggersUnaltered() []query {
	l, session := t.loggers, preparedOn(t.part.conn)
	queries := []query{l.unaltered()}
	if session.loggers[t.OID] == t.Stamp+l.Stamp {
		return queries
	}
	remember := func([]pgconn.FieldDescription, [][]byte) { session.loggers[t.OID] = t.Stamp + l.Stamp }
	return append(queries, sameTypes(t.part.conn), query{sql: "SELECT 1", onRow: remember})
}
