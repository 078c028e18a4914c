package gateway

import (
	"time"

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

// WatchForStall starts to time a call or a commit. Call stop when that has its answer.
func (t *Attempt) WatchForStall() (stop func()) {
	if t.id.Grant == 0 || !t.gateway.atLevel(3) {
		return func() {}
	}
	counted := make(chan struct{})
	timer := time.AfterFunc(t.timeout/4, func() {
		t.countStall(+1)
		close(counted)
	})
	return func() {
		if !timer.Stop() {
			<-counted
			t.countStall(-1)
		}
	}
}

func (t *Attempt) countStall(change int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stalls += change; t.outcome == nil {
		t.logged = true
		t.gateway.LeaderClient.Send(&wire.Command{Attempt: t.id, Lookup: t.lookup, Body: t.keepAliveBody()})
	}
}
