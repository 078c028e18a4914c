package gateway

import (
	"context"
	"errors"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A service may answer an opaque read with a failure that tells of its state, and a workflow may catch that and go on:
//
//	A reads an order, and the function raises because there is none     B opens the order, sets a record, and commits
//	A reads that record, and commits "set, but with no order"           no serial order gives that
//
// So such a **failed read** is an answer, and its tag is of a refusal's kind. It is sealed, reused by a repair, repeated for a
// decline and compared after a wait, all as a refusal is. Only the workflow is told that the call has failed.
//
// The cause may also be an outage behind the service. A workflow can still try again within its run, since a second read has
// another name. A read that gets no answer at all says nothing of any state, and is no part of its run's footprint.

// askService makes an opaque read, and returns the service's own failure as a result.
func (t *Attempt) askService(ctx context.Context, c *Call) (result *wire.Result, err error) {
	var answered *api.Error
	err = t.callService(ctx, c, func() (waits []*api.ServiceWait, err *api.Error) {
		if result, waits, err = t.gateway.Relay.Read(t.asCaller(ctx, c.Call), c.Call); err != nil && !err.Retryable {
			answered = err
		}
		return waits, err
	})
	if answered == nil || !errors.Is(err, answered) || len(c.Resources) == 0 || c.Tool.Rechecked || !t.gateway.atLevel(3) {
		return result, err
	}
	return &wire.Result{Kind: wire.Result_FAILED, Reason: answered.Message, Raised: answered.GetRaised()}, nil
}

func (l *opaqueRead) failed() bool { return l.result.GetKind() == wire.Result_FAILED }

// readAnswer is the answer that an opaque read's result gives.
func (t *Attempt) readAnswer(c *Call, result *wire.Result) *api.Answer {
	if result.Kind != wire.Result_FAILED {
		return resultAnswer(c.Call, result)
	}
	return &api.Answer{Kind: api.Answer_FAILED, Error: t.failureOf(result), Tag: uint64(refusedTag), Validated: true}
}

// failureOf returns the error of a failed read, which is retryable as in callService.
func (t *Attempt) failureOf(result *wire.Result) *api.Error {
	failure := &api.Error{Code: api.Error_SERVICE_FAILED, Message: result.Reason, Retryable: result.Raised && t.id.Grant != 0}
	if result.Raised {
		failure.Raised = new(true)
	}
	return failure
}

// forgetFailure lets a caller try a failed read again by sending it under the same index.
func (t *Attempt) forgetFailure(old *Call) {
	if old != nil && old.failure != nil && old.opaqueRead() {
		name := t.name(old)
		if l := t.opaqueReads[name]; l != nil && l.failed() {
			delete(t.opaqueReads, name)
		}
	}
}
