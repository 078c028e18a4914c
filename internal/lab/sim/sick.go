package sim

import (
	"time"

	"sluice/internal/replica/health"
)

// The seeds from FirstSeedWithSickNodes up to FirstSeedWithSearches have gateways that ping, and machines that are slow and not dead.
const FirstSeedWithSickNodes = FirstSeedWithSearches - seedsWithSickNodes

const seedsWithSickNodes = 50_000_000_000

var sickFaults = []fault{
	{"node is starved", func(w *world) func() { return w.starve(w.anyNode()) }, false},
	{"node's packets are late", (*world).delayNode, false},
	{"replica is hidden from the gateways", (*world).hideReplica, false},
}

func (p *plan) drawSickNodes(seed uint64) {
	if p.Pings = seed >= FirstSeedWithSickNodes && seed < FirstSeedWithSearches; p.Pings {
		for _, f := range sickFaults {
			p.Faults = append(p.Faults, f.name, f.name)
		}
	}
}

func (w *world) anyNode() *host {
	return pick(w.dice, w.anySite().host, pick(w.dice, w.gatewayHosts...))
}

// lingering keeps a fault up for long enough to be noticed.
func (w *world) lingering(mend func()) func() {
	return func() {
		w.broken++
		w.after(nil, w.upTo(4*time.Second), func() {
			w.broken--
			mend()
		})
	}
}

func (w *world) starve(h *host) func() {
	mended := false
	var throttle func()
	throttle = func() {
		if mended {
			return
		}
		if resume := w.pause(h); resume != nil {
			w.after(nil, 95*ms, resume)
		}
		w.after(nil, 100*ms, throttle)
	}
	throttle()
	return w.lingering(func() { mended = true })
}

func (w *world) delayNode() func() {
	h, by := w.anyNode(), pick(w.dice, 50*ms, 200*ms, 350*ms)
	w.trace(h, "sends everything %v late", by)
	h.late += by
	return w.lingering(func() { h.late -= by })
}

func (w *world) hideReplica() func() {
	s := w.anySite()
	w.trace(s.host, "is hidden")
	var heals []func()
	for _, gateway := range w.gatewayHosts {
		heals = append(heals, w.cut(s.host, gateway), w.cut(gateway, s.host))
	}
	return w.lingering(func() {
		for _, heal := range heals {
			heal()
		}
	})
}

// ping keeps pinging one replica, as package leaderclient does. A ping that is a second overdue is given up with its connection.
func (u *leaderClient) ping(s *site) {
	w := u.world
	var delay health.Gauge
	var due time.Duration
	var awaited *connection
	describe := func() health.Ping { return health.Ping{Delay: delay.Typical(), State: u.verdict.State(w.now)} }
	w.every(u.process, 10*ms, func() {
		if awaited != nil && w.now-due > time.Second {
			awaited.down.broken, awaited = true, nil
		}
		if w.now < due || awaited != nil {
			return
		}
		r, sent := s.replica, max(due+10*ms, w.now-health.PingEvery) // The ticks themselves are no delay.
		conn := w.connect(u.process, r.process)
		awaited, due = &conn, w.now
		conn.up.send(func() {
			r.gateways.Hear(w.now, u.gateway, describe())
			reach := r.gateways.Reach(w.now)
			conn.down.send(func() {
				delay.Add(w.now - min(sent, due))
				awaited, due = nil, w.now+health.Pause(w.rand.Float64())
				if leader := u.ordered.peerLink; leader != nil && leader.replica == r {
					u.verdict.JudgeGateway(w.now, describe(), reach)
				}
			})
		})
	})
}

func (u *leaderClient) health() (health.Verdict, time.Duration) {
	if u.verdict.State(u.world.now) == health.Sick {
		u.world.count("gateway: said that it was sick")
	}
	return u.verdict, u.world.now
}
