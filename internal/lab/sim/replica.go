package sim

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/replica/health"
	"sluice/internal/replica/mailbox"
	"sluice/internal/transport/wire"
)

const (
	tickEvery        = 25 * ms // coarser than core.TickEvery, which makes a seed cheaper
	snapshotPatience = 500 * ms
)

// site is a replica's machine and disk.
type site struct {
	*host
	group   *group
	id      uint64
	disk    *disk
	backup  *disk
	amnesic bool // its disk lost something, and it has not yet saved what it got back
	slow    int  // the faults that are slowing its disk
	replica *replica
}

// replica is one run of a replica: the shell that package replica puts around a core.Node.
type replica struct {
	*process
	world   *world
	site    *site
	started time.Duration
	node    *core.Node
	status  core.Status
	store   core.Store
	applier *core.Applier

	writing   *core.Write
	stepping  bool
	onErrand  bool
	incoming  *snapshot
	installed func()

	gateways  health.Gateways
	mailbox   mailbox.Box
	peerLinks map[sessionKey]*peerLink
	proposals []proposal
}

type sessionKey struct {
	gateway uint64
	urgent  bool
}

type proposal struct {
	from     *peerLink
	commands []byte
}

func (w *world) startReplica(s *site) {
	r := &replica{process: s.boot(), world: w, site: s, started: w.now, peerLinks: map[sessionKey]*peerLink{}}
	s.replica = r
	config := core.Config{
		ID: s.id, Found: true, Limits: w.plan.Limits, Logger: slog.New(slog.DiscardHandler),
		Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)),
	}
	for _, other := range s.group.sites {
		config.Voters = append(config.Voters, other.id)
	}
	r.store = s.disk.open(&config)
	var err error
	r.node, err = core.NewNode(config)
	must(err)
	r.load(config.Checkpoint)
	if config.Checkpoint.Index > 0 {
		w.count("replica: restarted from a checkpoint")
	}
	w.every(r.process, tickEvery, func() {
		r.node.Reached(r.gateways.Reach(w.now))
		r.node.Tick(r.time())
		r.dispatch()
	})
	if s.group.number > 0 {
		r.startCopier()
	}
}

// crash is a loss of power. The write under way may or may not have reached the disk.
func (r *replica) crash() {
	w, s := r.world, r.site
	if r.writing != nil && w.chance(0.5) {
		s.disk.write(r.writing)
	}
	w.kill(r.process)
	image := s.disk.image()
	s.disk.files.close()
	s.disk = image
}

func (r *replica) load(at core.Position) {
	r.applier = core.NewApplier(r.loadMachine(), at, r.world.plan.Limits)
}

func (r *replica) time() core.Time {
	return core.Time{Mono: r.world.now - r.started, WallMs: r.world.timeOn(r.host).UnixMilli()}
}

// later runs an event, and then whatever work it gave the node.
func (r *replica) later(delay time.Duration, event func()) {
	r.world.after(r.process, delay, func() {
		event()
		r.dispatch()
	})
}

func (r *replica) diskTime() time.Duration {
	if r.site.slow > 0 {
		return r.world.upTo(1500 * ms)
	}
	return r.world.upTo(r.world.plan.Disk)
}

func (r *replica) dispatch() {
	r.publish()
	r.propose()
	work := r.node.Work()
	for _, m := range work.Messages {
		r.send(m)
	}
	if work.Write != nil {
		r.write(work.Write)
	}
	if work.Task != nil {
		r.later(r.world.upTo(r.world.plan.Latency)/4, func() { r.run(work.Task) })
	}
}

func (r *replica) publish() {
	old := r.status
	if r.status = r.node.Status(); r.status.Leading != old.Leading || r.status.Term != old.Term {
		r.world.trace(r.host, "%+v", r.status)
		clear(r.peerLinks)
		if r.status.Yields > old.Yields {
			r.world.count("replica: handed over for being sick")
		}
		if r.status.Leading {
			r.world.count("replica: became leader")
		}
	}
}

