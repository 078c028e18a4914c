package gateway

import (
	"context"
	"errors"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// An attempt that waits for approval yields its reversible calls to whoever needs their resources. After the yes, the
// gateway makes those calls again itself, in their order, for as long as every answer is the one that the workflow got.
// If all are, the run is sealed again and the worker hears nothing. Running the function again would risk the yes:
//
//	a model charges 10, a person approves that, and the charge has been yielded meanwhile
//	the function runs again on the very same answers, and this time the model charges 11
//	the person is asked again, and the attempt takes another turn on the account and yields again
//
// The same goes for a refused call, which is made again after a yes, and for the later calls that are undone for that.
// After an answer that differs, the workflow may no longer want its later calls, so those are left to a repair.

// refusalHasAged reports whether a seal was sent back for a refusal from before a wait. A hold that has aged is left to a
// repair, since repairs are counted, and the next hold may be too old as well.
func (t *Attempt) refusalHasAged(seal *wire.Seal, stale *wire.Stale) bool {
	return slices.ContainsFunc(stale.Aged, func(effect uint64) bool { return slices.Contains(seal.Refusals, effect) })
}

// resolveAgain answers a call for the review, or returns nil if the next run must make the call.
// unchanged says that all earlier calls still have the answers that the workflow was told.
func (t *Attempt) resolveAgain(ctx context.Context, c *Call, unchanged bool) (*api.Answer, error) {
	remake := unchanged && c.reversible != nil && (t.remaking || t.answerWasNotLogged(c))
	answer, err := t.resolve(ctx, c, remake)
	var failure *api.Error
	if remake && t.outcome == nil && errors.As(err, &failure) && failure.Code != api.Error_UNAVAILABLE {
		// A call that fails is the workflow's to handle, and need not cost the attempt its yes.
		t.remaking = false
		return nil, nil
	}
	return answer, err
}

// answerWasNotLogged reports whether a reversible call is in the log without the answer that the workflow was told.
// The worker is told first, so a gateway that is lost just then takes the answer with it. Logging the call again
// fetches that answer under the same key. A repair would do no more, but would run the function again for it.
func (t *Attempt) answerWasNotLogged(c *Call) bool {
	p := t.pendingCall(c)
	return p != nil && p.Result == nil
}
