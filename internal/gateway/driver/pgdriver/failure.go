package pgdriver

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// SQLSTATEs.
const (
	guardFailed            = "SL001" // raised by sluice_unexpected, in schema.sql
	featureNotSupported    = "0A000"
	sequenceExhausted      = "2200H"
	protocolViolation      = "08P01" // as when a statement is given the wrong number of parameters
	restrictViolation      = "23001"
	foreignKeyViolation    = "23503"
	checkViolation         = "23514"
	uniqueViolation        = "23505"
	readOnlyTransaction    = "25006"
	serializationFailure   = "40001"
	insufficientPrivilege  = "42501"
	syntaxError            = "42601"
	datatypeMismatch       = "42804"
	undefinedFunction      = "42883"
	undefinedTable         = "42P01"
	undefinedObject        = "42704"
	programLimitExceeded   = "54000"
	notInPrerequisiteState = "55000"
	objectInUse            = "55006"
	lockNotAvailable       = "55P03"
	deadlockDetected       = "40P01"
	queryCanceled          = "57014"
)

// The functions of the server that errors come from.
const (
	raiseRoutine      = "exec_stmt_raise"       // PL/pgSQL's RAISE
	revalidateRoutine = "RevalidateCachedQuery" // a table was altered; the next attempt prepares anew
	bindRoutine       = "exec_bind_message"     // a statement was given the wrong number of parameters
	notifyRoutine     = "PreCommit_Notify"      // the queue of notifications is full
)

var (
	errProtocol = errors.New("the server's answers do not match the requests")
	// errNoSecondSession says that the lane's own session is sound, but it cannot get or keep one of the pool's.
	errNoSecondSession = errors.New("its reads cannot be checked in a second session")
)

func misfitf(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{errMisfit}, args...)...)
}

// setupError is a misfit of the schema, the grants or the configuration, and not of a workflow's values.
type setupError struct{ error }

func (e setupError) Unwrap() error { return e.error }

func setupf(format string, args ...any) error { return setupError{misfitf(format, args...)} }

// errMendable refuses a promise until an operator has changed something. So a submission is parked, and does not fail.
var errMendable = errors.New("the deciding call cannot be sent yet")

func mendablef(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{errMendable}, args...)...)
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}

func hasPrefix(code string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(code, prefix) })
}

// cause is what an error says about the request that met it, be that an intent, a rehearsal or a statement:
//
//	refused   causeIntent
//	parked    causeSetup
//	stale     causeStale
//	busy      causeLock, causePromise
//	unknown   the others
type cause int

const (
	causeSession   cause = iota // the session is gone, or its state is unknown
	causeServer                 // a full disk, a standby or a damaged file, which is no reason to refuse anybody
	causeLock                   // another program's lock
	causePromise                // one of Sluice's own constraints, which keeps something for an open promise. It means "wait", and never "no"
	causeStale                  // the data is no longer what the request has seen
	causeTransient              // a second attempt may succeed. If that fails too, the workflow aborts and may be tried again
	causeSetup                  // it recurs until somebody mends a statement, a schema or a grant. The workflow aborts, and may be tried again
	causeIntent                 // the data's own fault (datafaults.go). No other cause makes a final refusal
)

// causeOf is the one function that sorts errors. A duplicate key must pass stepper.blameInsert first.
//
// An error that it does not know has causeSetup. That ends its own intent's attempt, and so stops no lane.
func causeOf(err error) cause {
	if _, ok := errors.AsType[setupError](err); ok {
		return causeSetup
	}
	if errors.Is(err, errMisfit) {
		return causeIntent
	}
	if errors.Is(err, errTooSlow) || errors.Is(err, errMendable) || errors.Is(err, errNotLate) {
		return causeTransient
	}
	if errors.Is(err, errHeld) {
		return causePromise
	}
	if errors.Is(err, errStale) {
		return causeStale
	}
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || failure.SeverityUnlocalized != "ERROR" {
		return causeSession
	}
	is := func(prefixes ...string) bool { return hasPrefix(failure.Code, prefixes...) }
	switch {
	case keepsAPromise(failure):
		return causePromise
	case is(lockNotAvailable, deadlockDetected):
		return causeLock
	case isDataFault(failure), isHstoreSyntax(failure):
		return causeIntent
	case is("58P"): // a file that a statement names is missing, or is there already
		return causeTransient
	case is("53100", "57P", "58", "XX001", "XX002"):
		return causeServer
	case is("40", "53", "57", "XX"), failure.Routine == revalidateRoutine, failure.Routine == notifyRoutine:
		return causeTransient
	case is("08", "25P02", "26", objectInUse, "72", "HV") && (failure.Code != protocolViolation || failure.Routine != bindRoutine):
		// A connection or a foreign server has failed, an object is in use, or a snapshot is too old.
		return causeTransient
	}
	return causeSetup
}

// recurs reports whether the server would answer the same request with the same error.
func recurs(err error) bool { return causeOf(err) >= causeSetup }

// keepsAPromise reports whether an error comes from one of Sluice's own constraints. None of those fails while no promise is open.
func keepsAPromise(failure *pgconn.PgError) bool {
	switch failure.Code {
	case checkViolation:
		return failure.ConstraintName == heldCheck
	case serializationFailure, objectInUse:
		return failure.ConstraintName == guardName
	case foreignKeyViolation, restrictViolation:
		return strings.HasPrefix(failure.TableName, pinsPrefix)
	}
	return false
}

// isHstoreSyntax reports whether a text is no hstore. Before version 16, PostgreSQL calls that an internal error.
func isHstoreSyntax(failure *pgconn.PgError) bool {
	return failure.File == "hstore_io.c" && hasPrefix(failure.Code, "XX000", syntaxError)
}

// reason describes an error without any secret.
func (d *Driver) reason(err error) string { return d.failed(driver.Refused, err).Reason }

// refusal reports whether an error is an answer, on which a workflow may act.
func (d *Driver) refusal(err error) (answer driver.Answer, refused bool) {
	return d.failed(driver.Refused, err), causeOf(err) == causeIntent
}

// objection reports whether an error outside the lane blames the request, and not the moment. Its call then fails at once, and has no answer.
// It goes by recurs, apart from two of the server's errors that mean something else in a session of the pool.
func (d *Driver) objection(err error, mode pgx.TxAccessMode) (answer driver.Answer, refused bool) {
	refused = recurs(err)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Routine != raiseRoutine {
		switch failure.Code {
		case readOnlyTransaction: // a read that writes, or else a standby
			refused = mode == pgx.ReadOnly
		case protocolViolation: // a pooler's, since statements are described before they are run here
			refused = false
		}
	}
	return d.failed(driver.Refused, err), refused
}

// failedRead answers a SQL read that has met an error.
func (d *Driver) failedRead(err error) driver.Answer {
	if refusal, refused := d.refusal(err); refused {
		return refusal
	}
	answer, objects := d.objection(err, pgx.ReadOnly)
	if !objects {
		return d.retry(err)
	}
	answer.Kind, answer.Raised = driver.Failed, true
	return answer
}

// retry answers a request that has had no effect, and is not refused. One that is only busy, stale or unfit says nothing against its service.
func (d *Driver) retry(err error) driver.Answer {
	answer := d.failed(driver.Retry, err)
	switch causeOf(err) {
	case causePromise:
		answer.Particular, answer.Reason = true, errHeld.Error()
		answer.RetryAfter = firstPause // so that the wait does not count against an effect's retry_for
	case causeLock, causeStale:
		answer.Particular = true
	case causeSetup:
		answer.Particular = !hasCode(err, readOnlyTransaction)
	}
	return answer
}
