package frontier

import (
	"iter"

	"sluice/internal/gotune/prefetch"
)

// Half of an intent's locks are in collections about which the census answers every question. So a claim that has a handle is only
// counted, while its class has had no question. The first question goes through all the handles, and indexes those of its class.

// quietAfter is how many claims a class indexes after its last question. It spreads the cost of such a pass.
const quietAfter = 1 << 14

type handles struct {
	holders  iter.Seq2[Timestamp, []Handle]
	indexing [classes + 1]int32 // how many more claims each class indexes at once
	deferred [classes + 1]int32 // the claims that are only counted
}

// Handle is a live claim, which can be ended without a lookup.
type Handle struct {
	resource string
	leaf     *leaf // nil if the claim is in the tree, or is only counted
	mode     Mode
	class    uint8
	indexed  bool
}

// UseHandles must precede Hold. holders yields the handles of all live claims, which the table may change.
func (t *Table) UseHandles(holders iter.Seq2[Timestamp, []Handle]) { t.holders = holders }

// Hold is Add for a claim that only Release may end. Its resource must not change until then.
func (t *Table) Hold(c Claim) Handle {
	h := Handle{resource: c.Resource, mode: c.Mode, class: classOf(c.Resource)}
	t.tally(h.class, h.mode, +1)
	switch {
	case t.indexing[h.class] > 0:
		t.indexing[h.class]--
	case h.class != classes: // since a question of any class must find a claim on ""
		t.deferred[h.class]++
		return h
	}
	h.leaf, h.indexed = t.add(c), true
	return h
}

func (t *Table) noteQuestion(resource string) {
	if resource != "" {
		t.indexClass(classOf(resource))
		return
	}
	for class := range uint8(classes) {
		t.indexClass(class)
	}
}

func (t *Table) indexClass(class uint8) {
	t.indexing[class] = quietAfter
	if t.deferred[class] > 0 {
		t.indexDeferred(class)
	}
}

func (t *Table) indexDeferred(class uint8) {
	for timestamp, claims := range t.holders {
		for i := range claims {
			if h := &claims[i]; h.class == class && !h.indexed {
				h.leaf, h.indexed = t.add(Claim{timestamp, h.resource, h.mode}), true
			}
		}
	}
	t.deferred[class] = 0
}

// Release ends the claims of a timestamp.
func (t *Table) Release(timestamp Timestamp, claims []Handle) {
	for _, h := range claims {
		t.tally(h.class, h.mode, -1)
		switch c := (Claim{timestamp, h.resource, h.mode}); {
		case !h.indexed:
			t.deferred[h.class]--
		case h.leaf == nil || h.leaf.collection == nil: // which has moved to the tree
			t.remove(c, nil)
		default:
			t.remove(c, h.leaf)
		}
	}
}

// HoldsBy is Holds for a claim that should have a handle. It asks no question of a class that defers that.
func (t *Table) HoldsBy(h Handle, c Claim) bool {
	if h.resource != c.Resource || h.mode != c.Mode {
		return false
	}
	if !h.indexed {
		return t.deferred[h.class] > 0 && t.mayHave(c)
	}
	return t.indexedOn(c.Resource).has(c)
}

// PrefetchHeld queues the first trip of a Release, and PrefetchIndexed the second.
func (t *Table) PrefetchHeld(trips *prefetch.Queue, claims []Handle) {
	for _, h := range claims {
		prefetch.Of(trips, h.leaf)
	}
}

// PrefetchIndexed follows PrefetchHeld.
func (t *Table) PrefetchIndexed(trips *prefetch.Queue, claims []Handle) {
	for _, h := range claims {
		if h.leaf != nil {
			t.flat.byName.Prefetch(trips, h.leaf.hash)
		}
	}
}

// PrefetchNew queues the memory for so many new claims.
func (t *Table) PrefetchNew(trips *prefetch.Queue, claims int) {
	for _, l := range t.flat.free[max(0, len(t.flat.free)-claims):] {
		prefetch.Of(trips, l)
	}
}
