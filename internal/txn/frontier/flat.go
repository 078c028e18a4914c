package frontier

import (
	"strings"

	"sluice/internal/txn/table"
)

// Most first segments name a collection, whose resources are all of one depth. Two of those overlap only if they are the same, so
// their claims are in a hash table, where each takes one lookup and no allocation. The first claim or question of another depth moves
// the collection's claims to the tree, which has all of them until none is left. So a claim is moved at most once.

// flat is the claims of such collections. Its zero value is empty.
type flat struct {
	collections map[string]*collection // by first segment
	byName      table.Index
	leaves      []*leaf // by their numbers in the index, less 1
	free        *leaf
}

// keptCollections and keptLeaves bound the memory that stays for use again.
const keptCollections, keptLeaves = 64, 1 << 16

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
	previous, next *leaf // in its collection, or among the free ones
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

// collectionOf returns nil unless some claims under a resource's first segment are flat. The resource must not be "".
func (f *flat) collectionOf(resource string) *collection {
	if c := f.collections[Step("", resource)]; c != nil && c.first != nil {
		return c
	}
	return nil
}

// newLeaf returns nil if the resource's collection has leaves of another depth.
func (f *flat) newLeaf(hash table.Hash, resource string) *leaf {
	name, depth := Step("", resource), depthOf(resource)
	c := f.collections[name]
	switch {
	case c == nil:
		if f.collections == nil {
			f.collections = map[string]*collection{}
		}
		c = &collection{name: strings.Clone(name)}
		f.collections[c.name] = c
	case c.first != nil && c.depth != depth:
		return nil
	}
	l := f.free
	if l == nil {
		l = &leaf{number: uint32(len(f.leaves) + 1)}
		f.leaves = append(f.leaves, l)
	}
	f.free = l.next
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
	if c.first == nil && len(f.collections) > keptCollections {
		delete(f.collections, c.name)
	}
	l.on, l.collection, l.previous, l.next = timestamps{}, nil, nil, nil
}

func (f *flat) recycle(l *leaf) {
	l.name, l.next, f.free = "", f.free, l
	if f.byName.Len() == 0 && len(f.leaves) > keptLeaves {
		*f = flat{}
	}
}

// moveTo gives a tree all the claims of a collection.
func (f *flat) moveTo(root *node, c *collection) {
	for c.first != nil {
		l := c.first
		l.on.ascend(held{}, func(h held) bool {
			root.add(l.name, h)
			return true
		})
		f.unlink(l)
		f.leaves[l.number-1] = &leaf{number: l.number} // since a Handle may need its name
		f.recycle(f.leaves[l.number-1])
	}
}
