package pgdriver

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"sluice/internal/gateway/driver"
)

// Between two intents the lane checks the deferred constraints and resets the session, and it allows for a subtransaction in every
// trigger. All that costs more than an audit trigger does, and most databases have no code that needs it. So a script goes without
// what the text of the database's code rules out. Code that is compiled, or that builds its commands, rules out nothing.
// The transaction commits only if that code is still the same.

// sessionPattern finds code that may leave something in its session, or notice a sequence's last value there. It takes SET only where
// a statement can start, and so not in an UPDATE. It means the same to Go and to PostgreSQL.
const sessionPattern = `(?i)execute|set_config|advisory_lock|currval|lastval|cursor|pg_temp|pg_settings|_to_xml|ts_stat|ts_rewrite` +
	`|(^|\W)(temp|temporary|reset|discard|create|alter|drop|language)\W|(^|[;'$/>]|begin|then|else|loop|--[^\r\n]*[\r\n])\s*set\W`

// handlerPattern finds an exception block.
const handlerPattern = `(?i)exception\s*(when|--|/\*)`

var changingSession, handlingErrors = regexp.MustCompile(sessionPattern), regexp.MustCompile(handlerPattern)

// traitsSQL returns a codeTraits, and the names of the functions that may change the session but that nothing in the database calls.
// A compiled function is trusted if it is not volatile, or if it comes from one of three extensions that make ids, hashes and times.
const traitsSQL = `WITH functions AS (SELECT p.oid, lower(proname) AS name, provolatile = 'v' AS volatile, lanname, probin, proconfig,
			concat_ws(';', prosrc, pg_get_function_arguments(p.oid), proconfig) AS source
		FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384 AND ` + outsideGuardSQL + `),
	suspects AS (SELECT name, NOT volatile OR strpos((SELECT lower(string_agg(source, ';')) FROM functions WHERE lanname <> 'c'), name) > 0
			OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = f.oid) AS called
		FROM functions f WHERE CASE WHEN lanname = 'c' THEN volatile AND probin !~ '/(uuid-ossp|pgcrypto|moddatetime)$'
			ELSE lanname NOT IN ('sql', 'plpgsql', 'internal') OR source ~ $p$` + sessionPattern + `$p$
				OR EXISTS (SELECT FROM unnest(proconfig) item WHERE item ~ '^[^=]*[.]') END)
	SELECT NOT EXISTS (SELECT FROM suspects WHERE called) AND NOT EXISTS (SELECT FROM ` + codeSQL + `,
			regexp_matches(body, ':funcid ([0-9]{1,9}) ', 'g') id JOIN pg_proc p ON p.oid = id[1]::oid WHERE proname ~ $p$` + sessionPattern + `$p$),
		NOT EXISTS (SELECT FROM pg_trigger WHERE tgdeferrable),
		NOT EXISTS (SELECT FROM functions WHERE source ~ $p$` + handlerPattern + `$p$),
		(SELECT string_agg(name, ' ') FROM suspects)`

// codeTraits is what no code of a database, or of a batch, can do. The zero value rules out nothing.
type codeTraits struct{ keepsSession, defersNothing, handlesNothing bool }

// knownTraits is what a session has found out about one version of the database's code.
type knownTraits struct {
	codeTraits
	version string
	// undisturbed says that the session's settings were found as opened, and that no code which could define one has run since.
	undisturbed bool
	uncalled    []string
	statements  map[string]codeTraits // together with the database's, by their SQL
}

var errCodeChanged = fmt.Errorf("%w, since the database's code has changed", errRedo)

// findTraits finds out what the transaction's scripts may leave out.
func (t *transaction) findTraits(ctx context.Context, attempts []*attempt) error {
	known, version := &t.notifiers.traits, t.notifiers.version
	if !t.notifiers.isCurrent {
		return nil
	}
	if known.version != version {
		var keeps, immediate, unhandled, uncalled string
		t.pending = append(t.pending, query{sql: "SET LOCAL jit = off"}, query{sql: traitsSQL, onRow: scan(&keeps, &immediate, &unhandled, &uncalled)})
		if _, err := t.send(ctx); err != nil {
			return err
		}
		*known = knownTraits{version: version, uncalled: strings.Fields(uncalled), statements: map[string]codeTraits{}}
		if keeps == "t" {
			known.codeTraits = codeTraits{keepsSession: true, defersNothing: immediate == "t", handlesNothing: unhandled == "t"}
		}
	}
	t.traits = known.codeTraits
	for _, a := range attempts {
		for _, step := range a.Steps {
			t.traits = t.traits.and(known.of(step))
		}
	}
	return nil
}

func (a codeTraits) and(b codeTraits) codeTraits {
	return codeTraits{a.keepsSession && b.keepsSession, a.defersNothing && b.defersNothing, a.handlesNothing && b.handlesNothing}
}

func (k *knownTraits) of(step driver.Step) codeTraits {
	if step.Call == nil {
		return k.codeTraits
	}
	sql := step.Call.Request().Statement.SQL
	traits, ok := k.statements[sql]
	if ok {
		return traits
	}
	calls := func(function string) bool { return strings.Contains(strings.ToLower(sql), function) }
	if !changingSession.MatchString(sql) && !slices.ContainsFunc(k.uncalled, calls) {
		traits = k.codeTraits
		traits.handlesNothing = traits.handlesNothing && !handlingErrors.MatchString(sql)
	}
	k.statements[sql], k.undisturbed = traits, false // it may read a setting that nothing else does
	return traits
}

// confirmTraits has the transaction's next request fail with errCodeChanged if its traits may be out of date.
func (t *transaction) confirmTraits() {
	if t.traits != (codeTraits{}) {
		sql := "SELECT sluice_unexpected() WHERE " + versionOfCodeSQL + " <> $1"
		t.pending = append(t.pending, query{sql: sql, params: texts(t.notifiers.traits.version), guards: errCodeChanged})
	}
}
