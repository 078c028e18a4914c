package table

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sluice/internal/transport/wire"
)

type pointers = Table[uint64, wire.Pointer, *wire.Pointer]

const keys, keep = 5, 2

// model runs one table beside a map. Rows hold 0 too, which encodes to nothing.
type model struct {
	spills bool
	store  Memory
	set    *Set
	table  *pointers

	rows, saved map[uint64]uint64
	image       map[uint64]uint64 // rows, when the checkpoint under way started
	next        Memory            // the store, once that is saved
	whole       bool
}

func open(store Memory, spills bool) (*Set, *pointers) {
	set := NewSet(store)
	if spills {
		return set, Spilling[uint64, wire.Pointer](set, 'p', keep).Recycle()
	}
	return set, Resident[uint64, wire.Pointer](set, 'p').Recycle()
}

func (m *model) crash(*rapid.T) {
	m.set, m.table = open(m.store, m.spills)
	m.rows, m.image = maps.Clone(m.saved), nil
}

func (m *model) write(t *rapid.T) {
	key, value := rapid.Uint64Range(0, keys-1).Draw(t, "key"), rapid.Uint64Range(0, 9).Draw(t, "value")
	if row := m.table.Edit(key); row != nil {
		row.Effect = value
	} else {
		m.table.Insert(key).Effect = value
	}
	m.rows[key] = value
}

func (m *model) delete(t *rapid.T) {
	if rapid.Bool().Draw(t, "endsEntry") {
		defer m.set.EndEntry()
	}
	key := rapid.Uint64Range(0, keys-1).Draw(t, "key")
	if _, ok := m.rows[key]; ok {
		m.table.Delete(key)
		delete(m.rows, key)
	}
}

// checkpoint takes one step of a checkpoint, and returns whether that was the last.
func (m *model) checkpoint(t *rapid.T, rows int) bool {
	switch {
	case m.image == nil:
		m.image, m.next, m.whole = maps.Clone(m.rows), maps.Clone(m.store), false
		m.set.StartCheckpoint(func(key, value []byte) {
			if m.whole {
				t.Fatalf("row %q was added to a whole image", key)
			}
			m.next.Put(key, value)
		})
	case !m.whole:
		m.whole = m.set.StepCheckpoint(rows)
	default:
		clear(m.store)
		maps.Copy(m.store, m.next)
		m.set.CheckpointSaved()
		m.saved, m.image = m.image, nil
		return true
	}
	return false
}

func (m *model) check(t *rapid.T) {
	_, reloaded := open(m.store, false)
	for table, want := range map[*pointers]map[uint64]uint64{m.table: m.rows, reloaded: m.saved} {
		got := map[uint64]uint64{}
		for key := range uint64(keys) {
			if row := table.Get(key); row != nil {
				got[key] = row.Effect
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("got %v, want %v (in the store: %t)", got, want, table == reloaded)
		}
		all := 0
		for range table.All() {
			all++
		}
		if !table.spills && (table.Len() != len(want) || all != len(want)) {
			t.Fatalf("Len is %d and All yields %d, for %v", table.Len(), all, want)
		}
	}
}

func TestATableIsAMapAndACheckpointIsOneInstant(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{spills: rapid.Bool().Draw(t, "spills"), store: Memory{}, saved: map[uint64]uint64{}}
		m.crash(t)
		step := func(*rapid.T) { m.checkpoint(t, rapid.IntRange(1, 3).Draw(t, "rows")) }
		finish := func(*rapid.T) {
			for !m.checkpoint(t, 1) {
				m.check(t)
			}
		}
		t.Repeat(map[string]func(*rapid.T){"write": m.write, "delete": m.delete, "step": step, "finish": finish, "crash": m.crash, "": m.check})

		for range 3 {
			finish(t)
		}
		m.check(t)
		if kept := m.table.slots.len; m.spills && kept > keep || kept > len(m.rows) {
			t.Fatalf("%d slots stay in memory for %v", kept, m.rows)
		}
	})
}

func TestARowThatComesAndGoesNeverReachesTheDisk(t *testing.T) {
	set, table := open(Memory{}, true)
	table.Insert(1)
	table.Delete(1)
	set.StartCheckpoint(func(key, _ []byte) { t.Errorf("row %q was written", key) })
	if !set.StepCheckpoint(keys) {
		t.Error("the checkpoint is not whole")
	}
}

func TestATableOfManyShardsIsAMap(t *testing.T) {
	table, rows := Resident[string, wire.Pointer](NewSet(Memory{}), 'p'), map[string]uint64{}
	for i := range uint64(4 * shardFrom) {
		key := fmt.Sprint(i * i % 1999)
		if i%2 == 0 {
			key = fmt.Sprint(i % (3 * shardFrom))
		}
		if _, ok := rows[key]; ok != (table.Get(key) != nil) {
			t.Fatalf("at step %d the map has %q: %t", i, key, ok)
		} else if ok {
			table.Delete(key)
			delete(rows, key)
		} else {
			table.Insert(key).Effect, rows[key] = i, i
		}
	}
	var got []uint64
	for row := range table.All() {
		got = append(got, row.Effect)
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(maps.Values(rows))) {
		t.Errorf("All yields %d rows, for %d", len(got), len(rows))
	}
}

type countedStore struct {
	Memory
	reads int
}

func (s *countedStore) Get(key []byte) []byte {
	s.reads++
	return s.Memory.Get(key)
}

func TestAColdTableRemembersAFewGapsForAWhile(t *testing.T) {
	store := &countedStore{Memory: Memory{}}
	set := NewSet(store)
	table := Cold[uint64, wire.Pointer](set, 'p')
	table.RememberGaps(2)
	for _, key := range []uint64{1, 2, 3, 1, 2, 3} {
		table.Get(key)
	}
	if store.reads != 4 {
		t.Errorf("the store was read %d times", store.reads)
	}
	table.Insert(1).Effect = 7
	for range 2 {
		set.StartCheckpoint(store.Put)
		set.StepCheckpoint(keys)
		set.CheckpointSaved()
	}
	if table.slots.len != 0 || len(store.Memory) != 1 || table.Get(1).GetEffect() != 7 {
		t.Errorf("there are %d slots, and the store has %v", table.slots.len, store.Memory)
	}
}

func TestASetIsOverfullUntilItsRowsHaveSpilled(t *testing.T) {
	store := Memory{}
	set := NewSet(store)
	table := Spilling[uint64, wire.Pointer](set, 'p', 2)
	for key := range uint64(3) {
		if set.Overfull() {
			t.Errorf("it is overfull with %d rows", key)
		}
		table.Insert(key)
	}
	for range 2 {
		if !set.Overfull() {
			t.Error("it is not overfull")
		}
		set.StartCheckpoint(store.Put)
		set.StepCheckpoint(keys)
		set.CheckpointSaved()
	}
	if set.Overfull() {
		t.Error("it is still overfull")
	}
}

func TestARowOfAnotherFormatIsAnError(t *testing.T) {
	for _, value := range [][]byte{nil, {format + 1}, {format, 0xff}} {
		if _, err := Decode[wire.Pointer](value); err == nil {
			t.Errorf("%v was decoded", value)
		}
	}
}
