package run

import (
	"errors"

	"sluice/api"
)

// A function may act on anything that it is told, so every answer gets its tag here, and the tag says what the commit makes of it:
//
//   - A value, a refusal, and a failure that follows from a record's value (unfit.go) are validated.
//   - A failure that saysNothing is left out of the footprint.
//   - Any other failure bars the commit (failedread.go).
//
// A snapshot's answer is only input. It has met the check for traces before it is given (trace.go), and limits what its run may write (covered.go).

// tagAnswer completes the answer to a call. cause is the error behind a failure.
func (t *Attempt) tagAnswer(c *Call, answer *api.Answer, cause error) *api.Answer {
	c.unfit = answer.Kind == api.Answer_FAILED && tag(answer.Tag).kind() == refusedTag
	switch {
	case answer.Kind != api.Answer_FAILED, c.unfit:
		t.tagValue(answer)
	case c.invalid != nil:
		answer.Tag = uint64(invalidTag)
	case c.saysNothing(answer.Error, cause):
		answer.Tag = uint64(failedTag)
	default:
		answer.Tag = uint64(readFailureTag)
	}
	return answer
}

// saysNothing lists the failures that tell a run nothing about what any resource holds.
func (c *Call) saysNothing(failure *api.Error, cause error) bool {
	if _, fromService := errors.AsType[readFailure](cause); fromService {
		return len(c.touches()) == 0 && c.Search == nil && !c.Tool.Rechecked && (c.apart == nil || len(c.apart.Resources) == 0)
	}
	return failure.Retryable || // an outage, or a bound that is full
		failure.Code == api.Error_INVALID || // the call's arguments, or its place among the run's calls
		failure.Code == api.Error_EXTERNAL_WRITE || // the record waits for an operator, whatever it holds
		c.reversible != nil // Sluice has turned the call down, or will undo it. Its service's no is a refusal
}
