package replicatest

import (
	"encoding/binary"
	"maps"
	"slices"

	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
)

// Number asks the machine to number a name. The reply's Position is 1 for the
// first name that was ever logged, 2 for the second, and the same for a repeat.
func Number(name string) *wire.Command {
	return &wire.Command{Attempt: &wire.Attempt{Workflow: name}, Body: &wire.Command_KeepAlive{}}
}

// Peek asks for a name's number, which is 0 if it has none.
func Peek(name string) *wire.Query {
	return &wire.Query{Body: &wire.Query_Peek{Peek: &wire.Attempt{Workflow: name}}}
}

const countKey = "#"

type machine struct {
	store         core.Store
	dirty, saving map[string]uint64
	todo          []string
	put           func(key, value []byte)
	clockUs       int64
}

// Load makes the machine that Number and Peek are for. A command without a name
// is answered with a job for its gateway too.
func Load(store core.Store) core.Machine {
	return &machine{store: store, dirty: map[string]uint64{}}
}

func (m *machine) get(name string) uint64 {
	if n := max(m.dirty[name], m.saving[name]); n != 0 {
		return n
	}
	n, _ := binary.Uvarint(m.store.Get([]byte(name)))
	return n
}

func (m *machine) ApplyInParts(e *wire.Entry, parts wire.Parts, reply func(uint64, *wire.Reply)) {
	m.clockUs += e.ElapsedUs
	for batch := range parts.Batches {
		for _, c := range batch.Commands {
			name := c.GetAttempt().GetWorkflow()
			if name != "" && m.get(name) == 0 {
				m.dirty[countKey] = m.get(countKey) + 1
				m.dirty[name] = m.dirty[countKey]
			}
			if reply == nil {
				continue
			}
			if name == "" {
				reply(batch.Gateway, &wire.Reply{Jobs: []*wire.Job{{Grant: c.Id}}})
			}
			reply(batch.Gateway, &wire.Reply{Id: c.Id, Position: m.get(name)})
		}
	}
}

// Query also tells how much time the log has carried since the machine was loaded.
func (m *machine) Query(q *wire.Query) *wire.Reply {
	return &wire.Reply{Id: q.Id, Position: m.get(q.GetPeek().GetWorkflow()), ClockUs: m.clockUs}
}

func (m *machine) StartCheckpoint(put func(key, value []byte)) {
	m.saving, m.dirty, m.put = m.dirty, map[string]uint64{}, put
	m.todo = slices.Sorted(maps.Keys(m.saving))
}

func (m *machine) StepCheckpoint(rows int) bool {
	rows = min(rows, len(m.todo))
	for _, name := range m.todo[:rows] {
		m.put([]byte(name), binary.AppendUvarint(nil, m.saving[name]))
	}
	m.todo = m.todo[rows:]
	return len(m.todo) == 0
}

func (m *machine) CheckpointSaved() { m.saving = nil }

func (m *machine) Sweep() ([]byte, func([]byte) bool) { return nil, nil }
