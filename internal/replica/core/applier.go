package core

import (
	"time"

	"sluice/internal/transport/wire"
)

// Machine is the deterministic state machine that the log drives. All its
// methods are called by one goroutine at a time.
type Machine interface {
	// ApplyInParts applies one entry, which it borrows from a wire.Decoder. A reply is valid
	// only during the callback, which is nil on followers.
	ApplyInParts(e *wire.Entry, parts wire.Parts, reply func(gateway uint64, r *wire.Reply))
	// Query's reply is valid until the next call.
	Query(q *wire.Query) *wire.Reply
	// StartCheckpoint begins an image of what changed since the last checkpoint,
	// as of now. ApplyInParts may go on, and may itself call put. A nil value deletes.
	StartCheckpoint(put func(key, value []byte))
	// StepCheckpoint puts up to that many more rows.
	StepCheckpoint(rows int) (done bool)
	// CheckpointSaved says that the puts are visible through the Store.
	CheckpointSaved()
	// Sweep describes rows that any replica may delete, once the checkpoint that
	// has just started is saved. The function may be called from any goroutine.
	Sweep() (prefix []byte, expired func(value []byte) bool)
}

// Store is the last checkpoint.
type Store = interface {
	// Get returns nil if the key is absent. The caller owns the value.
	Get(key []byte) []byte
	// Scan visits rows in key order. The caller owns what it is given.
	Scan(prefix []byte, visit func(key, value []byte))
	// ScanFrom starts at a key, and goes on while visit returns true. What visit gets is valid only until it returns.
	ScanFrom(prefix, from []byte, visit func(key, value []byte) bool)
}

// Checkpoint is what changed since the previous one. It is saved all or nothing.
type Checkpoint struct {
	At          Position
	Span        time.Duration // since the previous one, by the log's clock
	Rows        Rows
	SweepPrefix []byte
	Expired     func(value []byte) bool // may be nil
	Probed      Probed
}

// rowsPerStep keeps a step of a checkpoint well under a millisecond.
const rowsPerStep = 128

// commandsAtOnce is about how many commands are decoded together.
const commandsAtOnce = 16

// Applier feeds a Machine, and takes its checkpoints between entries.
type Applier struct {
	machine Machine
	limits  Limits
	at      Position
	decoder wire.Decoder

	// Since the last checkpoint started:
	bytes    uint64
	elapsed  time.Duration
	putOff   int    // how often the next has been, and
	putOffAt uint64 // at how many bytes

	wanted   uint64 // unless 0, a checkpoint is due once this entry has been applied
	encoding *Checkpoint
	saving   bool
}

// NewApplier takes a machine that was loaded from the checkpoint at a position.
func NewApplier(machine Machine, at Position, limits Limits) *Applier {
	return &Applier{machine: machine, at: at, limits: limits}
}

// Stagger brings the first checkpoint forward by a share of the time between two. Checkpoints
// go by the log, so without it all replicas would be slowed by theirs at the same moment.
func (a *Applier) Stagger(share float64) {
	a.bytes = uint64(share * float64(a.limits.CheckpointBytes))
	a.putOffAt = a.bytes
	a.elapsed = time.Duration(share * float64(a.limits.CheckpointTime))
}

// Apply applies a task's entries, and returns the position it has reached. It may panic with a PoisonedError.
func (a *Applier) Apply(task *Task, reply func(gateway uint64, r *wire.Reply)) Position {
	if !task.Leading {
		reply = nil
	}
	for _, e := range task.Entries {
		if e.GetIndex() != a.at.Index+1 {
			panic("entry " + PositionOf(e).String() + " does not follow " + a.at.String())
		}
		a.at = PositionOf(e)
		a.bytes += uint64(len(e.Data)) + entryOverhead
		if len(e.Data) > 0 { // Raft logs an empty one for each new leader
			a.applyEntry(e.Data, reply)
		}
	}
	a.putOffIfBusy()
	a.hastenCheckpoint()
	return a.at
}

