package run

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// drain is what a gateway that is about to stop must know of its workers' non-idempotent calls.
type drain struct {
	endsAt atomic.Pointer[time.Time] // is set once it drains
	// answered counts the non-idempotent calls that services have answered, and logged those whose reports the log is
	// known to have.
	answered, logged atomic.Uint64

	mu     sync.Mutex
	unsent []*wire.Command // LogCalls whose jobs came after StopNonIdempotent
}

// StopNonIdempotent keeps workers' non-idempotent calls from being sent from now on. They are made
// on the gateway that their attempt moves to, unless a slow one keeps their worker here, and they will have ended by a given time.
func (rn *Runner) StopNonIdempotent(by time.Time) { rn.endsAt.Store(&by) }

// movePatience is how long a call waits for its worker to move. Without it, a busy worker's quick calls would overlap, and keep it here.
const movePatience = 3 * time.Second

// mustMove reports whether a drain leaves a non-idempotent call to another gateway.
func (t *Attempt) mustMove(stream context.Context, c *Call) bool {
	if t.runner.endsAt.Load() == nil {
		return false
	}
	var err error
	t.unlocked(func() { err = t.runner.Relay.Sleep(stream, movePatience) })
	calls := streamCallsOf(stream)
	calls.mu.Lock()
	defer calls.mu.Unlock()
	return err != nil || !t.runner.maySend(calls, c.reversible.Tool.Service)
}

// maySend needs the lock of calls. A stream with an unanswered call cannot have been sent away, so the new one is not cut off.
func (rn *Runner) maySend(calls *streamCalls, service *catalog.Service) bool {
	end := rn.endsAt.Load()
	return end == nil || calls.unanswered > 0 && service.Driver != catalog.DriverWorker && service.Timeout < time.Until(*end)
}

// streamCalls is the non-idempotent calls of one worker's stream.
type streamCalls struct {
	mu         sync.Mutex
	unanswered int
	answeredAs uint64 // drain.answered, just after the last of them was answered
}

type streamCallsKey struct{}

// ForStream returns the context for the calls of a stream, so that a drain holds up no other stream for their sake.
func ForStream(ctx context.Context) context.Context {
	return context.WithValue(ctx, streamCallsKey{}, new(streamCalls))
}

func streamCallsOf(ctx context.Context) *streamCalls {
	if calls, ok := ctx.Value(streamCallsKey{}).(*streamCalls); ok {
		return calls
	}
	return new(streamCalls)
}

// DeliveringNonIdempotent reports whether a stream's non-idempotent call has been sent, and its answer may not be in
// the log yet, as Leave finds out. One that is still waiting does not count: it may wait for an attempt that is about
// to move.
func (rn *Runner) DeliveringNonIdempotent(stream context.Context) bool {
	calls := streamCallsOf(stream)
	calls.mu.Lock()
	defer calls.mu.Unlock()
	return calls.unanswered > 0 || calls.answeredAs > rn.logged.Load()
}

// AwaitNonIdempotent returns once the log has the answers to the non-idempotent calls that a stream has sent, or ctx ends.
func (rn *Runner) AwaitNonIdempotent(ctx, stream context.Context) {
	calls := streamCallsOf(stream)
	isOut := func() bool {
		calls.mu.Lock()
		defer calls.mu.Unlock()
		return calls.unanswered > 0
	}
	for isOut() && rn.Relay.Sleep(ctx, answerPollEvery) == nil {
	}
	if ctx.Err() == nil && rn.DeliveringNonIdempotent(stream) {
		// Their reports are ahead of this in the connection. If it fails, the calls are parked as after a crash.
		probe := &wire.Query{Body: &wire.Query_Probe{Probe: &wire.Probe{}}}
		_, _ = rn.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Query{Query: probe}})
	}
}

const answerPollEvery = 50 * time.Millisecond

// startNonIdempotent reports whether such a call may be sent. If so, endNonIdempotent must follow.
func (rn *Runner) startNonIdempotent(stream context.Context, c *Call) bool {
	calls := streamCallsOf(stream)
	calls.mu.Lock()
	defer calls.mu.Unlock()
	if !rn.maySend(calls, c.reversible.Tool.Service) {
		return false
	}
	calls.unanswered++
	return true
}

func (rn *Runner) endNonIdempotent(stream context.Context) {
	calls := streamCallsOf(stream)
	calls.mu.Lock()
	defer calls.mu.Unlock()
	calls.unanswered--
	calls.answeredAs = rn.answered.Add(1)
}

func (rn *Runner) keepUnsent(logCall *wire.Command) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	rn.unsent = append(rn.unsent, logCall)
}

// returnUnsent gives back the jobs of attempts that ended before they could make the call elsewhere.
// Nobody else would take those. A Post that comes after its attempt's end has the log give its job out anew.
func (rn *Runner) returnUnsent(ctx context.Context) {
	rn.mu.Lock()
	unsent := rn.unsent
	rn.unsent = nil
	rn.mu.Unlock()
	for _, logCall := range unsent {
		reply, err := rn.LeaderClient.Ask(ctx, recentPeek(logCall.Attempt))
		if reply.GetOutcome() != nil {
			_, err = rn.LeaderClient.Do(ctx, &wire.Command{Attempt: logCall.Attempt, Body: logCall.Body})
		}
		if err != nil || reply.GetOutcome() == nil {
			rn.keepUnsent(logCall)
		}
	}
}

// Leave asks for no more jobs, and returns how many of this gateway's have no logged result yet.
func (rn *Runner) Leave(ctx context.Context) (jobs uint32, err error) {
	rn.Relay.Leave()
	rn.returnUnsent(ctx)
	answered := rn.answered.Load() // their reports are ahead of this in the connection
	reply, err := rn.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Leave{Leave: &wire.Leave{}}})
	if err == nil {
		rn.logged.Store(answered)
	}
	return reply.GetJobsLeft(), err
}
