package apiserver

import (
	"context"
	"log/slog"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
)

const (
	// drainEvery also gives the response that ended the last attempt its time to be written.
	drainEvery = 250 * time.Millisecond
	// leaveTimeout outlasts an election. With no leader there is nothing to wait for.
	leaveTimeout = 5 * time.Second
)

var errDraining = api.Errorf(api.Error_UNAVAILABLE, "this gateway is shutting down")

// drain sends workers to other gateways, and waits for what cannot move: the
// attempts of unary callers, and the requests that its relays have under way.
func (s *server) drain() {
	ctx, cancel := context.WithTimeout(s.life, s.Drain)
	defer cancel()
	s.gateway.Runner.StopNonIdempotent(time.Now().Add(s.Drain - leaveTimeout))
	s.Workers.Leave()
	s.drains.Store(true)
	for idle := false; ; time.Sleep(drainEvery) {
		asking, stop := context.WithTimeout(ctx, leaveTimeout)
		jobs, err := s.gateway.Runner.Leave(asking)
		stop()
		if err != nil {
			slog.Warn("the gateway stops before it has drained", "open", s.open.Load(), "error", err)
			return
		}
		wasIdle := idle
		if idle = jobs == 0 && s.open.Load() == 0; idle && wasIdle {
			return
		}
	}
}

func (s *server) draining() bool { return s.drains.Load() }

// turnsAway answers UNAVAILABLE during a drain, upon which the worker resumes elsewhere and
// sends again what is unanswered. A non-idempotent call that has been sent would be parked by that, so
// until the answers to those are logged, the worker's lease is kept up, its open attempts go on, and its other requests are dropped.
// Only the calls' own time-outs and the end of the drain bound that.
func (st *stream) turnsAway(request *api.Request) bool {
	switch {
	case !st.draining(), request.GetReturn() != nil:
		return false
	case !st.gateway.Runner.DeliveringNonIdempotent(st.ctx) && !st.hosting.runsUnkeyed():
		st.respond(&api.Response{Id: request.Id}, errDraining)
	case request.GetHeartbeat() != nil, request.GetRecordSteps() != nil, st.goesOn(request):
		return false
	default:
		<-st.room
	}
	return true
}

// goesOn reports whether a stream that a drain holds still serves a request, so that its attempt does not run out of time.
// Workers' functions have been withdrawn, so an attempt that needs one waits to move, with all its later requests.
func (st *stream) goesOn(request *api.Request) bool {
	var r interface {
		GetWorkflow() string
		GetAttempt() uint32
	}
	mustMove := false
	switch body := request.Body.(type) {
	case *api.Request_Begin:
		r, mustMove = body.Begin, true
	case *api.Request_Call:
		tool := st.gateway.Catalog().Tools[body.Call.GetTool()]
		r, mustMove = body.Call, tool == nil || tool.Service != nil && tool.Service.Driver == catalog.DriverWorker
	case *api.Request_Note:
		r = body.Note
	case *api.Request_Commit:
		r = body.Commit
	case *api.Request_Abort:
		r = body.Abort
	default:
		return false
	}
	t := st.find(attemptKey{st.caller.Workflow(r.GetWorkflow()), r.GetAttempt()})
	if t == nil {
		return false
	}
	t.awaitsMove = t.awaitsMove || mustMove
	return !t.awaitsMove
}