func (a *Applier) applyEntry(data []byte, reply func(gateway uint64, r *wire.Reply)) {
	defer a.namePoison()
	entry, parts := a.decoder.EntryInParts(data, commandsAtOnce)
	a.elapsed += time.Duration(entry.ElapsedUs) * time.Microsecond
	a.machine.ApplyInParts(entry, parts, reply)
}

// ExpectedQueries is about how many queries are worth showing to Expect together.
const ExpectedQueries = 16

// Expect shows the machine some queries that are about to be asked, if it can use that to answer them sooner.
func (a *Applier) Expect(queries []*wire.Query) {
	if m, ok := a.machine.(interface{ ExpectQueries([]*wire.Query) }); ok {
		m.ExpectQueries(queries)
	}
}

// Machine returns the machine that is fed.
func (a *Applier) Machine() Machine { return a.machine }

// Query asks the machine.
func (a *Applier) Query(q *wire.Query) *wire.Reply { return a.machine.Query(q) }

// Busy reports whether Step has something to do.
func (a *Applier) Busy() bool {
	return a.encoding != nil || a.isDue() && !a.saving
}

func (a *Applier) isDue() bool {
	return a.bytes >= a.limits.CheckpointBytes || a.timeIsUp() || a.isWanted()
}

func (a *Applier) timeIsUp() bool {
	return a.elapsed >= time.Duration(1+a.putOff)*a.limits.CheckpointTime
}

// putOffIfBusy lets most rows come and go between two checkpoints, so that they never reach the disk. A workflow lives for
// seconds. The price is that a restart replays more: see journal/lean-submissions.md. A backlog's rows do not go, and must not wait.
func (a *Applier) putOffIfBusy() {
	const most, busyShare = 3, 64
	if !a.timeIsUp() || a.putOff == most || a.bytes-a.putOffAt < a.limits.CheckpointBytes/busyShare {
		return
	}
	if m, spills := a.machine.(interface{ Overfull() bool }); !spills || !m.Overfull() {
		a.putOff, a.putOffAt = a.putOff+1, a.bytes
	}
}

// CheckpointAfter brings a checkpoint forward to when an entry has been applied.
func (a *Applier) CheckpointAfter(index uint64) { a.wanted = max(a.wanted, index) }

// CheckpointSoon brings one forward to now.
func (a *Applier) CheckpointSoon() { a.CheckpointAfter(a.at.Index) }

func (a *Applier) isWanted() bool { return a.wanted != 0 && a.wanted <= a.at.Index }

// Overdue reports whether the next checkpoint is due while this one is still being
// encoded. Changed rows stay in memory meanwhile, so Step must then get its share of the time.
func (a *Applier) Overdue() bool {
	return a.encoding != nil && a.isDue()
}

// Step does a little of a checkpoint, and returns it when it is ready to be saved.
func (a *Applier) Step() *Checkpoint {
	if !a.Busy() {
		return nil
	}
	if a.encoding == nil {
		a.encoding, a.bytes, a.elapsed = &Checkpoint{At: a.at, Span: a.elapsed}, 0, 0
		a.putOff, a.putOffAt = 0, 0
		if a.isWanted() {
			a.wanted = 0
		}
		a.machine.StartCheckpoint(a.encoding.Rows.Put)
		a.encoding.SweepPrefix, a.encoding.Expired = a.machine.Sweep()
		a.encoding.Probed = a.probed()
	}
	if !a.machine.StepCheckpoint(rowsPerStep) {
		return nil
	}
	done := a.encoding
	a.encoding, a.saving = nil, true
	return done
}

// Saving reports whether a checkpoint from Step is not yet Saved. A snapshot
// must not be installed meanwhile.
func (a *Applier) Saving() bool { return a.saving }

// Saved says that the checkpoint from Step is durable and visible in the Store.
func (a *Applier) Saved() {
	a.saving = false
	a.machine.CheckpointSaved()
}
