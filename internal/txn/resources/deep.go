package resources

import (
	"iter"
	"strings"

	"github.com/google/btree"

	"sluice/internal/txn/frontier"
)

// A name of 250 segments would need 250 rows above it, each with a name of its own. So the tree has rows for
// only the first treeDepth segments, and the row of a deep name, which has more, is a child of the last of those. What lies below a
// deep name is looked up in a deepIndex instead. The answers are as exact as those of the tree.

const treeDepth = 8

func isDeep(name string) bool { return len(name) >= treeDepth && strings.Count(name, "/") >= treeDepth }

// lastInTree returns the first treeDepth segments of a deep name.
func lastInTree(name string) string {
	end := -1
	for range treeDepth {
		end += 1 + strings.IndexByte(name[end+1:], '/')
	}
	return name[:end]
}

// deepIndex is about all deep names, watched or not. It is not stored.
type deepIndex struct {
	locked, owed, undoing rowSet
	// The changes since the horizon are in one of these. Older ones do no harm, since every answer includes the horizon.
	recent, older changeTree
}

// rowSet is ordered by name. Its zero value is empty.
type rowSet struct{ rows *btree.BTreeG[namedRow] }

type namedRow struct {
	name string
	row  *Row
}

func (s *rowSet) set(r *Row, member bool) {
	if s.rows == nil {
		s.rows = btree.NewG(16, func(a, b namedRow) bool { return a.name < b.name })
	}
	if member {
		s.rows.ReplaceOrInsert(namedRow{r.Name, r})
	} else {
		s.rows.Delete(namedRow{name: r.Name})
	}
}

func (s *rowSet) below(name string) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		if s.rows != nil {
			s.rows.AscendRange(namedRow{name: name + "/"}, namedRow{name: name + string('/'+1)}, func(n namedRow) bool { return yield(n.row) })
		}
	}
}

func (s *rowSet) anyBelow(name string) bool {
	for range s.below(name) {
		return true
	}
	return false
}

func (d *deepIndex) noteOwed(r *Row) {
	d.owed.set(r, r.Owed > 0)
	d.undoing.set(r, r.OwedUndos > 0)
}

// loadDeepChanges finds the changes since the horizon, all of which are in rows or in the cache.
func (t *Table) loadDeepChanges() {
	note := func(name string) {
		if !isDeep(name) {
			return
		}
		if _, m := t.remembered(name); m.changed > t.Horizon() {
			t.deep.recent.add(name, m.changed)
		}
	}
	for r := range t.rows.All() {
		note(r.Name)
	}
	for name := range t.cache.Names() {
		note(name)
	}
}

// lastChange is the latest change on or below a deep name, if that is after the horizon.
func (d *deepIndex) lastChange(name string) uint64 {
	return max(d.recent.lastWithin(name), d.older.lastWithin(name))
}

func (d *deepIndex) forgetUpTo(horizon uint64) {
	if d.older.last <= horizon {
		d.older, d.recent = d.recent, changeTree{}
	}
}

// changeTree has a node for "", for each name that has changed, and for each below which such names part ways.
type changeTree struct {
	name     string
	last     uint64                 // on or below it
	children map[string]*changeTree // by frontier.Step
}

func (n *changeTree) add(name string, position uint64) {
	for n.last = max(n.last, position); len(n.name) < len(name); n.last = max(n.last, position) {
		child := n.children[frontier.Step(n.name, name)]
		if child == nil {
			child = &changeTree{name: strings.Clone(name)}
			n.adopt(child)
		} else if shared := frontier.SharedLength(child.name, name); shared < len(child.name) {
			fork := &changeTree{name: child.name[:shared], last: child.last}
			fork.adopt(child)
			n.adopt(fork)
			child = fork
		}
		n = child
	}
}

func (n *changeTree) adopt(child *changeTree) {
	if n.children == nil {
		n.children = map[string]*changeTree{}
	}
	n.children[frontier.Step(n.name, child.name)] = child
}

func (n *changeTree) lastWithin(name string) uint64 {
	for ; n != nil && frontier.Overlap(n.name, name); n = n.children[frontier.Step(n.name, name)] {
		if len(n.name) >= len(name) {
			return n.last
		}
	}
	return 0
}
