package table

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
	"unsafe"
)

// Hash is what an Index and Pages find a key by. It differs from process to process, so that nobody can
// choose keys that collide. It must therefore never decide an order, and is never stored.
type Hash uint64

var secrets = [3]uint64{secret(), secret(), secret()}

func secret() uint64 { return maphash.Comparable(maphash.MakeSeed(), 0) }

// HashName hashes a name. It is wyhash, as in Go's maps where the processor has no AES. A workflow needs over a hundred
// hashes, and package maphash takes three calls for each.
func HashName(name string) Hash {
	b, le := unsafe.Slice(unsafe.StringData(name), len(name)), binary.LittleEndian
	var x, y uint64
	h := secrets[0]
	switch n := len(b); {
	case n > 16:
		for i := 0; i < n-16; i += 16 {
			block := b[i:][:16]
			h = mix(le.Uint64(block)^secrets[1], le.Uint64(block[8:])^h)
		}
		x, y = le.Uint64(b[n-16:]), le.Uint64(b[n-8:])
	case n >= 8:
		x, y = le.Uint64(b), le.Uint64(b[n-8:])
	case n >= 4:
		x, y = uint64(le.Uint32(b)), uint64(le.Uint32(b[n-4:]))
	case n > 0:
		x = uint64(b[0]) | uint64(b[n/2])<<8 | uint64(b[n-1])<<16
	}
	return Hash(mix(secrets[2]^uint64(len(b)), mix(x^secrets[1], y^h)))
}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// HashPosition hashes a position of the log. A few in a row stay side by side, so that new ones share a trip to memory.
func HashPosition(position uint64) Hash {
	return Hash(position>>4*0x9e3779b97f4a7c15>>32 + position&15)
}

// PositionsTogether is how many positions in a row share a cache line of an Index.
const PositionsTogether = 8

// Index maps hashes to the numbers of a slab's rows. It keeps no keys, so its owner compares the key of each candidate.
// It is open-addressed, which makes a lookup one trip to memory. Its zero value is empty.
type Index struct {
	entries []indexEntry // at most half are in use
	len     int
}

type indexEntry struct {
	hash uint32
	row  uint32 // 0 if the entry is free
}

// Candidates yields the rows that may have a key with this hash. The index must not change meanwhile.
func (x *Index) Candidates(h Hash) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		entries := x.entries
		if len(entries) == 0 {
			return
		}
		mask := uint32(len(entries) - 1)
		for i := uint32(h) & mask; entries[i].row != 0; i = (i + 1) & mask {
			if entries[i].hash == uint32(h) && !yield(entries[i].row) {
				return
			}
		}
	}
}

// reserve takes an empty index, which then has room for so many rows.
func (x *Index) reserve(rows int) {
	if rows > 0 {
		x.entries = make([]indexEntry, 2<<bits.Len(uint(rows)))
	}
}

// Add lists a row under a hash.
func (x *Index) Add(h Hash, row uint32) {
	x.len++
	if old := x.entries; 2*x.len > len(old) {
		x.entries = make([]indexEntry, max(8, 2*len(old)))
		for _, e := range old {
			if e.row != 0 {
				x.place(e)
			}
		}
	}
	x.place(indexEntry{uint32(h), row})
}

func (x *Index) place(e indexEntry) {
	mask := uint32(len(x.entries) - 1)
	i := e.hash & mask
	for x.entries[i].row != 0 {
		i = (i + 1) & mask
	}
	x.entries[i] = e
}

// Remove takes out a row that was added under this hash.
func (x *Index) Remove(h Hash, row uint32) {
	mask := uint32(len(x.entries) - 1)
	gap := uint32(h) & mask
	for ; x.entries[gap].row != row; gap = (gap + 1) & mask {
		if x.entries[gap].row == 0 {
			panic("table: the index lacks a row")
		}
	}
	// A lookup stops at a free entry, so each later entry that may have passed over the gap moves into it.
	for i := (gap + 1) & mask; x.entries[i].row != 0; i = (i + 1) & mask {
		if (i-x.entries[i].hash)&mask >= (i-gap)&mask {
			x.entries[gap], gap = x.entries[i], i
		}
	}
	x.entries[gap] = indexEntry{}
	x.len--
}

// Len counts the rows.
func (x *Index) Len() int { return x.len }
