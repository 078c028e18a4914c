package gateway

import (
	"context"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A submitted workflow that runs out of time has lost an attempt, since its function may hang. But the time may have gone
// to an outage, which must be retried without limit:
//
//	a service is down, and A's charge holds an order until it is back     B waits for that order until its deadline
//	B has lost five attempts                                              it is parked, and stays so after the outage
//
// So the log is told while a call or a commit is stalled, which is once it has taken a quarter of its attempt's time-out.
// A function that makes quick calls in an endless loop is never stalled.
//
// At the deadline, nobody can tell whether a call that has just begun will stall. So that call is watched to its end. If it
// stalls, or its service fails it, the attempt is excused after the event. The log itself excuses one whose call waits there.

// WatchForStall starts to time a call, or a commit if c is nil. Call stop when that has its answer.
func (t *Attempt) WatchForStall(c *Call) (stop func()) {
	if t.id.Grant == 0 || !t.gateway.atLevel(3) {
		return func() {}
	}
	counted := make(chan struct{})
	timer := time.AfterFunc(t.timeout/4, func() {
		t.countStall(+1)
		close(counted)
	})
	return func() {
		if timer.Stop() {
			t.excuseIfFailed(c)
			return
		}
		<-counted
		t.countStall(-1)
	}
}

func (t *Attempt) countStall(change int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stalls += change
	switch {
	case t.outOfTime() && change > 0:
		t.excuse()
	case !t.outOfTime():
		t.logged = true
		t.gateway.LeaderClient.Send(&wire.Command{Attempt: t.id, Lookup: t.lookup, Body: t.keepAliveBody()})
	}
}

// excuseIfFailed excuses an attempt if a call, or any of a commit's, has outlasted it and a service has failed that call.
func (t *Attempt) excuseIfFailed(c *Call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.outOfTime() {
		return
	}
	for _, call := range t.calls {
		if call != nil && (c == nil || call.index == c.index) && len(call.waits) > 0 && !call.waits[len(call.waits)-1].Answered {
			t.excuse()
			return
		}
	}
}

// outOfTime reports whether the attempt has ended, or is about to.
func (t *Attempt) outOfTime() bool { return t.outcome != nil || t.Overdue() }

func (t *Attempt) excuse() {
	t.gateway.LeaderClient.Send(&wire.Command{Body: &wire.Command_Excuse{Excuse: &wire.Excuse{Workflow: t.id.Workflow, Grant: t.id.Grant}}})
}

// abortInOutage returns the abort of a submitted workflow's run that has met an outage, or nil for any other run.
// The log may keep its attempt for the next worker: see txn/outage.go.
func (t *Attempt) abortInOutage(ctx context.Context, r *api.AbortRequest) *wire.Abort {
	t.mu.Lock()
	abort := &wire.Abort{Reason: requested(r), Tools: t.tools()}
	var down string
	abort.Outage, down = t.outage()
	readsThere := func(c *Call) bool { return c != nil && c.opaqueRead() && c.Tool.Service.Name == down }
	mayBury := down != "" && !slices.ContainsFunc(t.calls, readsThere) // or the abort would wait for that service
	t.mu.Unlock()
	if abort.Outage == nil {
		return nil
	}
	if mayBury {
		abort.BuriedReads = t.readsToKeepOverPause(ctx)
	}
	return abort
}

// outage returns the passing failure of a call that has left nothing at its service, and that service. For a stall it names none.
func (t *Attempt) outage() (failure *api.Error, service string) {
	switch {
	case t.id.Grant == 0 || !t.gateway.atLevel(3):
		return nil, ""
	case t.stalls > 0:
		return api.Errorf(api.Error_DEADLINE, "it ran out of time, while it waited for a service or another workflow"), ""
	case t.Overdue():
		return nil, "" // it may have caught the failure, and then hung
	}
	for _, c := range t.calls {
		if c != nil && c.invalid == nil && c.failure.GetRetryable() && (c.reversible == nil || t.pendingCall(c) == nil) {
			return c.failure, c.Tool.Service.Name
		}
	}
	return nil, ""
}
