package pgdriver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// RESET ALL empties a custom setting, but only a new session makes it undefined again:
//
//	one workflow sets app.user     the next inserts a row with DEFAULT coalesce(current_setting('app.user', true), 'system')
//	                               and stores '' instead of 'system'
//
// PostgreSQL does not list such settings, so the driver finds the names that the user's code gives to current_setting. A session
// in which one of those has become defined is used no more. A read within nullif(..., '') cannot tell, and does not count.

// readNamesSQL lists the custom settings that are read by the database's code, or by the statements in $1.
// It takes a stored expression's argument from the bytes of its tree, since pg_get_expr would wait for the table's lock.
// 2077 and 3294 are current_setting with one argument and with two. A text constant of 4 bytes is only a header, and so is empty.
const readNamesSQL = `SELECT coalesce(string_agg(DISTINCT name, ' '), '') FROM (
		SELECT coalesce(m[2], m[3]) FROM (SELECT $1::text UNION ALL SELECT prosrc FROM pg_proc WHERE oid >= 16384 AND prosrc ILIKE '%current_setting%') texts (code),
			regexp_matches(code, $p$(nullif\s*\(\s*)?current_setting"?\s*\([^'$,)]*(?:'+([^']+)'+|\$\w*\$([^$]+)\$\w*\$)(\s*,\s*true\s*\)\s*,\s*(?:'')+\s*[):])?$p$, 'gi') m
		WHERE m[1] IS NULL OR m[4] IS NULL
		UNION ALL SELECT (SELECT string_agg(chr(nullif(byte::int % 128, 0)), '' ORDER BY i) FROM unnest(string_to_array(m[3], ' ')) WITH ORDINALITY b (byte, i))
		FROM (SELECT adbin::text FROM pg_attrdef WHERE oid >= 16384
				UNION ALL SELECT conbin::text FROM pg_constraint WHERE oid >= 16384 AND contype = 'c'
				UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy
				UNION ALL SELECT concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384
				UNION ALL SELECT tgqual::text FROM pg_trigger WHERE tgqual IS NOT NULL
				UNION ALL SELECT typdefaultbin::text FROM pg_type WHERE oid >= 16384
				UNION ALL SELECT concat(proargdefaults, prosqlbody) FROM pg_proc WHERE oid >= 16384) trees (tree),
			regexp_matches(tree, $p$(\{NULLIFEXPR [^{]*)?\{FUNCEXPR :funcid (2077|3294) [^{]*(?:\{RELABELTYPE :arg )*\{CONST [^[}]*\[(?: -?\d+){4} ([\d ]+) \]$p$ ||
				$p$([^{]*\{CONST [^{]*\{CONST [^[}]*:constvalue 4 \[)?$p$, 'g') m
		WHERE (strpos(tree, ':funcid 2077 ') > 0 OR strpos(tree, ':funcid 3294 ') > 0) AND (m[1] IS NULL OR m[2] = '2077' OR m[4] IS NULL)
	) names (name) WHERE strpos(name, '.') > 0`

// codeVersionSQL changes with anything that readNamesSQL reads, and costs far less.
const codeVersionSQL = `SELECT concat(md5($1), count(*), '/', sum(hashint8extended(xmin::text::int8, oid::int8))) FROM (
	SELECT xmin, oid FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT xmin, oid FROM pg_attrdef WHERE oid >= 16384
	UNION ALL SELECT xmin, oid FROM pg_constraint WHERE oid >= 16384 AND contype = 'c' UNION ALL SELECT xmin, oid FROM pg_policy
	UNION ALL SELECT xmin, oid FROM pg_rewrite WHERE oid >= 16384 UNION ALL SELECT xmin, oid FROM pg_trigger WHERE tgqual IS NOT NULL
	UNION ALL SELECT xmin, oid FROM pg_type WHERE oid >= 16384 AND typdefaultbin IS NOT NULL) parts`

// readSettingsSQL returns the code's version, the names, and those of them that are defined. $3 has the names as of version $2.
// It does not call current_setting, which fails for a setting that the role may not see.
const readSettingsSQL = `SELECT version, names, array_to_string(ARRAY(
		SELECT name FROM unnest(string_to_array(names, ' ')) name WHERE pg_settings_get_flags(name) IS NOT NULL), ' ')
	FROM (SELECT version, CASE WHEN version = $2 THEN $3 ELSE (` + readNamesSQL + `) END
		FROM (` + codeVersionSQL + `) code (version) OFFSET 0) known (version, names)`

const anyDefinedSQL = `SELECT EXISTS (SELECT FROM unnest(string_to_array($1, ' ')) name WHERE pg_settings_get_flags(name) IS NOT NULL)`

// settingReaders holds the tools' statements that call current_setting, as far as the driver has seen them.
type settingReaders struct {
	mu         sync.Mutex
	statements map[string]bool
	// version and names are the last answer to readSettingsSQL.
	version, names string
}

// note must precede the choice of a session for the steps.
func (r *settingReaders) note(steps ...driver.Step) {
	for _, step := range steps {
		if step.Call == nil {
			continue
		}
		if sql := step.Call.Request().Statement.SQL; strings.Contains(strings.ToLower(sql), "current_setting") {
			r.mu.Lock()
			r.statements[sql] = true
			r.mu.Unlock()
		}
	}
}

// readSettings is the custom settings that the user's code reads, as one session has them.
type readSettings struct{ defined, undefined []string }

// list returns a query that fills in a session's settings.
func (r *settingReaders) list(conn *pgconn.PgConn, into *readSettings) query {
	var major int
	if _, _ = fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &major); major < 15 { // which has no pg_settings_get_flags
		return query{sql: "SELECT"}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	statements := strings.Join(slices.Sorted(maps.Keys(r.statements)), ";")
	return query{sql: readSettingsSQL, params: texts(statements, r.version, r.names), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		into.defined = strings.Fields(string(c[2]))
		into.undefined = slices.DeleteFunc(strings.Fields(string(c[1])), func(name string) bool { return slices.Contains(into.defined, name) })
		r.mu.Lock()
		defer r.mu.Unlock()
		r.version, r.names = string(c[0]), string(c[1])
	}}
}

// areAsOpened reports whether a session defines none of the settings but those that it had from the start, as by ALTER ROLE.
func (s *readSettings) areAsOpened(conn *pgconn.PgConn) bool {
	return !slices.ContainsFunc(s.defined, func(name string) bool { return !slices.Contains(preparedOn(conn).definedAtFirst, name) })
}

// watchSettings finds the settings that must stay undefined for a transaction to go on. With mayAge it fails if one is defined already.
func (t *transaction) watchSettings(ctx context.Context, mayAge bool) error {
	var settings readSettings
	if _, err := exchange(ctx, t.conn, t.driver.settingReaders.list(t.conn, &settings)); err != nil {
		return err
	}
	if mayAge && !settings.areAsOpened(t.conn) {
		return errAgedSession
	}
	t.undefined = strings.Join(settings.undefined, " ")
	return nil
}

// hasDefinedASetting reports whether the transaction must end, so that the next intent gets a new session.
func (t *transaction) hasDefinedASetting(ctx context.Context) (bool, error) {
	if t.undefined == "" {
		return false, nil
	}
	var defined string
	t.pending = append(t.pending, query{sql: anyDefinedSQL, params: texts(t.undefined), onRow: scan(&defined)})
	_, err := t.send(ctx)
	return defined == "t", err
}
