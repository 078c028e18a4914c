package table

import (
	"encoding/binary"
	"strings"

	"sluice/internal/gotune/prefetch"
)

// maxReadBytes bounds what an Archive remembers of the store's answers between two checkpoints, counting readOverhead for each.
// An id is looked for when it is submitted, when it begins, when its attempt opens and at its decision.
const maxReadBytes, readOverhead = 32 << 20, 40

// Archive is a table that is too large ever to be in memory, whose rows are written whole and seldom read. They are never
// deleted, though they may be swept from the store. A new row is encoded at once, and waits for its checkpoint among
// the others as bytes. So it costs no allocation, and neither the collector nor the checkpoint has to go and find it.
//
// Keys that differ only in zeros at their end share a trip to memory, here and in a store's Filter.
type Archive[T any, R Row[T]] struct {
	archive
	appendRow func(R, []byte) []byte
}

type archive struct {
	set    *Set
	prefix byte

	changed *archived // since the checkpoint under way began, or else the last one
	saving  *archived // those of the checkpoint under way. They hide the store's rows until it is saved
	unsaved []place
	row     []byte // scratch
}

// archived is some rows that have been put, and some of the store's answers, which may be empty.
type archived struct {
	index     Index // to places, from 1
	places    []place
	chunks    [][]byte
	readBytes int
}

type place struct {
	chunk, offset uint32
	wasRead       bool // so no checkpoint needs it
}

// Filter is a Store that knows most of the keys that it lacks without reading the disk.
// It has one answer for all keys that differ only in zeros at their end.
type Filter interface {
	Lacks(key []byte) bool
	// PrefetchLacks queues the trip to memory that Lacks will make.
	PrefetchLacks(trips *prefetch.Queue, key []byte)
}

// LoadArchive opens the rows under a prefix. appendRow appends the encoding of one.
func LoadArchive[T any, R Row[T]](set *Set, prefix byte, appendRow func(R, []byte) []byte) *Archive[T, R] {
	a := &Archive[T, R]{archive{set: set, prefix: prefix, changed: new(archived), saving: new(archived)}, appendRow}
	set.archives = append(set.archives, &a.archive)
	return a
}

// Get returns a copy of a row, or nil.
func (a *Archive[T, R]) Get(key string) R {
	if value := a.get(key); len(value) > 0 {
		return decode[T, R](value)
	}
	return nil
}

// Put copies a row, in the place of any that the key has.
func (a *Archive[T, R]) Put(key string, row R) {
	a.row = a.appendRow(row, append(a.row[:0], format))
	a.changed.put(hashFamily(key), key, a.row, false)
}

func hashFamily(key string) Hash {
	for strings.HasSuffix(key, "\x00") {
		key = key[:len(key)-1]
	}
	return HashName(key)
}

// Lacks reports whether it is known at once that a key has no row, and that no key has one which only adds zeros to it.
func (a *archive) Lacks(key string) bool {
	hash := hashFamily(key)
	return a.set.filter != nil && a.changed.index.Likely(hash) == 0 && a.saving.index.Likely(hash) == 0 && a.set.filter.Lacks(a.storedKey(key))
}

func (a *archive) get(key string) []byte {
	hash := hashFamily(key)
	for _, rows := range [...]*archived{a.changed, a.saving} {
		if at := rows.find(hash, key); at != nil {
			_, value := rows.read(*at)
			return value
		}
	}
	stored := a.storedKey(key)
	if a.set.filter != nil && a.set.filter.Lacks(stored) {
		return nil
	}
	value := a.set.store.Get(stored)
	if size := a.changed.readBytes + len(key) + len(value) + readOverhead; size <= maxReadBytes {
		a.changed.readBytes = size
		a.changed.put(hash, key, value, true)
	}
	return value
}

func (a *archive) storedKey(key string) []byte {
	a.set.key = append(append(a.set.key[:0], a.prefix), key...)
	return a.set.key
}

// Prefetch queues the trips of a Get that finds nothing, or of a Put.
func (a *archive) Prefetch(key string) {
	hash := hashFamily(key)
	a.changed.index.Prefetch(&a.set.Trips, hash)
	a.saving.index.Prefetch(&a.set.Trips, hash)
	if a.set.filter != nil {
		a.set.filter.PrefetchLacks(&a.set.Trips, a.storedKey(key))
	}
}

func (a *archive) startCheckpoint() {
	a.saving, a.unsaved = a.changed, a.changed.places
	a.changed = &archived{places: make([]place, 0, len(a.unsaved))}
	a.changed.index.reserve(len(a.unsaved))
}

// save puts up to so many rows' worth in the checkpoint, and returns how much of that is left.
func (a *archive) save(rows int) (left int) {
	const rowsAsOne, bytesAsOne = 4, 4 << 10 // they lie side by side, and are only copied
	for work := 0; len(a.unsaved) > 0; a.unsaved = a.unsaved[1:] {
		if rows, work = rows-work/bytesAsOne, work%bytesAsOne; rows <= 0 {
			break
		}
		work += bytesAsOne / rowsAsOne
		if at := a.unsaved[0]; !at.wasRead {
			key, value := a.saving.read(at)
			work += len(value)
			a.set.key = append(append(a.set.key[:0], a.prefix), key...)
			a.set.put(a.set.key, value)
		}
	}
	return rows
}

func (r *archived) read(at place) (key, value []byte) {
	key, rest := cutField(r.chunks[at.chunk][at.offset:])
	value, _ = cutField(rest)
	return key, value
}

func (r *archived) find(hash Hash, key string) *place {
	for number := range r.index.Candidates(hash) {
		if found, _ := r.read(r.places[number-1]); string(found) == key {
			return &r.places[number-1]
		}
	}
	return nil
}

func (r *archived) put(hash Hash, key string, value []byte, wasRead bool) {
	last, size := len(r.chunks)-1, len(key)+len(value)+2*binary.MaxVarintLen32
	if last < 0 || len(r.chunks[last])+size > cap(r.chunks[last]) {
		last++
		r.chunks = append(r.chunks, make([]byte, 0, max(size, min(last+1, 64)<<10)))
	}
	at := place{uint32(last), uint32(len(r.chunks[last])), wasRead}
	chunk := append(binary.AppendUvarint(r.chunks[last], uint64(len(key))), key...)
	r.chunks[last] = append(binary.AppendUvarint(chunk, uint64(len(value))), value...)
	if old := r.find(hash, key); old != nil {
		*old = at
		return
	}
	r.places = append(r.places, at)
	r.index.Add(hash, uint32(len(r.places)))
}
