package gateway

import (
	"context"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/gateway/valid"
	"sluice/internal/transport/wire"
)

// A caller waits for a submitted workflow by one request after another. They share one logged Watch, and a query answers each
// that runs out. Otherwise:
//
//	300,000 workflows wait, and each caller asks twice a minute     20,000 commands a second are logged, and as many rows are saved again
//
// A Watch answers only the request that logged it. It wakes a later one, which then logs its own. Otherwise:
//
//	a workflow ends, and the answer is long on its way     its id is forgotten, and submitted anew
//	a request about the new one takes over the Watch       and is told how the old one ended

const (
	// watchAgainAfter is the wait of a watcher that others have crowded out.
	watchAgainAfter = 500 * time.Millisecond
	// keepWatchFor is how long a Watch waits for its caller's next request.
	keepWatchFor = 10 * time.Second
)

// watch is a Watch in the log. One request at a time waits for it.
type watch struct {
	answered chan struct{}
	abandon  func()
	expiry   *time.Timer // while it is kept
}

// watchAnswer is known only to the request that started the watch. It may be read once that is answered.
type watchAnswer struct {
	reply *wire.Reply
	err   error
}

// keptWatches has those for which no request waits, by workflow.
type keptWatches struct{ sync.Map }

func (k *keptWatches) keep(workflow string, w *watch) {
	w.expiry = time.AfterFunc(keepWatchFor, func() {
		if k.CompareAndDelete(workflow, w) {
			w.abandon()
		}
	})
	if _, hasAnother := k.LoadOrStore(workflow, w); hasAnother {
		w.expiry.Stop()
		w.abandon()
	}
}

// take returns nil if there is none.
func (k *keptWatches) take(workflow string) *watch {
	kept, found := k.LoadAndDelete(workflow)
	if !found {
		return nil
	}
	w := kept.(*watch)
	w.expiry.Stop()
	return w
}

func watchCommand(workflow string, waitMs uint32) *wire.Command {
	return &wire.Command{Body: &wire.Command_Watch{Watch: &api.GetSubmissionRequest{Workflow: workflow, WaitMs: waitMs}}}
}

func (g *Gateway) startWatch(r *api.GetSubmissionRequest) (*watch, *watchAnswer) {
	w, answer := &watch{answered: make(chan struct{})}, new(watchAnswer)
	life, cancel := context.WithCancel(context.Background())
	wait := g.LeaderClient.Start(life, watchCommand(r.Workflow, r.WaitMs), func(reply *wire.Reply, err error) {
		answer.reply, answer.err = reply, err
		close(w.answered)
	})
	w.abandon = func() {
		cancel()
		wait()
	}
	return w, answer
}

// Submission says how a submitted workflow stands, once it has ended or needs a person, or the request's wait is over.
func (g *Gateway) Submission(ctx context.Context, r *api.GetSubmissionRequest) (*api.Submission, error) {
	if r.WaitMs == 0 {
		return g.logForSubmission(ctx, r.Workflow, watchCommand(r.Workflow, 0))
	}
	if err := valid.Name("workflow", r.Workflow); err != nil {
		return nil, err
	}
	began := g.Clock.Now()
	waiting, cancel := context.WithTimeout(ctx, time.Duration(r.WaitMs)*time.Millisecond)
	defer cancel()
	for waiting.Err() == nil {
		var own *watchAnswer
		w := g.watches.take(r.Workflow)
		if w == nil {
			w, own = g.startWatch(r)
		}
		select {
		case <-w.answered:
		case <-waiting.Done():
			g.watches.keep(r.Workflow, w)
			continue
		}
		if own == nil {
			continue
		}
		s, err := g.describeSubmission(ctx, r.Workflow, own.reply, own.err)
		if err != nil || s.Outcome != nil || s.State == api.Submission_PAUSED || s.State == api.Submission_PARKED {
			return s, err
		}
		_ = g.Clock.Sleep(waiting, watchAgainAfter)
	}
	return g.lookAtSubmission(ctx, r.Workflow, began)
}

// lookAtSubmission says how a workflow has stood at some moment since a request began. A deposed leader cannot have logged
// a heartbeat since then. So after one, the leader's state will do.
func (g *Gateway) lookAtSubmission(ctx context.Context, workflow string, began time.Time) (*api.Submission, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if g.View.AskedAt().After(began) {
		reply, err := g.LeaderClient.Ask(ctx, &wire.Query{Patient: true, Body: &wire.Query_Submission{Submission: workflow}})
		if err != nil || reply.Submission != nil {
			return reply.GetSubmission(), err
		}
	}
	return g.logForSubmission(ctx, workflow, watchCommand(workflow, 0))
}