func (r *replica) write(w *core.Write) {
	r.writing = w
	caughtUp := r.status.CaughtUp
	r.later(r.diskTime(), func() {
		r.site.disk.write(w)
		if r.writing = nil; caughtUp && r.site.amnesic {
			r.site.amnesic = false
			r.world.count("replica: caught up after losing data")
		}
		r.node.Written()
	})
}

func (r *replica) send(m core.Message) {
	w, to := r.world, r.site.group.sites[m.To-1].replica
	if m.Hello != nil && m.Raft != nil {
		w.count("replica: lent its log while nobody led")
	}
	if m.IsSnapshot() {
		r.sendSnapshot(to, m)
		return
	}
	if w.plan.Files {
		var err error
		m, err = core.ParseMessage(m.Append(nil))
		must(err)
	}
	w.datagram(r.process, to.process, func() {
		to.node.Step(m)
		to.dispatch()
	})
}

func (r *replica) sendSnapshot(to *replica, m core.Message) {
	s, over := r.site.disk.export(), false
	end := func(installed bool) {
		if !over {
			over = true
			r.node.SnapshotSent(m.To, installed)
		}
	}
	r.later(snapshotPatience, func() { end(false) })
	to.later(r.world.latency()+r.diskTime(), func() {
		if r.reaches(to.host) && to.incoming == nil && to.node.Offer(m.WithSnapshotAt(s.at)) {
			to.incoming, to.installed = &s, func() { r.later(r.world.latency(), func() { end(true) }) }
		}
	})
}

func (r *replica) run(task *core.Task) {
	if task.Install && r.applier.Saving() {
		r.later(r.diskTime(), func() { r.run(task) })
		return
	}
	if task.Install {
		r.install()
	}
	for i := range task.Entries {
		r.site.group.audit.apply(r, task, i)
	}
	at := r.applier.Apply(&core.Task{}, nil)
	r.later(0, func() { r.node.Applied(at) })
	r.checkpoint()
	r.startErrand()
}

func (r *replica) install() {
	r.world.trace(r.host, "installs a snapshot at %v", r.incoming.at)
	r.world.count("replica: installed a snapshot")
	r.site.disk.install(*r.incoming)
	r.load(r.incoming.at)
	r.incoming = nil
	r.installed()
}

func (r *replica) checkpoint() {
	if r.stepping || !r.applier.Busy() {
		return
	}
	r.stepping = true
	r.world.after(r.process, r.world.upTo(10*ms), func() {
		r.stepping = false
		if c := r.applier.Step(); c != nil {
			r.later(r.diskTime(), func() { r.save(c) })
		}
		r.checkpoint()
	})
}

func (r *replica) save(c *core.Checkpoint) {
	r.site.disk.save(c)
	r.site.group.audit.compareRows(r)
	r.later(r.diskTime(), func() {
		r.applier.Saved()
		r.node.Checkpointed(c.At)
	})
}

func (r *replica) serves(s *peerLink) bool { return r.peerLinks[s.sessionKey] == s }

func (r *replica) take(p proposal) {
	r.proposals = append(r.proposals, p)
	r.later(r.world.upTo(r.world.plan.Latency), func() {})
}

// propose logs what is waiting as one entry, as far as there is room.
func (r *replica) propose() {
	var batches []core.Batch
	r.proposals = slices.DeleteFunc(r.proposals, func(p proposal) bool {
		if !r.serves(p.from) {
			return true
		}
		if !r.node.Room(p.from.urgent) {
			return false
		}
		batches = append(batches, core.Batch{Gateway: p.from.gateway, Commands: p.commands})
		return true
	})
	if len(batches) > 0 && r.node.Propose(r.time(), batches) != nil {
		clear(r.peerLinks)
	}
}

func (r *replica) reply(gateway uint64, reply *wire.Reply) {
	if s := r.peerLinks[sessionKey{gateway, isUrgent(reply.Id)}]; s != nil {
		s.reply(reply)
	}
}
