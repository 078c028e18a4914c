package core_test

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/fnv"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"sluice/internal/replica/core"
	"sluice/internal/replica/health"
	"sluice/internal/replica/replicatest"
	"sluice/internal/transport/wire"
)

const step, slowTask = 5 * time.Millisecond, 500 * time.Millisecond

// disk is a replica's durable state, in memory.
type disk struct {
	promise    core.Promise
	base       core.Position
	entries    []*pb.Entry
	checkpoint image
}

type image struct {
	at   core.Position
	rows map[string][]byte // never changed in place
}

func (d *disk) Get(key []byte) []byte             { return bytes.Clone(d.checkpoint.rows[string(key)]) }
func (d *disk) Scan([]byte, func([]byte, []byte)) { panic("the test machine does not scan") }

func (d *disk) ScanFrom(_, _ []byte, _ func([]byte, []byte) bool) { panic("nor from a key") }

func (d *disk) Read(index uint64) ([]*pb.Entry, error) { return d.entries[index-d.base.Index-1:], nil }

func (d *disk) write(w *core.Write) {
	if w.Reset {
		d.base, d.entries = w.Prev, nil
	}
	d.promise, d.entries = w.Promise, slices.Concat(d.entries[:w.Prev.Index-d.base.Index], w.Entries)
	if cut := int(w.Compact - d.base.Index); w.Compact > d.base.Index {
		d.base, d.entries = core.PositionOf(d.entries[cut-1]), d.entries[cut:]
	}
}

func (d *disk) save(c *core.Checkpoint) {
	rows := map[string][]byte{}
	maps.Copy(rows, d.checkpoint.rows)
	for _, chunk := range c.Rows {
		_ = chunk.Each(func(key, value []byte) error { rows[string(key)] = value; return nil })
	}
	d.checkpoint = image{c.At, rows}
}

type member struct {
	id, boot     uint64
	disk, backup disk
	node         *core.Node // nil while it is down
	applier      *core.Applier
	write        *core.Write
	task         *core.Task
	incoming     image
	snapshots    int
	diskStuck    bool
	machineStuck bool
	machineSlow  bool          // it finishes a task only every slowTask
	diskSlow     bool          // likewise
	hidden       bool          // from the gateways
	ping, late   time.Duration // from the gateways, and to the other replicas
	busy         time.Duration // the percentage of its time that the load's entries take, were it never full
	worked       time.Duration
}

type packet struct {
	core.Message
	due  time.Duration
	rows map[string][]byte
}

// world runs three Nodes on a simulated clock and network. It fails the test if
// a term has two leaders, or two replicas apply different entries at one index.
type world struct {
	t        testing.TB
	rand     *rand.Rand
	limits   core.Limits
	now      time.Duration
	members  []*member
	packets  []packet
	cut      map[[2]uint64]bool
	chaos    bool          // packets are lost, repeated and delayed, and disks are slow
	recorded []packet      // while recording
	loadPing time.Duration // is added to the ping of whoever leads
	loadBusy time.Duration // and this to its busy
	record   uint64        // whose packets

	leaders map[uint64]uint64
	applied map[uint64]*pb.Entry
	names   int
	acked   map[string]uint64
	trace   uint64 // a hash of every packet
	lent    int
}

func newWorld(t testing.TB, seed uint64) *world {
	return &world{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)),
		limits: core.Limits{
			Unapplied: 4 << 10, Lag: 16 << 10, Hot: 1 << 10, Tail: 4 << 10, MaxTail: 64 << 10,
			Message: 1 << 10, CheckpointBytes: 4 << 10, CheckpointTime: 5 * time.Second,
		},
		members: []*member{{id: 1}, {id: 2}, {id: 3}},
		cut:     map[[2]uint64]bool{}, leaders: map[uint64]uint64{}, applied: map[uint64]*pb.Entry{}, acked: map[string]uint64{},
	}
}

func (w *world) start(m *member, found, trust bool) {
	recovered := core.Recovered{Promise: m.disk.promise, Base: m.disk.base}
	for _, e := range m.disk.entries {
		recovered.Entries = append(recovered.Entries, core.Stub{Term: e.GetTerm(), Size: len(e.Data)})
	}
	node, err := core.NewNode(core.Config{
		ID: m.id, Voters: []uint64{1, 2, 3}, Found: found, TrustDisk: trust, Limits: w.limits, Rand: w.rand,
		Logger: slog.New(slog.DiscardHandler), Log: recovered, Reader: &m.disk, Checkpoint: m.disk.checkpoint.at,
	})
	if err != nil {
		w.t.Fatal(err)
	}
	m.node, m.write, m.task, m.boot, m.worked = node, nil, nil, 0, 0
	w.load(m)
}

func (w *world) load(m *member) {
	m.applier = core.NewApplier(replicatest.Load(&m.disk), m.disk.checkpoint.at, w.limits)
}

func (w *world) sometimes(percent int) bool { return w.chaos && w.rand.IntN(100) < percent }

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += step
		packets := w.packets
		w.packets = nil
		for _, p := range packets {
			w.deliver(p)
		}
		for _, m := range w.members {
			if m.node != nil {
				w.work(m)
			}
		}
	}
}

