package sim

import (
	"slices"
	"sync"
	"time"
)

// fault breaks something, and returns what mends it, or nil if there was nothing to break.
type fault struct {
	name   string
	inject func(w *world) (mend func())
	// mild faults do not touch a worker or its way to the leader, so they must cost no lease.
	mild bool
}

var faults = []fault{
	{"replica loses power", func(w *world) func() { return w.powerOff(w.anySite()) }, true},
	{"all replicas lose power", func(w *world) func() { return w.powerOff(w.anyGroups()...) }, true},
	{"replica stops gracefully", (*world).stopReplica, true},
	{"replica returns with an empty disk", func(w *world) func() { return w.swapDisk(func(*site) *disk { return newDisk(w.plan) }) }, true},
	{"replica returns with an old disk", func(w *world) func() { return w.swapDisk(func(s *site) *disk { return s.backup.image() }) }, true},
	{"replica pauses", func(w *world) func() { return w.pause(w.anySite().host) }, true},
	{"disk is slow", (*world).slowDisk, false},
	{"gateway is killed", (*world).killGateway, false},
	{"gateway pauses", func(w *world) func() { return w.pause(pick(w.dice, w.gatewayHosts...)) }, false},
	{"gateway pauses with a seal in hand", (*world).strandSeals, false},
	{"gateway loses its connection", (*world).dropLeaderClient, true},
	{"gateway's connection flaps", func(w *world) func() { return w.flap(w.dropLeaderClient) }, false},
	{"worker is killed", (*world).killWorker, false},
	{"worker pauses", func(w *world) func() { return w.pause(pick(w.dice, w.workerHosts...)) }, false},
	{"worker changes gateway", (*world).moveWorker, false},
	{"worker's stream flaps", func(w *world) func() { return w.flap(w.moveWorker) }, false},
	{"partition", func(w *world) func() { return w.partition(true) }, false},
	{"one-way partition", func(w *world) func() { return w.partition(false) }, false},
	{"clock jumps", (*world).jumpClock, true},
	{"service is down", (*world).serviceOutage, true},
}

func faultNamed(name string) fault {
	all := slices.Concat(faults, sickFaults)
	return all[slices.IndexFunc(all, func(f fault) bool { return f.name == name })]
}

func (w *world) stormy() bool { return w.stormStarted && w.now < w.stormEnd }

// wreak injects faults until the storm is over.
func (w *world) wreak() {
	if !w.stormy() || len(w.plan.Faults) == 0 {
		return
	}
	if s := w.anySite(); w.chance(0.3) {
		s.backup = s.disk.image()
	}
	f := faultNamed(pick(w.dice, w.plan.Faults...))
	w.trace(nil, "fault: %s", f.name)
	if mend := f.inject(w); mend != nil {
		w.count("fault: " + f.name)
		w.broken, w.harsh = w.broken+1, w.harsh || !f.mild
		w.after(nil, w.upTo(pick(w.dice, 50*ms, time.Second, time.Second, 4500*ms)), func() {
			w.trace(nil, "mended: %s", f.name)
			w.broken--
			mend()
		})
	}
	w.after(nil, w.upTo(w.plan.FaultGap), w.wreak)
}

// anySite prefers the leader.
func (w *world) anySite() *site {
	sites := w.anyGroup().sites
	if i := slices.IndexFunc(sites, (*site).leads); i >= 0 && w.chance(0.4) {
		return sites[i]
	}
	return pick(w.dice, sites...)
}

func (s *site) leads() bool { return !s.replica.dead && s.replica.status.Leading }

func (w *world) powerOff(sites ...*site) (mend func()) {
	var off []*site
	for _, s := range sites {
		if !s.replica.dead {
			w.trace(s.host, "goes down")
			s.replica.crash()
			off = append(off, s)
		}
	}
	if off == nil {
		return nil
	}
	return func() {
		for _, s := range off {
			w.after(nil, w.upTo(100*ms), func() { w.startReplica(s) })
		}
	}
}

// stopReplica hands over, and lets the peers see its connections close.
func (w *world) stopReplica() func() {
	s := w.anySite()
	r := s.replica
	if !r.running() {
		return nil
	}
	r.node.Stop()
	r.dispatch()
	return func() {
		if r.dead {
			return
		}
		w.powerOff(s)()
		for _, peer := range s.group.sites {
			other := peer.replica
			other.later(w.latency(), func() { other.node.Lost(s.id) })
		}
	}
}

// swapDisk takes data from only a minority at a time: no cluster survives more.
func (w *world) swapDisk(other func(*site) *disk) func() {
	s, amnesic := w.anySite(), 1
	for _, peer := range s.group.sites {
		if peer != s && peer.amnesic {
			amnesic++
		}
	}
	if s.replica.dead || amnesic > len(s.group.sites)/2 {
		return nil
	}
	mend := w.powerOff(s)
	s.disk, s.amnesic = other(s), true
	return mend
}

