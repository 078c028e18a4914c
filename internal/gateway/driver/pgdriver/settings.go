package pgdriver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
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
//
// Some settings cannot be watched: one whose name is computed, and any before version 15. If the user's code reads such
// a setting, and any of it may set one, then each session runs the user's code for only one workflow.
//
// A pooler may hand the same server process to the session that was to replace it. So the driver defines a setting of its own in
// each process, and takes nothing that is defined in a marked one for a default. It ends such a process when it has no use for it.

// These stand among the names for those that cannot be watched. The first says that the code may also set one.
const setAndUnwatched, unwatched = "*", "?"

// textsSQL lists the source of the user's functions, and the statements in $1.
const textsSQL = `(SELECT $1::text UNION ALL SELECT prosrc FROM pg_proc WHERE oid >= 16384 AND prosrc ILIKE '%set%') texts (code)`

// treesSQL lists the user's stored expressions as they were parsed, since pg_get_expr would wait for a table's lock.
// In those, the functions 2077 and 3294 are current_setting with one argument and with two, and 2078 is set_config.
const treesSQL = `(SELECT adbin::text FROM pg_attrdef WHERE oid >= 16384
	UNION ALL SELECT conbin::text FROM pg_constraint WHERE oid >= 16384 AND contype = 'c' AND conname <> 'sluice_restore'
	UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy
	UNION ALL SELECT concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384
	UNION ALL SELECT tgqual::text FROM pg_trigger WHERE tgqual IS NOT NULL
	UNION ALL SELECT typdefaultbin::text FROM pg_type WHERE oid >= 16384
	UNION ALL SELECT concat(proargdefaults, prosqlbody) FROM pg_proc WHERE oid >= 16384) trees (tree)`

const treeReadsSQL = `(strpos(tree, ':funcid 2077 ') > 0 OR strpos(tree, ':funcid 3294 ') > 0)`

// readNamesSQL lists the custom settings that the user's code reads by name.
// It takes a stored expression's argument from the bytes of its tree. A text constant of 4 bytes is only a header, and so is empty.
const readNamesSQL = `(SELECT coalesce(string_agg(DISTINCT name, ' '), '') FROM (
		SELECT coalesce(m[2], m[3]) FROM ` + textsSQL + `,
			regexp_matches(code, $p$(nullif\s*\(\s*)?current_setting"?\s*\([^'$,)]*(?:'+([^']+)'+|\$\w*\$([^$]+)\$\w*\$)(\s*,\s*true\s*\)\s*,\s*(?:'')+\s*[):])?$p$, 'gi') m
		WHERE code ILIKE '%current_setting%' AND (m[1] IS NULL OR m[4] IS NULL)
		UNION ALL SELECT (SELECT string_agg(chr(nullif(byte::int % 128, 0)), '' ORDER BY i) FROM unnest(string_to_array(m[3], ' ')) WITH ORDINALITY b (byte, i))
		FROM ` + treesSQL + `,
			regexp_matches(tree, $p$(\{NULLIFEXPR [^{]*)?\{FUNCEXPR :funcid (2077|3294) [^{]*(?:\{RELABELTYPE :arg )*\{CONST [^[}]*\[(?: -?\d+){4} ([\d ]+) \]$p$ ||
				$p$([^{]*\{CONST [^{]*\{CONST [^[}]*:constvalue 4 \[)?$p$, 'g') m
		WHERE ` + treeReadsSQL + ` AND (m[1] IS NULL OR m[2] = '2077' OR m[4] IS NULL)
	) names (name) WHERE name LIKE '%._%')`

// These match a read that names its setting or takes an empty one for undefined, in a text and in a tree.
// They know a few levels of nesting. A read that they miss only costs sessions.
const (
	literalPattern = `(?:e?'+[\w.]+'+|\$\w*\$[\w.]+\$\w*\$)(?:\s*::[\w ]+)?`
	plainReadText  = `current_setting"?\s*\(\s*(?:` + literalPattern + `|\(` + literalPattern + `\))\s*[,)]` +
		`|nullif\s*\(\s*(?:pg_catalog\.)?current_setting\s*\((?:[^()]|\((?:[^()]|\([^()]*\))*\))*,\s*true\s*\)\s*,\s*(?:'')+\s*[):]`
	plainReadTree = `\{FUNCEXPR :funcid (?:2077|3294) [^{]*(?:\{RELABELTYPE :arg )*\{CONST ` +
		`|\{NULLIFEXPR [^{]*\{FUNCEXPR :funcid 3294 (?:[^{}]|\{(?:[^{}]|\{(?:[^{}]|\{[^{}]*\})*\})*\})*\} \{CONST [^[}]*:constvalue 4 \[`
)

