package sim

import (
	"context"
	"time"

	"sluice/api"
)

const (
	heartbeatEvery = 250 * ms
	silentBeats    = 4
)

// worker is one run of a process that uses the SDK. It keeps a lease, and changes gateway when that falls silent.
type worker struct {
	*process
	world     *world
	lease     uint64
	clockUs   int64
	stream    *stream // nil between gateways
	confirmed bool    // a heartbeat was answered on the stream, so attempts may use it
	silent    int
}

type stream struct {
	connection
	session    *session
	notes      []*api.Note // that wait for the next message
	backlogged bool        // as the last heartbeat was told
}

// startWorker also takes up whatever the host's last process left unfinished, as its callers would.
func (w *world) startWorker(i int) {
	k := &worker{process: w.workerHosts[i].boot(), world: w}
	w.workers[i] = k
	w.every(k.process, heartbeatEvery, k.tick)
	if w.plan.Submitted.Slots > 0 {
		w.spawn(k.process, k.keepTaking)
	}
	for _, flow := range w.workflows {
		if flow.worker == i && !flow.done {
			k.run(flow)
		}
	}
}

func (k *worker) tick() {
	if k.silent++; k.stream == nil || k.silent >= silentBeats || k.stream.session.dead && k.world.chance(0.5) {
		k.move()
	} else if k.lease != 0 {
		k.heartbeat()
	}
}

func (k *worker) move() {
	w := k.world
	if s := k.stream; s != nil {
		s.down.broken = true
		s.up.send(s.session.close)
	}
	k.stream, k.confirmed, k.silent = nil, false, 0
	w.wakeAll(k.process)
	first := w.rand.IntN(len(w.fronts))
	for i := range w.fronts {
		if f := w.fronts[(first+i)%len(w.fronts)]; f.gateway != nil && k.talks(f.process) {
			w.trace(k.host, "moves to %s", f.name)
			k.stream = &stream{connection: w.connect(k.process, f.process), session: f.newSession()}
			k.heartbeat()
			return
		}
	}
}

func (k *worker) heartbeat() {
	s, h := k.stream, &api.Heartbeat{Lease: k.lease, Worker: k.name, ClockUs: k.clockUs}
	k.world.audit.heartbeat(k.lease)
	defer s.sendNotes()
	s.up.send(func() {
		s.session.heartbeat(heartbeat{h, func(lease *api.Lease, err error) {
			s.down.send(func() { k.confirm(h, lease, respond(response{}, err).err) })
		}})
	})
}

func (k *worker) confirm(h *api.Heartbeat, lease *api.Lease, err *api.Error) {
	switch {
	case h.Lease != k.lease:
	case lease.GetMove() && k.confirmed && k.world.chance(0.5): // An SDK is gentler: its attempts move only when that leaves no call in doubt.
		k.world.count("worker: left a slow gateway")
		k.clockUs = max(k.clockUs, lease.ClockUs)
		k.move()
	case err == nil:
		k.lease, k.clockUs, k.silent = lease.Id, max(k.clockUs, lease.ClockUs), 0
		k.stream.backlogged = lease.Backlogged
		if !k.confirmed {
			k.confirmed = true
			k.heartbeat() // the one just answered was dated before the outage
			k.world.wakeAll(k.process)
		}
	case err.Code == api.Error_LEASE_LOST:
		k.world.promises.leaseLost(k)
		k.lease, k.silent, k.confirmed = 0, 0, false
		k.heartbeat()
	}
}

func (k *worker) awaitStream() *stream {
	_ = k.world.await(context.Background(), func() bool { return k.confirmed })
	return k.stream
}

// ask has a request served at the other end of s. It gives up when the worker leaves s, or when ctx ends.
func (k *worker) ask(ctx context.Context, s *stream, serve func(*session) response) (r *response) {
	w, waiter := k.world, k.world.current
	s.sendNotes()
	s.serve(serve, func(served response) {
		r = &served
		w.wake(waiter)
	})
	_ = w.await(ctx, func() bool { return r != nil || k.stream != s })
	return r
}

// serve sends a request to the stream's other end, and hands its response to arrived.
func (s *stream) serve(request func(*session) response, arrived func(response)) {
	s.up.send(func() {
		s.session.world.spawn(s.session.process, func() {
			served := request(s.session)
			s.down.send(func() { arrived(served) })
		})
	})
}

func (k *worker) sleep(duration time.Duration) { _ = k.world.sleep(context.Background(), duration) }

// run races a workflow's branches.
func (k *worker) run(flow *workflow) {
	if flow.submitted != nil {
		k.world.spawn(k.process, func() { k.follow(flow) })
		return
	}
	left := flow.branches
	for range flow.branches {
		k.world.spawn(k.process, func() {
			for backoff := 50 * ms; !k.newAttempt(flow).play(); backoff = min(2*backoff, 2*time.Second) {
				k.sleep(k.world.upTo(backoff))
			}
			if left--; left == 0 {
				k.world.finish(flow)
			}
		})
	}
}
