package leaderclient

import (
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/health"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

// ownHealth is the verdict on this gateway.
type ownHealth struct {
	started time.Time

	mu      sync.Mutex
	verdict health.Verdict
	logged  health.State
}

// Health returns the verdict on this gateway, and the time by its clock.
func (l *Link) Health() (_ health.Verdict, now time.Duration) {
	l.health.mu.Lock()
	defer l.health.mu.Unlock()
	return l.health.verdict, time.Since(l.health.started)
}

// watch keeps a connection to one replica, to hear who leads. A gateway also pings it there.
func (l *Link) watch(id uint64) {
	var delay health.Gauge
	for ; l.ctx.Err() == nil; pause(l.ctx) {
		conn, status, err := l.dial(l.ctx, id, link.Watch)
		if err != nil {
			continue
		}
		l.leaders.hear(status)
		var pinging sync.WaitGroup
		answers := make(chan health.Reach, 1)
		if l.cfg.Name != "" {
			pinging.Go(func() { l.ping(conn, id, &delay, answers) })
		}
		for l.readNews(conn, id, answers) {
		}
		l.noteDisk(id, unheard)
		conn.Close()
		close(answers)
		pinging.Wait()
	}
}

func (l *Link) readNews(conn *link.Conn, id uint64, answers chan<- health.Reach) (ok bool) {
	var status core.Status
	var pong health.Pong
	switch kind, payload, err := conn.Read(); {
	case err == nil && kind == link.Status && json.Unmarshal(payload, &status) == nil:
		l.leaders.hear(status)
	case err == nil && kind == link.Reach && json.Unmarshal(payload, &pong) == nil && len(answers) == 0:
		answers <- pong.Reach
		if pong.DiskIsShort {
			l.noteDisk(id, short)
		} else {
			l.noteDisk(id, hasRoom)
		}
	default:
		return false
	}
	return true
}

// ping times each ping from when it was due. A starved gateway sends only while it runs, and would often have its answer at once.
func (l *Link) ping(conn *link.Conn, id uint64, delay *health.Gauge, answers <-chan health.Reach) {
	for due := time.Now(); conn.Write(link.Ping, link.JSON(l.describeSelf(*delay))) == nil; {
		reach, ok := <-answers
		if !ok {
			return
		}
		if delay.Add(time.Since(due)); id == l.Leader() && l.cfg.Home == 0 {
			l.health.judge(l.describeSelf(*delay), reach)
		}
		due = time.Now().Add(health.Pause(rand.Float64()))
		select {
		case <-time.After(time.Until(due)):
		case <-conn.Done():
		}
	}
}

func (l *Link) describeSelf(delay health.Gauge) health.Ping {
	verdict, now := l.Health()
	return health.Ping{Delay: delay.Typical(), State: verdict.State(now), Local: l.cfg.Gateway&wire.LocalGateway != 0}
}

func (h *ownHealth) judge(own health.Ping, all health.Reach) {
	h.mu.Lock()
	now := time.Since(h.started)
	h.verdict.JudgeGateway(now, own, all)
	was, is := h.logged, h.verdict.State(now)
	h.logged = is
	h.mu.Unlock()
	switch {
	case is == was:
	case is == health.Slow:
		slog.Warn("this gateway is much slower than the others, so it sends them a third of its workers", "ping", own.Delay, "others", all.Delay)
	case is == health.Sick:
		slog.Warn("this gateway is sick, so it sends all its workers and deliveries to the others", "ping", own.Delay, "others", all.Delay)
	case was >= health.Slow:
		slog.Info("this gateway is well again")
	}
}
