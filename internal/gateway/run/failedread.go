package run

import (
	"slices"

	"sluice/api"
)

// A read may raise because of what its service holds. A function can act on that, and no footprint has it:
//
//	A reads Ann's order, which raises since there is none     B opens an order, and notes that in a record
//	A catches the error, and reads the record                 A commits on "no order" and on the note of one
//
// Nothing can validate a failure, since "no order" and "no connection" are both exceptions, with any words. So a run may
// catch such a failure, but cannot go on from it (I33). It makes no further reversible call, asks nobody, and does not commit.

// readFailure is a service's own failure of a read: the read raised, or its answer cannot be used.
// An outage is none, since it says nothing of what the service holds.
type readFailure struct{ reason *api.Error }

func (f readFailure) Error() string { return f.reason.Error() }
func (f readFailure) Unwrap() error { return f.reason }

// readFailureTag stands for a failure that bars the commit in the worker's transcript, so the rule survives a change of gateway.
const readFailureTag = failedTag | 2<<2

// afterFailedRead says why a run cannot go on from some of its calls, or returns nil.
//
// For a submitted workflow that is a lost attempt and no final failure, since the read may have raised in an outage.
func (t *Attempt) afterFailedRead(calls []*Call) *api.Error {
	i := slices.IndexFunc(calls, func(c *Call) bool { return c != nil && c.told == readFailureTag })
	if i < 0 {
		return nil
	}
	err := api.Errorf(api.Error_SERVICE_FAILED, "workflow %q cannot go on, because its read %s has failed. If that failure is an answer, "+
		"such as that there is no order, have the tool refuse. If it is an outage, have the tool ask for a retry", t.id.Workflow, calls[i].asked.tool)
	if failure := calls[i].failure; failure != nil {
		err.Message += ". The failure: " + failure.Message
	}
	err.Retryable, err.Raised = t.id.Grant != 0, new(true)
	return err
}