// computesNameSQL is true if the user's code has any other read.
const computesNameSQL = `(EXISTS (SELECT FROM ` + textsSQL + ` WHERE code ILIKE '%current_setting%'
		AND regexp_replace(code, $p$` + plainReadText + `$p$, '', 'gi') ~* $p$current_setting"?\s*\($p$)
	OR EXISTS (SELECT FROM ` + treesSQL + ` WHERE ` + treeReadsSQL + `
		AND regexp_replace(tree, $p$` + plainReadTree + `$p$, '', 'g') ~ ':funcid (2077|3294) '))`

// settingPattern finds set_config, a SET or RESET of a name with a dot, and one that is put together from strings.
// It means the same to Go and to PostgreSQL.
const settingPattern = `(?i)set_config|set\s+((local|session)\s+)?[^\s.=]+\s*\.|['$;]\s*(re)?set\s`

var setting = regexp.MustCompile(settingPattern)

// maySetSQL is true if the user's code may define a custom setting.
const maySetSQL = `(EXISTS (SELECT FROM ` + textsSQL + ` WHERE code ~ $p$` + settingPattern + `$p$)
	OR EXISTS (SELECT FROM ` + treesSQL + ` WHERE strpos(tree, ':funcid 2078 ') > 0)
	OR EXISTS (SELECT FROM pg_proc, unnest(proconfig) item WHERE oid >= 16384 AND item ~ '^[^=]*\.'))`

