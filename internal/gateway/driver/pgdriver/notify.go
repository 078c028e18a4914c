package pgdriver

import (
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// PostgreSQL merges the equal notifications of one transaction, and workflows share transactions. Three workflows that
// each ask for a label would have one printed. So a transaction takes at most one intent that may notify.
//
// The driver foresees that by text. A statement may notify if it says so. If any code in the database does, so may every
// intent that writes, unless it uses only plain tables. Code that is compiled, or that builds its command, says nothing.
// So the server also traces each notification, and a transaction in which two intents have notified is made again.

// notifyPattern means the same to Go and to PostgreSQL. Its second word is the function of the extension tcn.
const notifyPattern = `(?i)notify|triggered_change_notification`

var notifying = regexp.MustCompile(notifyPattern)

// codeSQL lists all that the user has given the database to run, as text or as parsed. The user's OIDs start at 16384.
// An index or a generated column cannot call pg_notify, except through a function.
const codeSQL = `(SELECT xmin, p::text FROM pg_proc p WHERE oid >= 16384
	UNION ALL SELECT xmin, ev_action::text || ev_qual::text FROM pg_rewrite WHERE oid >= 16384
	UNION ALL SELECT xmin, adbin::text FROM pg_attrdef
	UNION ALL SELECT xmin, conbin::text FROM pg_constraint WHERE oid >= 16384 AND conbin IS NOT NULL AND conname <> 'sluice_restore'
	UNION ALL SELECT xmin, typdefaultbin::text FROM pg_type WHERE oid >= 16384 AND typdefaultbin IS NOT NULL
	UNION ALL SELECT xmin, tgqual::text FROM pg_trigger
	UNION ALL SELECT xmin, NULL FROM pg_cast WHERE oid >= 16384 UNION ALL SELECT xmin, NULL FROM pg_operator WHERE oid >= 16384
	UNION ALL SELECT xmin, concat(polqual, polwithcheck) FROM pg_policy) code (written_by, body)`

const versionOfCodeSQL = `(SELECT concat(count(*), '/', sum(written_by::text::int8)) FROM ` + codeSQL + `)`

// notifiersSQL returns a version of that code. Unless that version is $1, it also searches the code.
const notifiersSQL = `SELECT version, CASE WHEN version <> $1 THEN EXISTS (SELECT FROM ` + codeSQL + ` WHERE body ~ pattern) END
	FROM (SELECT ` + versionOfCodeSQL + ` AS version,
		'` + notifyPattern + `|:funcid ' || 'pg_catalog.pg_notify'::regproc::oid::text || ' ' AS pattern OFFSET 0) present`

// notifiers is what a session has found out about the database's code.
type notifiers struct {
	version   string
	traits    knownTraits
	isCurrent bool // the present transaction has read the version
	exist     bool
	heard     bool // the server has traced a notification since the last attempt ended
	intents   int  // how many of the current transaction's accepted intents have notified
}

// traceSettings have the server report each of a session's notifications.
var traceSettings = map[string]string{"trace_notify": "on", "client_min_messages": "debug1"}

// trace passes those reports to n.
func (n *notifiers) trace(config *pgconn.Config) {
	config.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		noteUnreplicated(conn, notice)
		n.heard = n.heard || notice.Routine == "Async_Notify"
	}
}

// endAttempt is called when the server has reached the end of an attempt.
func (n *notifiers) endAttempt(accepted bool) {
	if n.hasHeard() && accepted {
		n.intents++
	}
}

// hasHeard reports whether there has been a notification since it was last called.
func (n *notifiers) hasHeard() bool {
	heard := n.heard
	n.heard = false
	return heard
}

// mayHaveMerged follows a transaction's last attempt, and reports whether two of its intents have notified, although no text said so.
// From then on the database's code is taken to notify.
func (n *notifiers) mayHaveMerged() bool {
	n.endAttempt(true)
	if n.exist || n.intents < 2 {
		return false
	}
	n.exist = true
	return true
}

// refresh returns a query that brings n up to date.
func (n *notifiers) refresh() query {
	return query{sql: notifiersSQL, params: texts(n.version), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		if c[1] != nil {
			n.version, n.exist = string(c[0]), string(c[1]) == "t"
		}
	}}
}

func (t *transaction) mayNotify(a *attempt) bool {
	if t.notifiers.exist && !a.isPlain() && slices.ContainsFunc(a.Steps, writes) {
		return true
	}
	return slices.ContainsFunc(a.Steps, func(step driver.Step) bool {
		return step.Call != nil && writes(step) && notifying.MatchString(step.Call.Request().Statement.SQL)
	})
}
