package frontier

import (
	"slices"
	"strings"

	"sluice/internal/txn/table"
)

// Most first segments name a collection, whose resources are all of one depth. Two of those overlap only if they are the same, so
// their claims are in a hash table, where each takes one lookup and no allocation. The first claim or question of another depth moves
// the collection's claims to the tree, which has all of them until none is left. So a claim is moved at most once.

// flat is the claims of such collections. Its zero value is empty.
type flat struct {
	few    []*collection          // which stay when they are empty
	others map[string]*collection // by first segment
	byName table.Index
	leaves []*leaf // by their numbers in the index, less 1
	free   []*leaf
}

const (
	// fewCollections is how many are found by comparing their names, which is quicker than a map.
	fewCollections = 16
	// keptLeaves bounds the memory that stays for use again.
	keptLeaves = 1 << 16
)

type collection struct {
	name  string
	depth int // of all its leaves, if it has any
	first *leaf
}

// leaf is a resource that is claimed.
type leaf struct {
	name           string
	on             timestamps
	hash           table.Hash
	number         uint32
	collection     *collection
	previous, next *leaf // in its collection
	nameRoom       [56]byte
}

func depthOf(resource string) int { return strings.Count(resource[1:], "/") }

func (f *flat) find(hash table.Hash, resource string) *leaf {
	for number := range f.byName.Candidates(hash) {
		if l := f.leaves[number-1]; l.name == resource {
			return l
		}
	}
	return nil
}

// collectionOf returns that of a resource's first segment, which may be empty, or nil. The resource must not be "".
func (f *flat) collectionOf(resource string) *collection {
	for _, c := range f.few {
		if c.name[0] == resource[0] && Covers(c.name, resource) {
			return c
		}
	}
	if len(f.others) == 0 {
		return nil
	}
	return f.others[Step("", resource)]
}

// newCollection takes the place of an empty one if the few are all taken, so that those come to be the busy ones.
func (f *flat) newCollection(resource string) *collection {
	c := &collection{name: strings.Clone(Step("", resource))}
	switch i := slices.IndexFunc(f.few, (*collection).empty); {
	case len(f.few) < fewCollections:
		f.few = append(f.few, c)
	case i >= 0:
		f.few[i] = c
	case f.others == nil:
		f.others = map[string]*collection{c.name: c}
	default:
		f.others[c.name] = c
	}
	return c
}

func (c *collection) empty() bool { return c == nil || c.first == nil }

// newLeaf returns nil if the resource's collection has leaves of another depth.
func (f *flat) newLeaf(hash table.Hash, resource string) *leaf {
	c, depth := f.collectionOf(resource), depthOf(resource)
	if c == nil {
		c = f.newCollection(resource)
	} else if !c.empty() && c.depth != depth {
		return nil
	}
	var l *leaf
	if last := len(f.free) - 1; last >= 0 {
		l, f.free = f.free[last], f.free[:last]
	} else {
		l = &leaf{number: uint32(len(f.leaves) + 1)}
		f.leaves = append(f.leaves, l)
	}
	room := table.Room(l.nameRoom[:])
	l.name, l.hash, l.collection, l.previous, l.next = room.String(resource), hash, c, nil, c.first
	if c.first != nil {
		c.first.previous = l
	}
	c.first, c.depth = l, depth
	f.byName.Add(hash, l.number)
	return l
}

// drop frees a leaf that has no claims.
func (f *flat) drop(l *leaf) {
	f.unlink(l)
	f.recycle(l)
}

func (f *flat) unlink(l *leaf) {
	f.byName.Remove(l.hash, l.number)
	c := l.collection
	if l.next != nil {
		l.next.previous = l.previous
	}
	if l.previous != nil {
		l.previous.next = l.next
	} else {
		c.first = l.next
	}
	if c.empty() && len(f.others) > 0 {
		delete(f.others, c.name)
	}
	l.on, l.collection, l.previous, l.next = timestamps{}, nil, nil, nil
}

func (f *flat) recycle(l *leaf) {
	l.name, f.free = "", append(f.free, l)
	if f.byName.Len() == 0 && len(f.leaves) > keptLeaves {
		*f = flat{}
	}
}

// moveAllTo gives a tree every claim.
func (f *flat) moveAllTo(root *node) {
	for _, c := range f.few {
		f.moveTo(root, c)
	}
	for _, c := range f.others {
		f.moveTo(root, c)
	}
}

// moveTo gives a tree all the claims of a collection.
func (f *flat) moveTo(root *node, c *collection) {
	for !c.empty() {
		l := c.first
		l.on.ascend(held{}, func(h held) bool {
			root.add(l.name, h)
			return true
		})
		f.unlink(l)
		f.leaves[l.number-1] = &leaf{number: l.number} // since a Handle must see that it has moved
		f.recycle(f.leaves[l.number-1])
	}
}
