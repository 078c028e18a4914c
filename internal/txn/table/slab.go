package table

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"sluice/internal/gotune/prefetch"
)

const (
	// slabPageRows is how many rows a checkpoint stores under one key, and so how many bits a page's bitmaps have.
	slabPageRows = 64
	// slabBlockRows is how many rows are allocated at once. The first block has only one page, so that a small slab is small.
	slabBlockRows = 16 * slabPageRows
)

// Slab holds rows that mostly live for a second or two. A row keeps its address, and its memory goes to a later row,
// so a busy slab allocates nothing.
//
// A new row takes the lowest free number. That depends only on which rows exist, so a row has the same
// number in every replica, other rows may refer to it by that number, and All has the same order everywhere.
//
// A slab has no keys. Its owner finds rows through an Index, which it rebuilds at load.
type Slab[T any, R SlabRow[T]] struct {
	slabPages
	blocks  [][]T  // nil for some that are empty
	full    bitmap // by page
	roomy   int    // no earlier word of full has a page with a free number
	len     int
	removed []R
}

// SlabRow is a pointer to a struct that embeds a Slot and a protobuf message. Only the message is stored.
type SlabRow[T any] interface {
	Row[T]
	slotted
}

type slotted interface{ slot() *Slot }

var _ slotted = (*Slot)(nil)

// Slot is a row's place in its slab.
type Slot struct {
	pages      *slabPages
	generation uint64 // in which the row last changed
	number     uint32
	removed    bool
}

func (s *Slot) slot() *Slot { return s }

// Number is unique among the rows of the slab, and is never 0.
func (s *Slot) Number() uint32 { return s.number + 1 }

// Edit must be called before the row is changed. It lasts until the end of the present entry of the log.
func (s *Slot) Edit() {
	if !s.Edited() {
		s.firstEdit()
	}
}

// Edited reports whether Edit has been called since the last checkpoint started.
func (s *Slot) Edited() bool { return s.generation == s.pages.set.generation }

func (s *Slot) firstEdit() {
	s.generation = s.pages.set.generation
	s.pages.change(s.number)
}

// LoadSlab opens the slab under a prefix.
func LoadSlab[T any, R SlabRow[T]](set *Set, prefix byte) *Slab[T, R] {
	s := &Slab[T, R]{}
	s.slabPages = slabPages{set: set, prefix: prefix, rows: s}
	set.slabs = append(set.slabs, &s.slabPages)
	set.store.Scan([]byte{prefix}, func(key, value []byte) {
		page := binary.BigEndian.Uint32(key[1:])
		live, rest := binary.BigEndian.Uint64(value), value[8:]
		for ; live != 0; live &= live - 1 {
			var encoded []byte
			encoded, rest = cutField(rest)
			row := s.occupy(page*slabPageRows + uint32(bits.TrailingZeros64(live)))
			if err := row.UnmarshalVT(encoded); err != nil {
				panic(err)
			}
		}
		s.stored.set(page)
	})
	return s
}

// New adds an empty row, on which Edit has been called.
func (s *Slab[T, R]) New() R {
	for s.roomy < len(s.full) && s.full[s.roomy] == ^uint64(0) {
		s.roomy++
	}
	page := s.roomy*64 + s.full.firstClear(s.roomy)
	row := s.occupy(uint32(page*slabPageRows + s.live.firstClear(page)))
	row.slot().firstEdit()
	return row
}

// PrefetchNew queues the trips to the rows that the next so many calls of New will return, as far as those are near.
func (s *Slab[T, R]) PrefetchNew(rows int) {
	for word := s.roomy; word < len(s.full) && rows > 0; word++ {
		for roomy := ^s.full[word]; roomy != 0 && rows > 0; roomy &= roomy - 1 {
			page := word*64 + bits.TrailingZeros64(roomy)
			if page >= len(s.live) || s.live[page] == 0 { // its block may not exist
				return
			}
			for free := ^s.live[page]; free != 0 && rows > 0; free, rows = free&(free-1), rows-1 {
				prefetch.Of(&s.set.Trips, (*T)(s.At(uint32(page*slabPageRows+bits.TrailingZeros64(free))+1)))
			}
		}
	}
}

func (s *Slab[T, R]) occupy(number uint32) R {
	block, _ := blockOf(number)
	for len(s.blocks) <= int(block) {
		s.blocks = append(s.blocks, nil)
	}
	if s.blocks[block] == nil {
		s.blocks[block] = make([]T, min(slabBlockRows, slabPageRows+block*slabBlockRows))
	}
	s.live.set(number)
	if page := number / slabPageRows; s.live[page] == ^uint64(0) {
		s.full.set(page)
	}
	s.len++
	row := s.At(number + 1)
	*row.slot() = Slot{pages: &s.slabPages, number: number}
	return row
}

func blockOf(number uint32) (block, place uint32) {
	if number < slabPageRows {
		return 0, number
	}
	return 1 + (number-slabPageRows)/slabBlockRows, (number - slabPageRows) % slabBlockRows
}

// At returns the row with a Number. It does not read the row's memory.
func (s *Slab[T, R]) At(number uint32) R {
	block, place := blockOf(number - 1)
	return &s.blocks[block][place]
}

// Remove takes a row out. It can still be read until Set.EndEntry wipes it.
func (s *Slab[T, R]) Remove(row R) {
	slot := row.slot()
	if slot.removed {
		panic("table: a row is removed twice")
	}
	slot.Edit()
	slot.removed = true
	s.removed = append(s.removed, row)
	s.len--
}

func (s *Slab[T, R]) reclaim() {
	for _, row := range s.removed {
		number := row.slot().number
		s.live.clear(number)
		s.full.clear(number / slabPageRows)
		s.roomy = min(s.roomy, int(number/slabPageRows/64))
		var empty T
		*row = empty
		if int(number) > s.len+4*slabBlockRows { // far above the rows that are in use, as after a burst
			s.freeIfEmpty(number)
		}
	}
	clear(s.removed)
	s.removed = s.removed[:0]
}

func (s *Slab[T, R]) freeIfEmpty(number uint32) {
	block, place := blockOf(number)
	pages := s.live[(number-place)/slabPageRows:]
	if slices.Max(pages[:min(len(pages), slabBlockRows/slabPageRows)]) == 0 {
		s.blocks[block] = nil
	}
}

// Len counts the rows.
func (s *Slab[T, R]) Len() int { return s.len }

// All yields the rows by number. Rows may be removed meanwhile, and those that are added may be left out.
func (s *Slab[T, R]) All() iter.Seq[R] { return s.Share(0, 1) }

// Share is All for one of n equal shares of the rows, counted from 0.
func (s *Slab[T, R]) Share(share, n int) iter.Seq[R] {
	return func(yield func(R) bool) {
		for page := share; page < len(s.live); page += n {
			for live := s.live[page]; live != 0; live &= live - 1 {
				row := s.At(uint32(page*slabPageRows+bits.TrailingZeros64(live)) + 1)
				if !row.slot().removed && !yield(row) {
					return
				}
			}
		}
	}
}

func (s *Slab[T, R]) appendRow(b []byte, number uint32) []byte {
	row := s.At(number + 1)
	if block, place := blockOf(number); int(place)+4 < len(s.blocks[block]) {
		prefetch.Of(&s.set.Trips, &s.blocks[block][place+4])
		s.set.Trips.Start()
	}
	size := row.SizeVT()
	b = binary.AppendUvarint(b, uint64(size))
	b = slices.Grow(b, size)[:len(b)+size]
	if _, err := row.MarshalToSizedBufferVT(b); err != nil {
		panic(err)
	}
	return b
}
