package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"sluice/api"
	"sluice/internal/gateway/run"
	"sluice/internal/gateway/valid"
	"sluice/internal/transport/wire"
)

// A submitted workflow records a step for each of its calls, and nobody waits for that. So a gateway gathers the steps of
// all its workers, and logs them together. The log takes steps only under their grant, so whatever gives a grant up flushes them first.

const (
	// maxStepBytes is the largest result that is recorded, and maxRecordBytes the most that one request may bring.
	maxStepBytes   = 1 << 20
	maxRecordBytes = 4 << 20
	// maxBacklogForSteps is where steps are dropped. They only save work, so they give way long before workflows are refused.
	maxBacklogForSteps = run.MaxLeaderClientBacklog / 2
)

// gatheredSteps is the steps that have not been sent to the log yet.
type gatheredSteps struct {
	mu         sync.Mutex
	records    []*api.RecordSteps
	logged     []func()     // one for each
	unanswered atomic.Int64 // these, and those that have been sent
}

// RecordSteps keeps steps for the next FlushSteps, and reports whether they are the first. logged must not block.
// Steps that are too large, are not text, or come in an overload, are dropped.
//
// An overload spares a mark, which has at most one byte, and by which an SDK says that a step has streamed events. Otherwise:
//
//	the mark and the events are dropped     the overload ends, and the step's result is recorded
//	a later run reuses the result           it streams nothing, so its user never sees the events
func (g *Gateway) RecordSteps(r *api.RecordSteps, logged func()) (first bool) {
	s := &g.steps
	s.mu.Lock()
	defer s.mu.Unlock()
	kept, limit := &api.RecordSteps{Workflow: r.Workflow, Grant: r.Grant}, maxStepBytes
	if g.LeaderClient.Backlog()+int(s.unanswered.Load()) > maxBacklogForSteps {
		limit = 1
	}
	for _, step := range wire.Cut(r.Steps, maxRecordBytes) {
		if len(step.ResultJson) <= limit && utf8.ValidString(step.ResultJson) && checkStepKey(step.Key) == nil {
			kept.Steps = append(kept.Steps, step)
		}
	}
	if valid.Name("workflow", r.Workflow) != nil || len(kept.Steps) == 0 {
		logged()
		return false
	}
	s.records, s.logged = append(s.records, kept), append(s.logged, logged)
	s.unanswered.Add(1)
	return len(s.records) == 1
}

// FlushSteps sends the gathered steps ahead of any later command. It does not give up with ctx, since most are other workers'.
func (g *Gateway) FlushSteps(ctx context.Context) {
	for _, wait := range g.sendSteps(context.WithoutCancel(ctx)) {
		wait()
	}
}

func (g *Gateway) sendSteps(ctx context.Context) (waits []func()) {
	s := &g.steps
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.records) > 0 {
		records := wire.Cut(s.records, maxStepBytes)
		command := &wire.Command{Body: &wire.Command_GatheredSteps{GatheredSteps: &wire.GatheredSteps{Records: records}}}
		logged := s.logged[:len(records)]
		s.records, s.logged = s.records[len(records):], s.logged[len(records):]
		waits = append(waits, g.LeaderClient.Start(ctx, command, func(_ *wire.Reply, err error) {
			if err != nil {
				return // The gateway is closing, and its workers send their steps to the next.
			}
			s.unanswered.Add(-int64(len(logged)))
			for _, tell := range logged {
				tell()
			}
		}))
	}
	s.records, s.logged = nil, nil
	return waits
}