func (w *world) slowDisk() func() {
	s := w.anySite()
	s.slow++
	return func() { s.slow-- }
}

// pause stops a process, which then meets all that it missed in any order.
func (w *world) pause(h *host) func() {
	p := h.process
	if !p.running() {
		return nil
	}
	w.trace(h, "pauses")
	p.paused = true
	return func() {
		for _, do := range p.missed {
			w.after(p, w.upTo(ms), do)
		}
		p.paused, p.missed = false, nil
	}
}

// strandSeals pauses one gateway after another as it is about to send a seal, and wakes it
// just as the attempt has resumed elsewhere. A pause at random almost never ends in that moment.
func (w *world) strandSeals() func() {
	if w.onSeal != nil || len(w.fronts) == 1 {
		return nil
	}
	var wake func() // nil while no gateway is paused
	w.onSeal = func(u *leaderClient, t *attempt) {
		if wake != nil {
			return
		}
		w.count("gateway: paused with a seal in hand")
		u.ordered.hangUp()
		resume := w.pause(u.host)
		wake = sync.OnceFunc(func() {
			w.after(u.process, 0, u.watch) // before it sees that the worker has left
			resume()
			wake = nil
		})
		t.onResume = wake
		w.after(t.process, 0, t.move)
	}
	return func() {
		if w.onSeal = nil; wake != nil {
			wake()
		}
	}
}

func (w *world) killGateway() func() {
	i := w.rand.IntN(len(w.fronts))
	if w.fronts[i].dead {
		return nil
	}
	w.trace(w.gatewayHosts[i], "is killed")
	w.kill(w.fronts[i].process)
	return func() { w.startGateway(i) }
}

// killWorker leaves its stream open until its host is back to reset it.
func (w *world) killWorker() func() {
	i := w.rand.IntN(len(w.workers))
	k := w.workers[i]
	if k.dead {
		return nil
	}
	w.trace(k.host, "is killed")
	w.kill(k.process)
	return func() {
		if s := k.stream; s != nil {
			w.after(s.session.process, 0, s.session.close)
		}
		w.startWorker(i)
	}
}

func (w *world) dropLeaderClient() func() {
	f := w.anyClient()
	if !f.running() {
		return nil
	}
	f.ordered.hangUp()
	if w.chance(0.5) {
		f.urgent.hangUp()
	}
	w.after(f.process, w.latency(), f.watch)
	return func() {}
}

// flap repeats a fault that needs no mending, about as often as a round trip takes.
func (w *world) flap(inject func() func()) func() {
	period, mended := pick(w.dice, 10*ms, 50*ms, 300*ms), false
	var again func()
	again = func() {
		if !mended && w.stormy() {
			inject()
			w.after(nil, w.upTo(period), again)
		}
	}
	again()
	return func() { mended = true }
}

func (w *world) moveWorker() func() {
	k := pick(w.dice, w.workers...)
	if !k.running() {
		return nil
	}
	k.move()
	return func() {}
}

// partition parts some hosts from the rest. A replica is always among them, or a gateway.
func (w *world) partition(bothWays bool) func() {
	apart := append(some(w.dice, pick(w.dice, 0, 0.3), w.hosts), pick(w.dice, w.anySite().host, pick(w.dice, w.gatewayHosts...)))
	outward := w.chance(0.5)
	var heals []func()
	for _, inside := range apart {
		w.trace(inside, "is cut off")
		for _, outside := range w.hosts {
			if slices.Contains(apart, outside) {
				continue
			}
			if bothWays || outward {
				heals = append(heals, w.cut(inside, outside))
			}
			if bothWays || !outward {
				heals = append(heals, w.cut(outside, inside))
			}
		}
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

func (w *world) jumpClock() func() {
	h := pick(w.dice, w.anySite().host, pick(w.dice, w.gatewayHosts...))
	if h.skew = w.drawSkew(); w.plan.WildClocks {
		h.skew = w.upTo(10*time.Second) - 5*time.Second
	}
	w.trace(h, "its clock is off by %v", h.skew)
	return func() { h.skew = w.drawSkew() }
}

// drawSkew keeps any two clocks within clockError.
func (w *world) drawSkew() time.Duration { return w.upTo(clockError) - clockError/2 }

func (w *world) serviceOutage() func() {
	s := w.services[w.catalog.Tools[pick(w.dice, w.plan.Tools...)].Service.Name]
	if s == nil { // the tool is an embedded collection's
		s = w.services["store"]
	}
	s.outages++
	return func() { s.outages-- }
}