const unwatchedSQL = `CASE WHEN ` + maySetSQL + ` THEN '` + setAndUnwatched + `' ELSE '` + unwatched + `' END`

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
	FROM (SELECT version, CASE WHEN version = $2 THEN $3
			ELSE concat_ws(' ', ` + readNamesSQL + `, CASE WHEN ` + computesNameSQL + ` THEN ` + unwatchedSQL + ` END) END
		FROM (` + codeVersionSQL + `) code (version) OFFSET 0) known (version, names)`

// readSettingsBefore15SQL does without pg_settings_get_flags.
const readSettingsBefore15SQL = `SELECT version, CASE WHEN version = $2 THEN $3
		WHEN ` + readNamesSQL + ` <> '' OR ` + computesNameSQL + ` THEN ` + unwatchedSQL + ` ELSE '' END, ''
	FROM (` + codeVersionSQL + `) code (version)`

var readSettingsBefore14SQL = strings.ReplaceAll(readSettingsBefore15SQL, "prosqlbody", "NULL")

// markProcessSQL reports whether another of the driver's sessions has had this server process. No reset removes the mark.
const markProcessSQL = `SELECT CASE WHEN current_setting('sluice.used', true) IS NOT NULL THEN true
	ELSE set_config('sluice.used', '', false) IS NULL END`

const anyDefinedSQL = `SELECT EXISTS (SELECT FROM unnest(string_to_array($1, ' ')) name WHERE pg_settings_get_flags(name) IS NOT NULL)`

// settingReaders holds the tools' statements that may read or set a setting, as far as the driver has seen them.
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
		if sql := step.Call.Request().Statement.SQL; strings.Contains(strings.ToLower(sql), "current_setting") || setting.MatchString(sql) {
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
	sql, major := readSettingsSQL, 0
	if _, _ = fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &major); major < 14 {
		sql = readSettingsBefore14SQL
	} else if major < 15 {
		sql = readSettingsBefore15SQL
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	statements := strings.Join(slices.Sorted(maps.Keys(r.statements)), ";")
	return query{sql: sql, params: texts(statements, r.version, r.names), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		into.defined = strings.Fields(string(c[2]))
		into.undefined = slices.DeleteFunc(strings.Fields(string(c[1])), func(name string) bool { return slices.Contains(into.defined, name) })
		r.mu.Lock()
		defer r.mu.Unlock()
		r.version, r.names = string(c[0]), string(c[1])
	}}
}

// areUnwatched reports whether the user's code may define a setting, and read it, without the driver's seeing that.
func (s *readSettings) areUnwatched() bool { return slices.Contains(s.undefined, setAndUnwatched) }

// areAsOpened reports whether a session defines none of the settings but those that it had from the start, as by ALTER ROLE.
func (s *readSettings) areAsOpened(conn *pgconn.PgConn) bool {
	state := preparedOn(conn)
	if s.areUnwatched() {
		return !state.ranUserCode
	}
	if state.secondHand && slices.Contains(s.undefined, unwatched) {
		return false // another gateway may have run a statement that this one has not seen
	}
	return !slices.ContainsFunc(s.defined, func(name string) bool { return !slices.Contains(state.definedAtFirst, name) })
}

var errSettingDefined = errors.New("an earlier workflow or try may have defined a setting in the session")

// watchSettings finds the settings that must stay undefined for a transaction to go on, and fails if one is defined already.
// It returns those of the attempts that may share the session. One of them runs the user's code.
func (t *transaction) watchSettings(ctx context.Context, attempts []*attempt) ([]*attempt, error) {
	if err := t.findTraits(ctx, attempts); err != nil {
		return nil, err
	}
	known := &t.notifiers.traits
	known.undisturbed = known.undisturbed && t.traits.keepsSession
	if known.undisturbed {
		return attempts, nil
	}
	var settings readSettings
	if _, err := exchange(ctx, t.conn, t.driver.settingReaders.list(t.conn, &settings)); err != nil {
		return nil, err
	}
	if !settings.areAsOpened(t.conn) {
		return nil, errSettingDefined
	}
	preparedOn(t.conn).ranUserCode = true
	if t.traits.keepsSession {
		known.undisturbed = true
		return attempts, nil
	}
	t.unwatched = settings.areUnwatched()
	if t.unwatched {
		return attempts[:1+slices.IndexFunc(attempts, (*attempt).mayRunUserCode)], nil
	}
	t.undefined = strings.Join(slices.DeleteFunc(settings.undefined, func(name string) bool { return name == unwatched }), " ")
	return attempts, nil
}

// retire closes a session that has a setting defined, and keeps a pooler from handing out its process for ever.
func retire(ctx context.Context, conn *pgconn.PgConn) error {
	defer conn.Close(ctx)
	if !preparedOn(conn).secondHand {
		return nil
	}
	_, err := exchange(ctx, conn, query{sql: "SET ROLE NONE"}, query{sql: "SELECT pg_terminate_backend(pg_backend_pid())"})
	if err != nil && causeOf(err) != causeSession {
		return err
	}
	return nil
}

// mayDefineASetting reports whether a try of an attempt could define a setting that the user's code reads.
func (t *transaction) mayDefineASetting(a *attempt) bool {
	return (t.undefined != "" || t.unwatched) && !a.isPlain()
}

// hasDefinedASetting reports whether the transaction must end, so that the next try gets a new session.
// A rollback leaves a setting defined, so an intent's own earlier try counts as another intent's does.
func (t *transaction) hasDefinedASetting(ctx context.Context, next *attempt) (bool, error) {
	again := next.tried && t.mayDefineASetting(next)
	if t.unwatched {
		return again, nil // only the last of the attempts runs the user's code
	}
	if t.undefined == "" || len(t.verdicts) == 0 && !again {
		return false, nil
	}
	var defined string
	t.pending = append(t.pending, query{sql: anyDefinedSQL, params: texts(t.undefined), onRow: scan(&defined)})
	_, err := t.send(ctx)
	return defined == "t", err
}

// leaveToNewSession ends the transaction before an attempt's next try. It fails if there is no verdict to commit.
// The tries so far still count in the new session, or a slow intent would get first attempts for ever.
func (t *transaction) leaveToNewSession(next *attempt) error {
	if next.tried {
		t.driver.putOff.Store(&putOff{next.ID, next.tries})
	}
	if len(t.verdicts) == 0 {
		return errSettingDefined
	}
	return nil
}
