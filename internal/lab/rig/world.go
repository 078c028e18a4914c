package rig

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// initial is the value of every record and account that nobody has changed.
const initial = 1_000_000

// World is the services, and what became of each workflow. It is safe for concurrent use.
// It keeps millions of rows, so those have no pointers, and a record is known by the hash of its name.
type World struct {
	Shape
	began          time.Time
	fates          []fate // by number
	shards         [256]shard
	repairs, ended atomic.Int64

	mu         sync.Mutex
	violations int
	examples   map[string]string // the first violation of each kind
	failures   map[api.Error_Code]int
}

// fate is what one workflow was told, and what reached the services in its name.
type fate struct {
	mu         sync.Mutex
	started    bool
	salt       uint32 // in its id
	state      api.Outcome_State
	epoch      uint64
	toldAt     time.Duration
	wanted     int           // how many of its calls and held effects must stand
	effects    [6]effect     // in the order of their arrival
	releasedAt time.Duration // when the first of its held effects arrived
}

// effect is a request that a service has applied, and which it knows again by its id.
type effect struct {
	id       uint64
	held     bool
	undoneBy uint64

	// An entry in the ledger has these too.
	account       uint64
	delta         int64
	after, undone cell
}

// cell is a record or an account.
type cell struct {
	change  int64 // since the start
	version uint64
}

type shard struct {
	mu    sync.Mutex
	cells map[uint64]cell
	uses  []use
}

// use is what a committed workflow did with a cell.
type use struct {
	cell, epoch uint64
	read, put   bool
	seen, n     int64 // n is the value that was put, or else the amount that was added
}

// NewWorld has room for so many workflows.
func NewWorld(shape Shape, workflows int) *World {
	w := &World{Shape: shape, began: time.Now(), fates: make([]fate, workflows), examples: map[string]string{}, failures: map[api.Error_Code]int{}}
	for i := range w.shards {
		w.shards[i].cells = map[uint64]cell{}
	}
	return w
}

// Repairs counts the seals that were sent back.
func (w *World) Repairs() int { return int(w.repairs.Load()) }

// start returns a workflow's id.
func (w *World) start(number int, salt uint32) string {
	f := w.lockFate(number)
	defer f.mu.Unlock()
	f.started, f.salt = true, salt
	return idOf(number, salt)
}

func idOf(number int, salt uint32) string { return fmt.Sprintf("run-%08x-%d", salt, number) }

func numberOf(id string) int { return int(integer(id[strings.LastIndexByte(id, '-')+1:])) }

func integer[Text string | []byte](text Text) int64 {
	n, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		panic(err)
	}
	return n
}

func (w *World) lockFate(number int) *fate {
	f := &w.fates[number]
	f.mu.Lock()
	return f
}

func (w *World) lockShard(cell uint64) *shard {
	s := &w.shards[cell%uint64(len(w.shards))]
	s.mu.Lock()
	return s
}

func (w *World) violation(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.violations++
	if w.examples[format] == "" {
		w.examples[format] = fmt.Sprintf(format, args...)
	}
}

// end notes the outcome that a workflow was told, after it had last sent this seal.
func (w *World) end(number int, outcome *api.Outcome, seal *wire.Seal) {
	f := w.lockFate(number)
	defer f.mu.Unlock()
	w.ended.Add(1)
	f.state, f.epoch, f.toldAt = outcome.State, outcome.Epoch, time.Since(w.began)
	if outcome.State == api.Outcome_COMMITTED {
		f.wanted = len(seal.Held) + len(seal.PendingCalls)
		for _, a := range seal.Records {
			w.noteUse(a, outcome.Epoch)
		}
	} else if outcome.Error.GetMessage() != changedItsMind {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.failures[outcome.Error.GetCode()]++
	}
}

func (w *World) noteUse(a *wire.Access, epoch uint64) {
	u := use{cell: xxhash.Sum64String(a.Base.Resource), epoch: epoch}
	for _, op := range a.Ops {
		switch op.Kind {
		case wire.Op_GET:
			u.read, u.seen = true, integer(a.Base.Value)
		case wire.Op_PUT:
			u.put, u.n = true, integer(op.Value)
		case wire.Op_ADD:
			u.n += op.Delta
		}
	}
	s := w.lockShard(u.cell)
	defer s.mu.Unlock()
	s.uses = append(s.uses, u)
}

