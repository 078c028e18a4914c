package pgdriver

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// SQLSTATEs.
const (
	guardFailed          = "SL001" // raised by sluice_unexpected, in schema.sql
	protocolViolation    = "08P01" // as when a statement is given the wrong number of parameters
	uniqueViolation      = "23505"
	readOnlyTransaction  = "25006"
	serializationFailure = "40001"
	datatypeMismatch     = "42804"
	lockNotAvailable     = "55P03"
	deadlockDetected     = "40P01"
	queryCanceled        = "57014"
)

// raiseRoutine is the source of every error that PL/pgSQL's RAISE makes.
const raiseRoutine = "exec_stmt_raise"

var errProtocol = errors.New("the server's answers do not match the requests")

func misfitf(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{errMisfit}, args...)...)
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}

func hasPrefix(code string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(code, prefix) })
}

// cause is what an error in one of an intent's steps says about that intent.
type cause int

const (
	causeSession   cause = iota // the session is gone, or its state is unknown
	causeServer                 // a full disk, a standby or a damaged file, which is no reason to refuse anybody
	causeLock                   // another program's lock
	causeTransient              // a second attempt may succeed. If that fails too, the intent is refused
	causeIntent                 // the intent's own values or statements
)

// causeOf blames the intent for every error that is not known to have another cause. If an unlisted
// error were retried instead, one intent that always raises it would stop the lane for everybody.
func causeOf(err error) cause {
	if errors.Is(err, errMisfit) {
		return causeIntent
	}
	if errors.Is(err, errTooSlow) {
		return causeTransient
	}
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || failure.SeverityUnlocalized != "ERROR" {
		return causeSession
	}
	is := func(prefixes ...string) bool { return hasPrefix(failure.Code, prefixes...) }
	// A trigger can raise any code, and that says nothing about the server.
	raised := failure.Routine == raiseRoutine
	switch {
	case is(lockNotAvailable, deadlockDetected):
		return causeLock
	case is("53100", "57P", "58", "XX001", "XX002") && !raised:
		return causeServer
	case is("40", "53", "57", "XX"):
		return causeTransient
	}
	return causeIntent
}

// reason describes an error without any secret.
func (d *Driver) reason(err error) string { return d.failed(driver.Refused, err).Reason }
