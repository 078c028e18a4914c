package sim

import (
	"bytes"
	"fmt"
	"maps"

	pb "go.etcd.io/raft/v3/raftpb"

	"sluice/internal/replica/core"
	"sluice/internal/txn"
	"sluice/internal/txn/home"
	"sluice/internal/txn/table"
)

// A restore loses commits, and no promise survives that. So it comes last, when all else has settled: one more workflow buys
// two tickets while the carrier sells none, all groups are backed up, and some time later they are restored. The history that
// is lost may have rescued those purchases, or made them, but it has no commit and no operator's decision.

type restorePhase int

const (
	beforeRestore restorePhase = iota
	buying
	backedUp
	restored
)

// restoreStart is where the log of a restored group begins.
var restoreStart = core.Position{Term: 1, Index: 1}

func (w *world) buyBeforeRestore() {
	w.restoring, w.harsh, w.settleFrom = buying, true, w.now
	w.broken++
	w.services["carrier"].closures++
	flow := &workflow{id: fmt.Sprint("w", len(w.workflows)), branches: 1, judged: true}
	for i, name := range []string{"mail", w.plan.Holds.purchase(), w.plan.Holds.purchase()} {
		flow.steps = append(flow.steps, step{number: i, tool: toolNamed(name), n: 1})
	}
	w.workflows, w.unfinished, w.awaited = append(w.workflows, flow), w.unfinished+1, w.awaited+1
	w.workers[0].run(flow)
}

func (w *world) backUp() {
	w.trace(nil, "all groups are backed up")
	w.restoring = backedUp
	var backups []table.Memory
	for _, g := range w.groups {
		backups = append(backups, g.audit.rows.latest(nil))
	}
	takenMs := w.timeOn(w.sites[0].host).Add(-clockError).UnixMilli()
	w.after(nil, w.upTo(2*w.plan.Holds.Lifetime), func() { w.services["carrier"].closures-- })
	w.after(nil, w.upTo(2*w.plan.Holds.Lifetime), func() { w.restore(backups, takenMs) })
}

func (w *world) restore(backups []table.Memory, takenMs int64) {
	w.trace(nil, "all groups are restored")
	w.count("operator: restored a backup")
	w.restoring = restored
	w.broken--
	start := w.powerOff(w.sites...)
	for i, g := range w.groups {
		g.restore(backups[i], takenMs, w.timeOn(g.sites[0].host).UnixMilli())
	}
	start()
	for i, f := range w.fronts {
		w.kill(f.process)
		w.startGateway(i)
	}
	for i, k := range w.workers {
		w.kill(k.process)
		w.startWorker(i)
	}
}

// restore gives each replica the disk that replica.Restore would make, and starts the group's audit anew.
func (g *group) restore(rows table.Memory, takenMs, nowMs int64) {
	m := g.load(maps.Clone(rows))
	switch m := m.(type) {
	case *txn.Machine:
		m.Restore(takenMs, nowMs)
	case *home.Machine:
		m.Recover(takenMs, nowMs)
	}
	for m.StartCheckpoint(func(key, value []byte) { rows.Put(key, bytes.Clone(value)) }); !m.StepCheckpoint(1 << 20); {
	}
	promise := core.Promise{Cluster: uint64(nowMs) + uint64(g.number), Term: restoreStart.Term}
	for _, s := range g.sites {
		s.disk = &disk{promise: promise, base: restoreStart, checkpoint: restoreStart, rows: maps.Clone(rows)}
	}
	a := g.audit
	a.rows, a.log = history{}, []audited{{entry: &pb.Entry{}}}
	for key, value := range rows {
		a.rows[key] = []version{{restoreStart.Index, value}}
	}
	a.applier = core.NewApplier(g.load(a.rows), restoreStart, core.Limits{})
}
