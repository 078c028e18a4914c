package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"sluice/api"
)

// ErrClosed is the cause of whatever [Client.Close] interrupts or comes before.
var ErrClosed = errors.New("sluice: the client is closed")

// RefusedError is a tool's true no: a predicate is false, a bound would be passed,
// or the service declined. The call changed nothing. The function may carry on,
// or return the error to abort.
type RefusedError struct {
	Tool   string
	Reason string
	// Body is the JSON that the service answered, or the data that a function gave to [Refuse].
	Body string
	// Status is the HTTP status of that answer, or 0.
	Status int
}

func (e *RefusedError) Error() string { return fmt.Sprintf("%s was refused: %s", e.Tool, e.Reason) }

// CallError is a call that could not be made, and changed nothing. The function
// may carry on, or return the error, which has the workflow tried again if Cause
// is retryable.
type CallError struct {
	Tool  string
	Cause *api.Error
}

func (e *CallError) Error() string { return fmt.Sprintf("%s failed: %v", e.Tool, e.Cause) }
func (e *CallError) Unwrap() error { return e.Cause }

// AbortedError says that an attempt has not committed and never will, for a reason
// other than its function's own error.
type AbortedError struct {
	Workflow string
	Cause    error // an *api.Error, a *CommitRefusedError, a context's cause, or ErrClosed
}

func (e *AbortedError) Error() string {
	return fmt.Sprintf("this attempt of workflow %q aborted: %v", e.Workflow, e.Cause)
}
func (e *AbortedError) Unwrap() error { return e.Cause }

// CommitRefusedError is the Cause of an [AbortedError] when a service that decides commits said no,
// as a database does to a write that violates a constraint. The workflow is not tried again.
type CommitRefusedError struct {
	Cause *api.Error // its Message has the service's words
}

func (e *CommitRefusedError) Error() string { return e.Cause.Error() }
func (e *CommitRefusedError) Unwrap() error { return e.Cause }

// UnknownOutcomeError says that the context ended, or the client was closed, while
// a commit was unanswered, or that another run of the id waits to commit.
// The workflow may have committed, or may yet. Run the
// same id again to settle it, or ask [Client.Outcome].
type UnknownOutcomeError struct {
	Workflow string
	Cause    error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("the outcome of workflow %q is unknown: %v", e.Workflow, e.Cause)
}
func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }

// CommittedError says that the id had committed already, and that its stored result does not
// fit the type that Run returns. The work is done: Run's Result has all but the Value.
type CommittedError struct {
	Workflow   string
	ResultJSON string
	Cause      error
}

func (e *CommittedError) Error() string {
	return fmt.Sprintf("workflow %q has committed, but its stored result cannot be decoded: %v", e.Workflow, e.Cause)
}
func (e *CommittedError) Unwrap() error { return e.Cause }

// Abandon marks an error that has nothing to do with what the function saw, such as a user's
// cancellation. A function that returns it aborts at once, and is not validated or run again.
func Abandon(err error) error { return abandoned{err} }

type abandoned struct{ error }

func (e abandoned) Unwrap() error { return e.error }

// Fail marks an error as a deliberate no. A submitted workflow that returns it has failed for good, as has one that
// returns a refusal. After any other error it is tried again: see [Handler].
func Fail(err error) error { return deliberate{cmp.Or(err, errors.New("it has failed"))} }

type deliberate struct{ error }

func (e deliberate) Unwrap() error { return e.error }

// isFinal reports whether an error is somebody's no.
func isFinal(err error) bool {
	return errors.As(err, new(deliberate)) || errors.As(err, new(refusal)) || errors.As(err, new(*RefusedError)) || errors.As(err, new(*CommitRefusedError))
}

// declines reports whether a function's error is its answer to the caller.
func declines(err error) bool {
	_, isAbandoned := errors.AsType[abandoned](err)
	_, retryable := Retryable(err)
	return !isAbandoned && !retryable
}

// raised reports whether a tool's own code is what failed. Another attempt at once would wait for that call, and hide its error.
func raised(err error) bool {
	failure, _ := errors.AsType[*api.Error](err)
	return failure.GetRaised()
}

// PanicError is a panic in a workflow's function, which aborted the attempt.
type PanicError struct {
	Value any
	Stack []byte
}

func (e *PanicError) Error() string {
	return fmt.Sprintf("the workflow's function panicked: %v\n%s", e.Value, e.Stack)
}

// Retryable reports whether another attempt may succeed after err, and how long Sluice
// asked the caller to wait first.
func Retryable(err error) (after time.Duration, ok bool) {
	switch e := err.(type) {
	case *api.Error:
		return time.Duration(e.GetRetryAfterMs()) * time.Millisecond, e.GetRetryable()
	case retry:
		return e.after, true
	case deliberate:
	case interface{ Unwrap() error }:
		return Retryable(e.Unwrap())
	case interface{ Unwrap() []error }: // the others may have failed in the wake of one that passes
		for _, member := range e.Unwrap() {
			if after, ok := Retryable(member); ok {
				return after, true
			}
		}
	}
	return 0, false
}
