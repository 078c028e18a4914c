package sim

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// logAudit follows a group's committed log with a machine of its own, which never restarts.
// Every replica must apply the same entries, give the same replies and save the same rows.
type logAudit struct {
	world    *world
	group    *group
	observer observer
	applier  *core.Applier
	machine  stateMachine
	log      []audited // from index 1
	rows     history
	buffer   []byte
	overflow overflowAudit
}

// observer is told of each entry at the moment that it is first applied.
type observer interface {
	applying(e *pb.Entry)
	observe(reply *wire.Reply)
	applied()
}

func newLogAudit(w *world, g *group) *logAudit {
	a := &logAudit{world: w, group: g, rows: history{}, overflow: newOverflowAudit()}
	a.machine = g.load(a.rows)
	a.applier = core.NewApplier(a.machine, core.Position{}, core.Limits{}) // a checkpoint is always due
	return a
}

type audited struct {
	entry   *pb.Entry
	replies uint64
}

// history is every value that each row has had, and serves as the machine's store.
type history map[string][]version

type version struct {
	index uint64
	value []byte
}

func (h history) Get(key []byte) []byte { return h.at(string(key), ^uint64(0)) }

func (h history) Scan(prefix []byte, visit func(key, value []byte)) {
	h.latest(prefix).Scan(prefix, visit)
}

func (h history) ScanFrom(prefix, from []byte, visit func(key, value []byte) bool) {
	h.latest(prefix).ScanFrom(prefix, from, visit)
}

func (h history) latest(prefix []byte) table.Memory {
	latest := table.Memory{}
	for key := range h {
		if strings.HasPrefix(key, string(prefix)) {
			latest.Put([]byte(key), h.Get([]byte(key)))
		}
	}
	return latest
}

func (h history) at(key string, index uint64) []byte {
	versions := h[key]
	if n := sort.Search(len(versions), func(i int) bool { return versions[i].index > index }); n > 0 {
		return versions[n-1].value
	}
	return nil
}

// apply has a replica apply one of a task's entries.
func (a *logAudit) apply(r *replica, task *core.Task, i int) {
	e := task.Entries[i]
	if e.GetIndex() == uint64(len(a.log)+1) {
		a.commit(e)
	}
	want := a.log[e.GetIndex()-1]
	if e.GetTerm() != want.entry.GetTerm() || !bytes.Equal(e.Data, want.entry.Data) {
		a.world.fail("%s applies %v where %v was committed", r.name, core.PositionOf(e), core.PositionOf(want.entry))
	}
	var replies uint64
	r.applier.Apply(&core.Task{Entries: task.Entries[i : i+1], Leading: true}, func(gateway uint64, reply *wire.Reply) {
		if replies = a.digest(replies+gateway, reply); task.Leading {
			r.reply(gateway, reply)
		}
	})
	if replies != want.replies {
		a.world.fail("%s replies differently to entry %d than a machine that never restarted", r.name, e.GetIndex())
	}
}

func (a *logAudit) digest(before uint64, reply *wire.Reply) uint64 {
	size := reply.SizeVT()
	a.buffer = slices.Grow(a.buffer[:0], size)[:size]
	_, err := reply.MarshalToSizedBufferVT(a.buffer)
	must(err)
	return before*31 + xxhash.Sum64(a.buffer)
}

// commit takes an entry that is about to be applied for the first time.
func (a *logAudit) commit(e *pb.Entry) {
	a.checkMajority(core.PositionOf(e))
	a.traceEntry(e)
	a.observer.applying(e)
	a.overflow.applying(a.world, e)
	var replies uint64
	a.applier.Apply(&core.Task{Entries: []*pb.Entry{e}, Leading: true}, func(gateway uint64, reply *wire.Reply) {
		replies = a.digest(replies+gateway, reply)
		a.note(gateway, reply)
		a.overflow.observe(a.world, gateway, reply)
		a.observer.observe(reply)
	})
	a.log = append(a.log, audited{e, replies})
	c := a.applier.Step()
	for c == nil {
		c = a.applier.Step()
	}
	eachRow(c.Rows, func(key, value []byte) {
		a.rows[string(key)] = append(a.rows[string(key)], version{e.GetIndex(), value})
		if key[0] == recordCachePage && value == nil {
			a.world.count("log: a page of the record cache expired")
		}
	})
	a.applier.Saved()
	a.observer.applied()
}

func (a *logAudit) checkMajority(p core.Position) {
	holders := 0
	for _, s := range a.group.sites {
		if s.disk.holds(p) || s.amnesic { // which may have held it
			holders++
		}
	}
	if holders <= len(a.group.sites)/2 {
		a.world.fail("entry %v is applied while it is on only %d disks", p, holders)
	}
}

// asked notes a query that a replica answered without logging it.
func (a *logAudit) asked(r *replica, q *wire.Query, reply *wire.Reply) {
	if q.GetPull() == nil {
		a.world.traceMessage("%s is asked %s: %s", r.name, q, reply)
	}
	if a.log[len(a.log)-1].entry.GetTerm() > r.status.Term {
		a.world.count("replica: answered a query after it was deposed")
	}
}

func (a *logAudit) traceEntry(e *pb.Entry) {
	if a.world.tracer == nil {
		return
	}
	entry := new(wire.Entry)
	must(entry.UnmarshalVT(e.Data))
	for _, batch := range entry.Batches {
		for _, c := range batch.Commands {
			if c.GetChunks() != nil {
				a.world.trace(nil, "%s log %d: %s", a.group.name, e.GetIndex(), describeChunks(c.GetChunks()))
			} else if c.GetHeartbeatBatch() == nil {
				a.world.traceMessage("%s log %d from %x/%d: %s", a.group.name, e.GetIndex(), batch.Gateway>>48, c.Id, c)
			}
		}
	}
}

// compareRows checks the checkpoint that a replica has just saved.
func (a *logAudit) compareRows(r *replica) {
	at := r.site.disk.checkpoint.Index
	var differing []string
	for key := range a.rows {
		if !bytes.Equal(r.store.Get([]byte(key)), a.rows.at(key, at)) {
			differing = append(differing, key)
		}
	}
	for key := range r.site.disk.rows {
		if a.rows[key] == nil {
			differing = append(differing, key)
		}
	}
	if len(differing) > 0 {
		key := slices.Min(differing)
		a.world.fail("at index %d, row %q is %x on %s, and %x on a machine that never restarted", at, key, r.store.Get([]byte(key)), r.name, a.rows.at(key, at))
	}
}

func (a *logAudit) note(gateway uint64, reply *wire.Reply) {
	w := a.world
	if reply.Status == nil && reply.Received == nil {
		w.traceMessage("   reply to %x/%d: %s", gateway>>48, reply.Id, reply)
	}
	if slices.ContainsFunc(reply.Bases, (*wire.Base).GetDeferred) {
		w.count("log: a reader met deferred writes")
	}
	if changing := reply.Stale.GetChanging(); changing != nil && changing.WithinUs == 0 {
		w.count("log: a stale seal went back to its row's queue")
	} else if changing != nil {
		w.count("log: a successor was sent back to watch its row")
	}
	for _, job := range reply.Jobs {
		if len(job.GetEffects()) > 1 {
			w.count("log: a job of several effects")
		}
		if len(job.GetEffects()) > 0 && job.Effects[0].Grants > 1 {
			w.count("log: a job was given out again")
		}
		if len(job.GetEffects()) > 0 && job.Effects[0].Record != "" {
			w.count(fmt.Sprintf("log: a load for deferred writes, in an added home: %t", job.Home != 0))
		}
	}
}
