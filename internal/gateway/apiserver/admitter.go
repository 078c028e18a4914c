package apiserver

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"sluice/api"
	"sluice/internal/gateway/admission"
	"sluice/internal/transport/socket"
	"sluice/internal/transport/wire"
)

// admitter gives an admission.Controller a clock and a lock.
type admitter struct {
	started time.Time

	mu    sync.Mutex
	rules admission.Controller
	// queued is how many of the open attempts were waiting their turn on a record or an account at the last probe.
	// They make no work, so the rules are not told of them. Otherwise one long queue would lower the limit,
	// and workflows that never touch its record would be refused.
	queued int64
}

// admit calls decide once, with nil or a refusal. It does so before it returns unless the gateway is overloaded.
// decide runs under the admitter's lock, and must not block.
func (d *admitter) admit(r *api.BeginRequest, decide func(refusal *api.Error)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.Grant != 0 {
		d.rules.CountSubmitted()
		decide(nil)
		return
	}
	d.rules.Begin(time.Since(d.started), r.Workflow, func(retryAfter time.Duration) {
		if retryAfter == 0 {
			decide(nil)
			return
		}
		refusal := api.Errorf(api.Error_OVERLOADED, "this gateway or the leader has all the work that it can finish")
		refusal.RetryAfterMs = uint32(retryAfter.Milliseconds())
		decide(refusal)
	})
}

func (d *admitter) probe() *wire.Probe {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &wire.Probe{Congested: d.rules.Congested(), QueueingUs: max(1, d.rules.Queueing().Microseconds())}
}

// limit is how many Begins a second are admitted, or 0 if all are.
func (d *admitter) limit() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rules.Limit()
}

func (d *admitter) busy() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rules.Busy()
}

func (d *admitter) observe(delay time.Duration, queued int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queued = queued
	d.rules.Observe(time.Since(d.started), delay)
}

func (d *admitter) spend(busy time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rules.Spend(busy)
}

// tick takes the gateway's count of open attempts, which includes the Begins that wait here.
func (d *admitter) tick(open int64) {
	d.mu.Lock()
	working := max(0, int(open-d.queued)-d.rules.Waiting())
	was := d.rules.Limit()
	d.rules.Tick(time.Since(d.started), working)
	is := d.rules.Limit()
	d.mu.Unlock()
	switch {
	case was == 0 && is != 0:
		slog.Warn("overloaded, so some new workflows will be refused", "open", working)
	case was != 0 && is == 0:
		slog.Info("no longer refusing new workflows", "open", working)
	}
}

// runAdmitter answers the Begins that wait.
func (s *server) runAdmitter(ctx context.Context) error {
	ticker := time.NewTicker(admission.TickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if s.Busy != nil {
				s.admitter.spend(s.Busy())
			}
			s.admitter.tick(s.open.Load())
		}
	}
}

// probe times a command that does nothing. It waits wherever a seal would: for this
// process's cores and files, the connection to the leader, the log and the state machine. But it
// never waits for a record or a service, so neither can be taken for an overload. A home that is slower counts in its place.
func (s *server) probe(ctx context.Context) error {
	for last := (lastProbe{}); ctx.Err() == nil; {
		due := time.Now().Add(admission.ProbeEvery)
		time.Sleep(admission.ProbeEvery)
		runtime.Gosched() // a timer jumps the scheduler's queue, where a worker's request stands at the back
		s.sched.Pass()
		if socket.Outgoing.Enter(ctx, time.Second) == nil {
			socket.Outgoing.Leave()
		}
		if !s.probeLog(ctx, due, &last) {
			break
		}
	}
	return nil
}

// probeLog is the rest of a probe that has had its turn in this process. It reports false if the gateway is stopping.
func (s *server) probeLog(ctx context.Context, due time.Time, last *lastProbe) bool {
	sent, begun := time.Now(), s.gateway.Runner.Begun()
	probe := s.admitter.probe()
	probe.Local = s.gateway.Local()
	if probe.Local && !probe.Congested && last.standsFor(sent, begun) {
		s.admitter.observe(max(sent.Sub(due)+last.took, s.Homes.Delay()), last.queued)
		return true
	}
	s.probingSince.Store(&sent)
	reply, err := s.gateway.Confirm(ctx, &wire.Query{Body: &wire.Query_Probe{Probe: probe}})
	if err != nil {
		return false
	}
	s.probingSince.Store(nil)
	s.admitter.observe(max(time.Since(due), s.Homes.Delay()), int64(reply.Queued))
	*last = lastProbe{sent, time.Since(sent), begun, int64(reply.Queued)}
	return true
}

// lastProbe is the latest that went through the log.
type lastProbe struct {
	sent   time.Time
	took   time.Duration
	begun  uint64
	queued int64
}

// standsFor reports whether a local gateway, of which there may be hundreds, need not ask the log again:
// it has had nothing to admit since, and the log was quick.
func (p lastProbe) standsFor(now time.Time, begun uint64) bool {
	return begun == p.begun && p.took < admission.ProbeEvery && now.Sub(p.sent) < time.Second
}
