package run

import (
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
	submitted := t.submitted()
	if submitted == nil {
		return func() {}
	}
	counted := make(chan struct{})
	stopTimer := t.AfterFunc(min(t.timeout, submitted.timeout)/4, func() {
		t.countStall(+1)
		close(counted)
	})
	return func() {
		if stopTimer() {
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
	if t.submittedCaller != nil {
		t.tellCaller()
	} else {
		t.reportStall(change > 0)
	}
}

// reportStall tells the log that a stall has begun, or ended.
func (t *Attempt) reportStall(begun bool) {
	switch {
	case !t.outOfTime():
		t.logged = true
		body := t.keepAliveBody()
		body.KeepAlive.FailedRead = t.readInOutage() // a stall may end with its read's failure
		t.runner.LeaderClient.Send(&wire.Command{Attempt: t.id, Lookup: t.lookup, Body: body})
	case begun:
		t.excuse()
	}
}

func (t *Attempt) stalled() bool { return t.stalls > 0 || len(t.snapshotOutages) > 0 }

// excuseIfFailed excuses an attempt if a call, or any of a commit's, has outlasted it and a service has failed that call.
func (t *Attempt) excuseIfFailed(c *Call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.submittedCaller != nil {
		t.tellCaller()
		return
	}
	if !t.outOfTime() {
		return
	}
	for _, call := range t.calls {
		if call != nil && (c == nil || call.index == c.index) && call.failedByService() {
			t.excuse()
			return
		}
	}
}

func (c *Call) failedByService() bool {
	return c.metOutage || len(c.waits) > 0 && !c.waits[len(c.waits)-1].Answered
}

// outOfTime reports whether the attempt has ended, or is about to.
func (t *Attempt) outOfTime() bool { return t.outcome != nil || t.Overdue() }

func (t *Attempt) excuse() {
	excuse := &wire.Excuse{Workflow: t.id.Workflow, Grant: t.id.Grant, FailedRead: t.readInOutage()}
	t.runner.LeaderClient.Send(&wire.Command{Body: &wire.Command_Excuse{Excuse: excuse}})
}
