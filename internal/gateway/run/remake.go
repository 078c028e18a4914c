package run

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

// withdrawLostCalls drops the calls for which a seal was sent back. A hold that has aged is left to a
// repair, since repairs are counted, and the next hold may be too old as well.
func (t *Attempt) withdrawLostCalls(seal *wire.Seal, stale *wire.Stale) (event, error) {
	err := t.withdraw(nil, func(p *wire.PendingCall) bool { return stale.Undone || slices.Contains(stale.Aged, p.Effect) })
	if len(stale.Aged) > 0 {
		t.pendingCalls.agings++
	}
	if stale.Undone || slices.ContainsFunc(stale.Aged, func(effect uint64) bool { return slices.Contains(seal.Refusals, effect) }) {
		return callsLost, err
	}
	return passed, err
}

// resolveAgain answers a call for the review, or returns nil if the next run must make the call.
// unchanged says that all earlier calls still have the answers that the workflow was told.
func (t *Attempt) resolveAgain(ctx context.Context, c *Call, unchanged bool) (*api.Answer, error) {
	if c.failsNow {
		return nil, nil
	}
	remake := unchanged && c.reversible != nil && (t.ending.phase == remaking || t.answerWasNotLogged(c))
	answer, err := t.resolveAndVet(ctx, c, remake)
	if err == nil {
		return answer, nil
	}
	var failure *api.Error
	if remake && t.outcome == nil && errors.As(err, &failure) && failure.Code != api.Error_UNAVAILABLE {
		// A call that fails is the workflow's to handle, and need not cost the attempt its yes.
		t.ending.phase = t.ending.phase.next(callFailed)
		return nil, nil
	}
	// A stale run's call may fail where no serial order would have made it, as when it reads an order that has been replaced.
	if _, fromService := errors.AsType[readFailure](err); fromService || errors.As(err, &failure) && failure.Code == api.Error_TOO_LARGE {
		c.failsNow = true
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

// No refusal is kept over a wait. The call is made again, and the run's later calls on its resources are undone first.
// To repeat it with those standing would prove nothing, since they could be the reason for another refusal:
//
//	ten rooms are refused, so the workflow books three, and pauses     the hotel gains forty rooms
//	it serves each guest only once, and so refuses the repeat          the workflow commits on "only 8 left"
//
// The later calls get new ids, so a question or a preview that quotes one is put again after every answer. The log ends
// that with an error which says what to change: see submissions.CountPause and approvals.Outrun.

// takeRefusals takes the reply to the Begin of an attempt that may have been adopted.
func (t *Attempt) takeRefusals(reply *wire.Reply) {
	for _, name := range reply.RefusedBefore {
		if t.refusedBefore == nil {
			t.refusedBefore = map[callName]bool{}
		}
		t.refusedBefore[callName(name)] = true
	}
}

// wasRefusedBefore reports whether the run before the wait made a call too, and was refused.
func (t *Attempt) wasRefusedBefore(c *Call) bool {
	return c.reversible != nil && t.refusedBefore[t.name(c)]
}
