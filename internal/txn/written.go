package txn

import (
	"cmp"
	"slices"

	"sluice/internal/wire"
)

const (
	// writesKept is how many of the latest writes are listed, at least.
	writesKept = 1 << 17
	writesPage = 1 << 14
)

// written lists the latest writes to records, oldest first. Gateways guess from it
// which records the machine knows. Nothing else rests on it, so it is in no checkpoint.
type written []writeMark

type writeMark struct {
	position uint64
	name     uint32
}

func (w *written) add(position uint64, resource string) {
	if len(*w) == 2*writesKept {
		*w = slices.Delete(*w, 0, writesKept)
	}
	*w = append(*w, writeMark{position, wire.HashName(resource)})
}

// after returns a page of the writes since a position, and the position that it reaches.
func (w written) after(position, present uint64) (names []uint32, reached uint64) {
	first, _ := slices.BinarySearchFunc(w, position+1, func(m writeMark, p uint64) int { return cmp.Compare(m.position, p) })
	if w, reached = w[first:], present; len(w) > writesPage {
		w, reached = w[:writesPage], w[writesPage-1].position
	}
	names = make([]uint32, len(w))
	for i, mark := range w {
		names[i] = mark.name
	}
	return names, reached
}
