package wire

import "sluice/api"

// BegunTwice is why an attempt aborts if it has a pending call that its present run did not know of (I7).
func BegunTwice(id *Attempt) *api.Error {
	reason := api.Errorf(api.Error_INVALID, "attempt %d of workflow %q was begun twice, and made a call that this run "+
		"does not know of. Begin another attempt", id.Attempt, id.Workflow)
	reason.Retryable = true
	return reason
}
