package resources

import (
	"iter"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
)

// Under a first segment that is watched, the rows form a tree: each has a row for every resource above it, up to "".
// A row is kept while it has children, and sums them up. Very deep names are an exception: see deep.go.

// tree is a row's place in that tree, and its locks. It is an index.
type tree struct {
	parent *Row
	deep   *deepIndex // nil unless its name is deep
	below  *subtree   // nil unless it has had children
	place  int        // among its parent's locked children, while it is one
	locks  []*Lock
	kinds  map[*wire.PendingCall]int // counts the locks by Kind, once there have been many
	room   [1]*Lock
}

// subtree sums up the rows strictly below a row.
type subtree struct {
	children, owed, owedUndos int
	locked                    []*Row // the children with a lock on or below them
}

// Root returns the first segment of a resource.
func Root(name string) string {
	if i := strings.IndexByte(name, '/'); i >= 0 {
		return name[:i]
	}
	return name
}

// maxWatched is the number of watched first segments from which all are watched. A worker can declare its
// function again and again with new ones. Each would be kept for good, and would take a look at every row.
const maxWatched = 1024

// Watched reports whether an opaque tool has ever read under a resource's first segment, or may have.
func (t *Table) Watched(name string) bool {
	return len(t.watched) > 0 && (t.watched[Root(name)] || len(t.watched) >= maxWatched)
}

// Watch starts to watch a resource's first segment, for good.
func (t *Table) Watch(name string) {
	if t.Watched(name) {
		return
	}
	all := t.all.Edit()
	all.Watched = append(all.Watched, strings.Clone(Root(name)))
	t.watched[all.Watched[len(all.Watched)-1]] = true
	all.NarrowFrom, all.NarrowBefore = 1, max(all.NarrowBefore, t.log.Position)+1 // a new bound, for a new trace
	for r := range t.rows.All() {
		t.link(r) // Earlier changes need not be summed up, since no opaque read is older than this.
	}
	t.owner.Watching()
}

func (t *Table) link(r *Row) {
	if r.parent != nil || r.Name == "" || !t.Watched(r.Name) {
		return
	}
	name := parentName(r.Name)
	if r.deep != nil {
		name = lastInTree(r.Name)
	}
	parent := t.Use(name)
	t.link(parent) // so that what r adds reaches every row above it
	if parent.below == nil {
		parent.below = &subtree{}
	}
	r.parent = parent
	parent.below.children++
	r.countOwedAbove(int(r.Owed), int(r.OwedUndos))
	if len(r.locks) > 0 {
		r.joinLocked()
	}
}

func parentName(name string) string { return name[:max(0, strings.LastIndexByte(name, '/'))] }

func (t *Table) unlink(r *Row) {
	if r.parent == nil {
		return
	}
	r.parent.below.children--
	if !r.parent.hasChildren() {
		t.noteUnused(r.parent)
	}
}

func (r *Row) hasChildren() bool { return r.below != nil && r.below.children > 0 }

// SummedUp reports whether the resources above a row take account of it, as they do if it is watched.
func (r *Row) SummedUp() bool { return r.parent != nil }

func (r *Row) countOwedAbove(owed, undos int) {
	for above := r.parent; above != nil; above = above.parent {
		above.below.owed += owed
		above.below.owedUndos += undos
	}
}

// above yields the rows above a watched resource, from the lowest. own is its own row, or nil.
func (t *Table) above(name string, own *Row) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		r := own
		for name := name; name != "" && (r == nil || r.deep != nil); {
			name = parentName(name)
			if r = t.Get(name); r != nil && !yield(r) {
				return
			}
		}
		for r != nil && r.parent != nil && yield(r.parent) {
			r = r.parent
		}
	}
}

// Undelivered looks for an undelivered effect that overlaps a watched resource, and returns the resource to wait for.
func (t *Table) Undelivered(name string) (waitFor string, found bool) {
	own := t.Get(name)
	if own != nil && own.Owed > 0 {
		return name, true
	}
	return t.undeliveredAround(name, own)
}

// UndeliveredAround is Undelivered for the effects that are strictly above or below the resource.
func (t *Table) UndeliveredAround(name string) (waitFor string, found bool) {
	return t.undeliveredAround(name, t.Get(name))
}

func (t *Table) undeliveredAround(name string, own *Row) (waitFor string, found bool) {
	if own != nil && own.below != nil && own.below.owed > 0 || isDeep(name) && t.deep.owed.anyBelow(name) {
		return name, true
	}
	for above := range t.above(name, own) {
		if above.Owed > 0 {
			return above.Name, true
		}
	}
	return "", false
}

// Undoing is Undelivered for compensations alone, and for any resource.
func (t *Table) Undoing(name string) (waitFor string, found bool) {
	if !t.Watched(name) {
		return "", false
	}
	own := t.Get(name)
	if own != nil && (own.OwedUndos > 0 || own.below != nil && own.below.owedUndos > 0) || isDeep(name) && t.deep.undoing.anyBelow(name) {
		return name, true
	}
	for above := range t.above(name, own) {
		if above.OwedUndos > 0 {
			return above.Name, true
		}
	}
	return "", false
}

// LastChange is the latest position at which anything that overlaps a watched resource may have changed.
func (t *Table) LastChange(name string) uint64 {
	_, own := t.remembered(name)
	last := max(t.Horizon(), own.changed, own.changedBelow)
	if isDeep(name) {
		last = max(last, t.deep.lastChange(name))
	}
	for name := range frontier.Above(name) {
		_, above := t.remembered(name)
		last = max(last, above.changed)
	}
	return last
}
