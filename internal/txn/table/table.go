// Package table keeps the rows of a state machine in memory and writes what has
// changed to a store, a checkpoint at a time.
//
// A checkpoint is an image of one instant, yet it is encoded a few rows at a
// time while the state machine runs on: a row that is about to change is encoded
// first. That leaves callers one route, to call Edit before they change a row.
// A row that comes and goes between two checkpoints never reaches the disk.
package table

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"sluice/internal/gotune/prefetch"
)

// Store reads the last checkpoint.
type Store = interface {
	Get(key []byte) []byte
	Scan(prefix []byte, visit func(key, value []byte))
	// ScanFrom starts at a key, and goes on while visit returns true. What visit gets is valid only until it returns.
	ScanFrom(prefix, from []byte, visit func(key, value []byte) bool)
}

// Scan is Store.ScanFrom.
type Scan = func(prefix, from []byte, visit func(key, value []byte) bool)

// Key is what a row may be named by.
type Key interface{ string | uint64 }

// Row is a pointer to a protobuf message, or to a struct that embeds one.
type Row[T any] interface {
	*T
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Set is the tables that are checkpointed together.
type Set struct {
	// Trips is what the Prefetch methods have queued. Their caller starts it.
	Trips prefetch.Queue

	store      aheadStore
	filter     Filter // nil unless the store is one
	put        func(key, value []byte)
	generation uint64 // how many checkpoints have started
	changed    []saver
	saving     []saver  // what is left of the checkpoint under way
	spare      []saver  // slots in it that the store will make needless, and
	saved      []saver  // those of the last one
	lengths    []func() // each puts a spilling table's length in the checkpoint
	keep       int      // a cap on every spilling table's
	key, value []byte
	slabs      []*slabPages
	sorted     []*Sorted
	archives   []*archive
	recyclers  []func()
	overfull   []func() bool // one for each spilling table
}

type saver interface {
	save()
	release()
	move(place int)
	prefetch(*prefetch.Queue)
	prefetchParts(*prefetch.Queue)
}

// NewSet returns an empty set of tables over store.
func NewSet(store Store) *Set {
	filter, _ := store.(Filter)
	return &Set{store: aheadStore{Store: store, rows: map[string][]byte{}}, filter: filter, generation: 1, keep: math.MaxInt, value: []byte{}}
}

// KeepAtMost has every spilling table spill beyond this many rows, so that a test can
// get there with few. It changes where rows are, and never what they hold.
func (s *Set) KeepAtMost(rows int) { s.keep = rows }

// Generation rises when a checkpoint starts. One is saved before the next starts,
// so a change is in the store once this has risen twice.
func (s *Set) Generation() uint64 { return s.generation }

// Overfull reports whether a spilling table has more in memory than it should keep, which only checkpoints can mend.
func (s *Set) Overfull() bool {
	return slices.ContainsFunc(s.overfull, func(is func() bool) bool { return is() })
}

// StartCheckpoint begins an image of the present. A nil value deletes its key.
func (s *Set) StartCheckpoint(put func(key, value []byte)) {
	s.put, s.saving, s.changed = put, s.changed, make([]saver, 0, len(s.changed))
	for _, slab := range s.slabs {
		slab.startCheckpoint()
	}
	for _, sorted := range s.sorted {
		sorted.startCheckpoint()
	}
	for _, a := range s.archives {
		a.startCheckpoint()
	}
	s.generation++
	for _, putLength := range s.lengths {
		putLength()
	}
}

// StepCheckpoint does up to rows rows' worth of the work, and reports whether the image is whole.
func (s *Set) StepCheckpoint(rows int) (done bool) {
	for ; rows > 0 && len(s.saved) > 0; rows-- {
		s.saved[0].release()
		s.saved[0], s.saved = nil, s.saved[1:]
	}
	for i := 0; rows > 0 && len(s.saving) > 0; i, rows = i+1, rows-1 {
		if i%savedTogether == 0 {
			s.fetch(s.saving[:min(len(s.saving), savedTogether)])
		}
		s.saving[0].save()
		s.saving[0], s.saving = nil, s.saving[1:]
	}
	for _, slab := range s.slabs {
		for saved, found := 0, true; found; rows -= (saved + 3) / 4 { // a slab's rows lie side by side, and take that much less time
			if rows <= 0 {
				return false
			}
			saved, found = slab.saveNext()
		}
	}
	for _, sorted := range s.sorted {
		if rows = sorted.save(rows); sorted.unsaved > 0 {
			return false
		}
	}
	for _, a := range s.archives {
		if rows = a.save(rows); len(a.unsaved) > 0 {
			return false
		}
	}
	return len(s.saved) == 0 && len(s.saving) == 0
}

// EndEntry frees the rows that have been removed from slabs, and from tables that recycle. Call it after each entry of the log.
func (s *Set) EndEntry() {
	for _, slab := range s.slabs {
		slab.rows.reclaim()
	}
	for _, recycle := range s.recyclers {
		recycle()
	}
}

// CheckpointSaved says that the store now shows the image.
func (s *Set) CheckpointSaved() {
	s.store.checkpointSaved()
	s.saved, s.spare, s.saving, s.put = s.spare, nil, nil, nil
	for _, sorted := range s.sorted {
		sorted.saving = nil
	}
	for _, a := range s.archives {
		a.saving, a.unsaved = new(archived), nil
	}
}

// unlist takes out a changed row that no checkpoint needs. Most rows live for a
// second or so, and until the next checkpoint they would outnumber the living.
func (s *Set) unlist(place int) {
	last := len(s.changed) - 1
	s.changed[last].move(place)
	s.changed[place] = s.changed[last]
	s.changed[last], s.changed = nil, s.changed[:last]
}

// Table maps keys to rows.
type Table[K Key, T any, R Row[T]] struct {
	set    *Set
	prefix byte
	spills bool
	slots  index[K, T, R]
	len    int
	keep   int // how many slots it may have before it spills
	large  int // unless 0, the size above which a row spills however few there are
	cold   int // at least as many as the rows that are only in the store
	gaps   int // how many slots it may have and still add one for a key with no row

	expected      []Hash
	recycles      bool
	deleted, free []*slot[K, T, R] // in this entry, and in earlier ones
}

type slot[K Key, T any, R Row[T]] struct {
	table      *Table[K, T, R]
	key        K
	row        R      // nil once deleted
	generation uint64 // in which it last changed
	hash       Hash
	place      int32 // among the set's changed rows, during that generation
	unsaved    bool
	stored     bool // the last checkpoint that has started has a row under its key
	everStored bool // so the store may still show one
	gone       bool // from the table's slots
}

// Resident loads a table that is kept in memory whole, so that its rows keep their addresses.
func Resident[K Key, T any, R Row[T]](set *Set, prefix byte) *Table[K, T, R] {
	t := &Table[K, T, R]{set: set, prefix: prefix, slots: newIndex[K, T, R]()}
	set.store.Scan([]byte{prefix}, func(key, value []byte) {
		k := decodeKey[K](key[1:])
		t.slots.add(&slot[K, T, R]{table: t, key: k, row: decode[T, R](value), stored: true, everStored: true})
		t.len++
	})
	return t
}

// Spilling returns a table that keeps in memory about keep rows, and those that
// changed lately. Until it has outgrown that, a lookup never reads the store. Do
// not hold on to one of its rows from one command to the next.
func Spilling[K Key, T any, R Row[T]](set *Set, prefix byte, keep int) *Table[K, T, R] {
	t := &Table[K, T, R]{set: set, prefix: prefix, spills: true, keep: keep, slots: newIndex[K, T, R]()}
	key := []byte{lengthPrefix, prefix}
	if length := set.store.Get(key); length != nil {
		t.len = int(binary.BigEndian.Uint64(length))
	}
	t.cold = t.len
	set.overfull = append(set.overfull, func() bool { return t.slots.len > min(t.keep, set.keep) })
	stored := t.len
	set.lengths = append(set.lengths, func() {
		switch {
		case t.len == stored:
		case t.len == 0:
			set.put(key, nil)
		default:
			set.put(key, binary.BigEndian.AppendUint64(nil, uint64(t.len)))
		}
		stored = t.len
	})
	return t
}

// maxFree is how many deleted rows a table keeps for use again. A lane's verdicts come by the thousand.
const maxFree = 4096

// Recycle has the table wipe a deleted row at Set.EndEntry, and give its memory to a later one.
// That memory is still in the processor's cache, where new memory is not.
func (t *Table[K, T, R]) Recycle() *Table[K, T, R] {
	t.recycles = true
	t.set.recyclers = append(t.set.recyclers, func() {
		for _, s := range t.deleted {
			var empty T
			*s.row = empty
		}
		t.free, t.deleted = append(t.free, t.deleted...), slices.Delete(t.deleted, 0, len(t.deleted))
	})
	return t
}

// Keep changes how many rows a spilling table keeps in memory.
func (t *Table[K, T, R]) Keep(rows int) { t.keep = rows }

// SpillAbove has a spilling table keep no row of over that many bytes once the store has it.
func (t *Table[K, T, R]) SpillAbove(bytes int) { t.large = bytes }

// Cold returns a spilling table that is too large ever to be in memory, and whose
// rows are never deleted, though they may be swept from the store.
func Cold[K Key, T any, R Row[T]](set *Set, prefix byte) *Table[K, T, R] {
	return &Table[K, T, R]{set: set, prefix: prefix, spills: true, cold: math.MaxInt / 2, slots: newIndex[K, T, R]()}
}

// Get returns a row for reading, or nil.
func (t *Table[K, T, R]) Get(key K) R {
	if s := t.slots.last; s != nil && s.key == key {
		return s.row
	}
	if s := t.slots.search(key); s != nil {
		return s.row
	}
	if t.cold+t.gaps == 0 {
		return nil
	}
	row := t.fetch(key)
	if row == nil && t.slots.len < t.gaps {
		s := &slot[K, T, R]{table: t, key: cloneKey(key)}
		t.slots.add(s)
		s.touch() // so that it is released
	}
	return row
}

// Edit returns a row that the caller may change until the next checkpoint starts, or nil.
func (t *Table[K, T, R]) Edit(key K) R {
	s := t.slots.last
	if s == nil || s.key != key {
		s = t.slots.search(key)
	}
	if s == nil {
		row := t.fetch(key)
		if row == nil {
			return nil
		}
		s = &slot[K, T, R]{table: t, key: cloneKey(key), row: row, stored: true, everStored: true}
		t.cold--
		t.slots.add(s)
	}
	if s.generation != t.set.generation {
		s.touch()
	}
	return s.row
}

// Insert adds an empty row and returns it as Edit does. The key must have no row, unless the table is Cold.
func (t *Table[K, T, R]) Insert(key K) R {
	t.len++
	if s := t.slots.find(key); s != nil {
		s.touch()
		s.row = new(T)
		return s.row
	}
	if last := len(t.free) - 1; last >= 0 {
		// The set's lists may still have the slot. They pass over it, as over any that has changed since they were made.
		s := t.free[last]
		t.free[last], t.free = nil, t.free[:last]
		*s = slot[K, T, R]{table: t, key: cloneKey(key), row: s.row}
		t.slots.add(s)
		s.touch()
		return s.row
	}
	s := newSlot[K, T, R](key)
	s.table = t
	t.slots.add(s)
	s.touch()
	return s.row
}

// InsertNamed is Insert that also returns the table's own copy of the key, which lies beside the row. It is not for a table that recycles.
func (t *Table[K, T, R]) InsertNamed(key K) (R, K) {
	row := t.Insert(key)
	return row, t.slots.find(key).key
}

const nameRoomBytes = 40

// newSlot allocates a slot, an empty row and a copy of a short name side by side, so that a lookup reaches all in one trip to memory.
func newSlot[K Key, T any, R Row[T]](key K) *slot[K, T, R] {
	name, named := any(&key).(*string)
	if !named {
		both := new(struct {
			slot[K, T, R]
			room T
		})
		both.key, both.row = key, &both.room
		return &both.slot
	}
	all := new(struct {
		slot[K, T, R]
		name [nameRoomBytes]byte
		room T
	})
	room := Room(all.name[:])
	*name = room.String(*name)
	all.key, all.row = key, &all.room
	return &all.slot
}

// Delete removes a row that exists.
func (t *Table[K, T, R]) Delete(key K) {
	s := t.slots.find(key)
	if s == nil {
		s = &slot[K, T, R]{table: t, key: cloneKey(key), stored: true, everStored: true}
		t.slots.add(s)
		t.cold--
	}
	s.touch()
	s.drop()
	t.len--
	if t.recycles && s.row != nil && len(t.deleted)+len(t.free) < maxFree {
		t.deleted = append(t.deleted, s)
	}
	if !s.everStored {
		t.set.unlist(int(s.place))
		return
	}
	// A bare slot hides the stored row, so that this one and all that it points to can be freed.
	bare := &slot[K, T, R]{table: t, key: cloneKey(s.key), generation: s.generation, place: s.place, unsaved: true, stored: s.stored, everStored: true}
	t.slots.add(bare)
	t.set.changed[s.place] = bare
}

// Len counts the rows of a resident table.
func (t *Table[K, T, R]) Len() int { return t.len }

// All yields the rows of a resident table. Their order differs from replica to
// replica, so sort them before acting on them. Do not insert or delete meanwhile.
func (t *Table[K, T, R]) All() iter.Seq[R] {
	return func(yield func(R) bool) {
		for s := range t.slots.all() {
			if s.row != nil && !yield(s.row) {
				return
			}
		}
	}
}

// Each visits every row of a spilling table, in no order. It is slow, and visit must change nothing.
func (t *Table[K, T, R]) Each(visit func(R)) {
	for row := range t.All() {
		visit(row)
	}
	if t.cold == 0 {
		return
	}
	t.set.store.Scan([]byte{t.prefix}, func(key, value []byte) {
		if t.slots.find(decodeKey[K](key[1:])) == nil {
			visit(decode[T, R](value))
		}
	})
}

func (t *Table[K, T, R]) hasNoRoomFor(row R) bool {
	return t.spills && (t.slots.len > min(t.keep, t.set.keep) || t.large > 0 && row.SizeVT() > t.large)
}

func (t *Table[K, T, R]) fetch(key K) R {
	if t.cold == 0 {
		return nil
	}
	value := t.set.store.Get(t.encodeKey(key))
	if value == nil {
		return nil
	}
	return decode[T, R](value)
}

func (s *slot[K, T, R]) touch() {
	set := s.table.set
	if s.generation == set.generation {
		return
	}
	s.save()
	s.generation, s.place, s.unsaved = set.generation, int32(len(set.changed)), true
	set.changed = append(set.changed, s)
}

func (s *slot[K, T, R]) move(place int) { s.place = int32(place) }

// save puts the row in the checkpoint under way, if that still lacks it.
func (s *slot[K, T, R]) save() {
	set := s.table.set
	if !s.unsaved || s.gone || s.generation == set.generation {
		return
	}
	s.unsaved = false
	if s.row == nil || s.table.hasNoRoomFor(s.row) {
		set.spare = append(set.spare, s)
	}
	switch {
	case s.row != nil:
		size := s.row.SizeVT()
		set.value = slices.Grow(set.value[:0], size+1)[:size+1]
		set.value[0] = format
		if _, err := s.row.MarshalToSizedBufferVT(set.value[1:]); err != nil {
			panic(err)
		}
		set.put(s.table.encodeKey(s.key), set.value)
	case s.stored:
		set.put(s.table.encodeKey(s.key), nil)
	}
	s.stored = s.row != nil
	s.everStored = s.everStored || s.stored
}

// release drops a slot about which the store knows everything. It runs during
// the checkpoint after the one that saved the slot.
func (s *slot[K, T, R]) release() {
	switch t := s.table; {
	case s.gone || s.generation+1 >= t.set.generation:
	case s.row == nil:
		s.drop()
	case t.hasNoRoomFor(s.row):
		s.drop()
		t.cold++
	}
}

func (s *slot[K, T, R]) drop() {
	s.table.slots.remove(s)
	s.gone = true
}

// lengthPrefix starts the key of a spilling table's length. No table may have it.
const lengthPrefix = '#'

// format starts every stored row, which is therefore never empty.
const format = 1

// Decode reads a stored row.
func Decode[T any, R Row[T]](value []byte) (R, error) {
	if len(value) == 0 || value[0] != format {
		return nil, fmt.Errorf("table: a row is not in format %d", format)
	}
	row := R(new(T))
	return row, row.UnmarshalVT(value[1:])
}

func decode[T any, R Row[T]](value []byte) R {
	row, err := Decode[T, R](value)
	if err != nil {
		panic(err)
	}
	return row
}

func (t *Table[K, T, R]) encodeKey(key K) []byte {
	b := append(t.set.key[:0], t.prefix)
	switch k := any(&key).(type) {
	case *string:
		b = append(b, *k...)
	case *uint64:
		b = binary.BigEndian.AppendUint64(b, *k)
	}
	t.set.key = b
	return b
}

// cloneKey lets a caller use a key that it has only borrowed.
func cloneKey[K Key](key K) K {
	if k, ok := any(&key).(*string); ok {
		*k = strings.Clone(*k)
	}
	return key
}

func decodeKey[K Key](b []byte) (key K) {
	switch k := any(&key).(type) {
	case *string:
		*k = string(b)
	case *uint64:
		*k = binary.BigEndian.Uint64(b)
	}
	return key
}
