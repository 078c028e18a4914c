package sim

import (
	"context"
	"time"
)

// dawn is the time of day at which every run starts.
var dawn = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// host is a machine, which outlives the processes on it.
type host struct {
	name    string
	skew    time.Duration // of its time of day
	late    time.Duration // added to all that it sends
	cutFrom map[*host]int // the faults that keep each other host's packets from it
	process *process      // its latest
}

func (w *world) newHost(name string) *host {
	h := &host{name: name, cutFrom: map[*host]int{}}
	w.hosts = append(w.hosts, h)
	return h
}

func (h *host) boot() *process {
	h.process = &process{host: h}
	return h.process
}

func (w *world) timeOn(h *host) time.Time { return dawn.Add(w.now + h.skew) }

func (h *host) reaches(other *host) bool { return other.cutFrom[h] == 0 }

// talks reports whether p could open a connection to other now.
func (p *process) talks(other *process) bool {
	return other.running() && p.reaches(other.host) && other.reaches(p.host)
}

// latency is that of one packet. In the storm a few take far longer.
func (w *world) latency() time.Duration {
	if w.stormy() && w.chance(w.plan.Stragglers) {
		return w.upTo(600 * time.Millisecond)
	}
	return w.upTo(w.plan.Latency)
}

// lag holds the current task up, in the storm of a seed that is lagging.
func (w *world) lag(ctx context.Context, limit time.Duration) {
	if w.plan.Lagging && w.stormy() {
		_ = w.sleep(ctx, w.upTo(limit))
	}
}

// datagram may be lost, repeated or overtaken.
func (w *world) datagram(from, to *process, deliver func()) {
	copies := 1
	if w.stormy() && w.chance(w.plan.Loss) {
		copies = 2 * w.rand.IntN(2)
	}
	for range copies {
		w.after(to, w.latency()+from.late, func() {
			if from.reaches(to.host) {
				deliver()
			}
		})
	}
}

// pipe is one direction of a connection. It delivers in order, and stalls while it is cut.
type pipe struct {
	world    *world
	from, to *process
	queue    []func()
	clearAt  time.Duration
	broken   bool
}

// connection is a client's link to a server.
type connection struct{ up, down *pipe }

func (w *world) connect(client, server *process) connection {
	return connection{&pipe{world: w, from: client, to: server}, &pipe{world: w, from: server, to: client}}
}

func (p *pipe) send(deliver func()) {
	w := p.world
	p.queue, p.clearAt = append(p.queue, deliver), max(p.clearAt, w.now+w.latency()+p.from.late)
	w.after(p.to, p.clearAt-w.now, p.arrive)
}

func (p *pipe) arrive() {
	switch {
	case p.broken:
	case !p.from.reaches(p.to.host):
		p.world.stalled = append(p.world.stalled, p)
	default:
		deliver := p.queue[0]
		p.queue = p.queue[1:]
		deliver()
	}
}

// cut drops what one host sends to another, until the returned function is called.
func (w *world) cut(from, to *host) (heal func()) {
	to.cutFrom[from]++
	return func() {
		to.cutFrom[from]--
		for _, p := range w.stalled {
			w.after(p.to, w.latency(), p.arrive)
		}
		w.stalled = nil
	}
}