func (w *world) deliver(p packet) {
	if p.due > w.now {
		w.packets = append(w.packets, p)
		return
	}
	from, to := w.members[p.From-1], w.members[p.To-1]
	arrives := to.node != nil && !w.cut[[2]uint64{p.From, p.To}] && !w.sometimes(3)
	if !p.IsSnapshot() {
		if arrives {
			to.node.Step(p.Message)
		}
		return
	}
	if arrives = arrives && to.node.Offer(p.Message); arrives {
		to.incoming = image{p.SnapshotAt(), p.rows}
	}
	if from.node != nil && from.boot == p.Boot {
		from.node.SnapshotSent(p.To, arrives)
	}
}

func (w *world) work(m *member) {
	if m.write != nil && !m.diskStuck && (!m.diskSlow || w.now%slowTask == 0) && !w.sometimes(50) {
		m.disk.write(m.write)
		m.write = nil
		m.node.Written()
	}
	if m.task != nil && !m.machineStuck && (!m.machineSlow || w.now%slowTask == 0) && !w.sometimes(30) {
		w.apply(m)
	}
	if w.now%core.TickEvery == 0 {
		m.node.Reached(w.reach(m))
		m.node.Worked(w.addWork(m))
		m.node.Tick(core.Time{Mono: w.now})
	}
	work := m.node.Work()
	m.write, m.task = cmp.Or(work.Write, m.write), cmp.Or(work.Task, m.task)
	for _, message := range work.Messages {
		w.send(m, message)
	}
	if s := m.node.Status(); s.Leader == m.id {
		if other := w.leaders[s.Term]; other != 0 && other != m.id {
			w.t.Fatalf("term %d is led by %d and %d", s.Term, other, m.id)
		}
		w.leaders[s.Term] = m.id
	}
}

// addWork lets a tick pass. A full leader slows the log down for all, and a machine that is stuck does nothing.
func (w *world) addWork(m *member) time.Duration {
	own, full := m.busy, time.Duration(100)
	for _, other := range w.members {
		if other.node == nil || !other.node.Status().Leading {
			continue
		}
		full = max(full, other.busy+w.loadBusy)
		if other == m {
			own += w.loadBusy
		}
	}
	if !m.machineStuck {
		m.worked += core.TickEvery * min(own, full) / full
	}
	return m.worked
}

func (w *world) reach(m *member) health.Reach {
	switch {
	case m.hidden:
		return health.Reach{}
	case m.node.Status().Leading:
		return health.Reach{Gateways: 2, Delay: m.ping + w.loadPing}
	}
	return health.Reach{Gateways: 2, Delay: m.ping}
}

func (w *world) send(from *member, message core.Message) {
	from.boot = message.Boot
	if message.IsSnapshot() {
		message = message.WithSnapshotAt(from.disk.checkpoint.at)
	}
	encoded := message.Append(nil)
	hash := fnv.New64()
	_, _ = fmt.Fprint(hash, w.trace, string(encoded))
	w.trace = hash.Sum64()
	message, err := core.ParseMessage(encoded)
	if err != nil {
		w.t.Fatal(err)
	}
	if message.Hello != nil && message.Raft != nil {
		w.lent++
	}
	p := packet{Message: message, due: w.now + from.late, rows: from.disk.checkpoint.rows}
	if from.id == w.record {
		w.recorded = append(w.recorded, p)
		return
	}
	if w.sometimes(5) && !p.IsSnapshot() {
		w.packets = append(w.packets, packet{Message: message, due: w.now + time.Duration(w.rand.Int64N(int64(3*time.Second)))})
	}
	if w.sometimes(20) {
		p.due = w.now + time.Duration(w.rand.Int64N(int64(60*time.Millisecond)))
	}
	w.packets = append(w.packets, p)
}

func (w *world) apply(m *member) {
	task := m.task
	if m.task = nil; task.Install {
		m.disk.checkpoint = m.incoming
		m.snapshots++
		w.load(m)
	}
	for _, e := range task.Entries {
		if other := w.applied[e.GetIndex()]; other != nil && (other.GetTerm() != e.GetTerm() || !bytes.Equal(other.Data, e.Data)) {
			w.t.Fatalf("replica %d applies %v where %v was applied", m.id, core.PositionOf(e), core.PositionOf(other))
		}
		w.applied[e.GetIndex()] = e
	}
	m.node.Applied(m.applier.Apply(task, func(_ uint64, r *wire.Reply) { w.acked[fmt.Sprint(r.Id)] = r.Position }))
	for m.applier.Busy() {
		if c := m.applier.Step(); c != nil {
			m.disk.save(c)
			m.applier.Saved()
			m.node.Checkpointed(c.At)
		}
	}
}

// propose offers one command to whoever claims to lead, and reports whether it was taken.
func (w *world) propose() (taken bool) {
	for _, m := range w.members {
		if m.node == nil || !m.node.Status().Leading || !m.node.Room(false) {
			continue
		}
		w.names++
		c := replicatest.Number(fmt.Sprint(w.names))
		c.Id = uint64(w.names)
		encoded, _ := core.EncodeCommand(c)
		if err := m.node.Propose(core.Time{Mono: w.now}, []core.Batch{{Gateway: 1, Commands: encoded}}); err != nil {
			w.t.Fatal(err)
		}
		taken = true
	}
	return taken
}

// missing counts the acknowledged commands that a replica has not applied.
func (w *world) missing(m *member) (count int) {
	for name, number := range w.acked {
		if m.applier.Query(replicatest.Peek(name)).Position != number {
			count++
		}
	}
	return count
}
