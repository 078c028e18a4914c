package replica

import (
	"encoding/json"
	"sync"
	"time"

	"sluice/internal/replica/health"
	"sluice/internal/replica/link"
)

// pings has what the gateways' pings have said. It has a lock of its own, so that a ping never waits for a step.
type pings struct {
	mu       sync.Mutex
	gateways health.Gateways
	reach    health.Reach // as of the last tick
}

func (p *pings) hear(now time.Duration, gateway uint64, ping health.Ping) health.Reach {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gateways.Hear(now, gateway, ping)
	return p.reach
}

func (p *pings) last(gateway uint64) health.Ping {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gateways.Last(gateway)
}

func (p *pings) tick(now time.Duration) health.Reach {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reach = p.gateways.Reach(now)
	return p.reach
}

// serveWatcher tells a connection of each change of leader, and answers its pings.
func (s *server) serveWatcher(conn *link.Conn, gateway uint64) {
	s.post(func() { s.watchers[conn] = true; s.tellStatus(conn) })
	defer s.post(func() { delete(s.watchers, conn) })
	for {
		var ping health.Ping
		kind, payload, err := conn.Read()
		if err != nil || kind != link.Ping || json.Unmarshal(payload, &ping) != nil {
			return
		}
		conn.Put(link.Reach, link.JSON(health.Pong{Reach: s.pings.hear(s.now().Mono, gateway, ping), DiskIsShort: s.diskIsShort.Load()}))
		conn.Send()
	}
}
