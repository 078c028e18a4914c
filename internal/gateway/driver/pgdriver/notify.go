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
// The server does not say whether a statement has notified, so the driver goes by text. A statement may notify if it
// says so. If any function or rule in the database does, so may every intent that runs the user's code.

// notifyPattern means the same to Go and to PostgreSQL. Its second word is the function of the extension tcn.
const notifyPattern = `(?i)notify|triggered_change_notification`

var notifying = regexp.MustCompile(notifyPattern)

// notifiersSQL returns a version of the user's functions and rules, whose OIDs start at 16384.
// Unless that version is $1, it also searches them, as text and as parsed.
const notifiersSQL = `SELECT version, CASE WHEN version <> $1 THEN
		EXISTS (SELECT FROM pg_proc p WHERE oid >= 16384 AND p::text ~ pattern) OR
		EXISTS (SELECT FROM pg_rewrite WHERE oid >= 16384 AND ev_action::text ~ pattern) END
	FROM (SELECT concat((SELECT sum(xmin::text::int8) FROM pg_proc WHERE oid >= 16384), '/',
			(SELECT sum(xmin::text::int8) FROM pg_rewrite WHERE oid >= 16384)) AS version,
		'` + notifyPattern + `|:funcid ' || 'pg_catalog.pg_notify'::regproc::oid || ' ' AS pattern OFFSET 0) code`

// notifiers is what a session has found out about the database's functions and rules.
type notifiers struct {
	version string
	exist   bool
}

// refresh returns a query that brings n up to date.
func (n *notifiers) refresh() query {
	return query{sql: notifiersSQL, params: texts(n.version), onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		if c[1] != nil {
			*n = notifiers{version: string(c[0]), exist: string(c[1]) == "t"}
		}
	}}
}

func (t *transaction) mayNotify(a *attempt) bool {
	return t.codeNotifies && a.userWrites || slices.ContainsFunc(a.Steps, func(step driver.Step) bool {
		return step.Call != nil && writes(step) && notifying.MatchString(step.Call.Request().Statement.SQL)
	})
}