func (w *World) load(resource string) (value []byte, version uint64) {
	name := xxhash.Sum64String(resource)
	s := w.lockShard(name)
	defer s.mu.Unlock()
	c := s.cells[name]
	return strconv.AppendInt(nil, initial+c.change, 10), c.version
}

func (w *World) deliver(job *wire.Job) *wire.Result {
	switch e := job.Effects[0]; {
	case e.Undo:
		return w.undo(e.References[0].Result, e.Id)
	case len(e.Writes) == 0:
		return w.call(e)
	}
	for _, e := range job.Effects {
		for _, write := range e.Writes {
			w.store(write)
		}
	}
	return &wire.Result{}
}

// store takes a write to an older version for a repeat.
func (w *World) store(write *wire.Write) {
	name := xxhash.Sum64String(write.Resource)
	s := w.lockShard(name)
	defer s.mu.Unlock()
	if version := s.cells[name].version; write.Version == version {
		s.cells[name] = cell{integer(write.Value) - initial, version + 1}
	} else if write.Version > version {
		w.violation("%s is at version %d, and got the write to version %d", write.Resource, version, write.Version)
	}
}

// call applies a reversible call or a held effect, unless it is a repeat.
func (w *World) call(e *wire.Effect) *wire.Result {
	number := numberOf(e.Workflow)
	f := w.lockFate(number)
	defer f.mu.Unlock()
	for i := range f.effects {
		made := &f.effects[i]
		if made.id == 0 {
			*made = w.apply(e)
		}
		switch {
		case made.id != e.Id:
			continue
		case !made.held:
			return made.answer(number*len(f.effects)+i, made.after)
		case f.releasedAt == 0:
			f.releasedAt = time.Since(w.began)
		}
		return &wire.Result{}
	}
	w.violation("%s has over %d effects", e.Workflow, len(f.effects))
	return &wire.Result{}
}

func (w *World) apply(e *wire.Effect) effect {
	made := effect{id: e.Id, held: !strings.HasSuffix(e.Service, "ledger") && wire.PayloadRoute(e.Payload) != wire.ToolRoute(w.Prefix+"hold")}
	if !made.held {
		var payload wire.Payload
		if err := payload.UnmarshalVT(e.Payload); err != nil {
			w.violation("effect %d of %s: %v", e.Id, e.Workflow, err)
		}
		if account := gjson.GetBytes(payload.Arguments, "account"); account.Exists() {
			made.account, made.delta = xxhash.Sum64String(e.Service+"/"+account.Str), gjson.GetBytes(payload.Arguments, "delta").Int()
			made.after = w.enter(made.account, made.delta)
		}
	}
	return made
}

func (w *World) enter(account uint64, delta int64) cell {
	s := w.lockShard(account)
	defer s.mu.Unlock()
	c := s.cells[account]
	c.change, c.version = c.change+delta, c.version+1
	s.cells[account] = c
	return c
}

// answer has an account's new balance and version. Otherwise the orderer would have the
// account's other users load it, which no workflow here does, and repair them for ever.
func (e *effect) answer(entry int, account cell) *wire.Result {
	balance := initial + account.change
	result := &wire.Result{Value: fmt.Appendf(nil, `{"entry":%11d,"balance":%d}`, entry, balance)}
	if e.account != 0 {
		result.Balance, result.Version = &balance, account.version
	}
	return result
}

// undo takes the answer to a reversible call, and a key by which it knows a repeat.
func (w *World) undo(answer []byte, key uint64) *wire.Result {
	entry, each := int(gjson.GetBytes(answer, "entry").Int()), len(fate{}.effects)
	f := w.lockFate(entry / each)
	defer f.mu.Unlock()
	made := &f.effects[entry%each]
	if made.undoneBy == 0 {
		made.undoneBy, made.undone = key, w.enter(made.account, -made.delta)
	} else if made.undoneBy != key {
		w.violation("effect %d is undone twice", made.id)
	}
	return made.answer(entry, made.undone)
}
