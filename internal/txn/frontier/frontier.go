// Package frontier says who may still commit on a resource.
//
// A resource is a name such as "doc/public/faq". It covers every name
// below it, and "" covers all. A claim says "I may still commit on this", and a
// resource's frontier is the oldest timestamp among the claims that overlap it. A
// sealed workflow passes the gate once no conflicting claim is older than it.
package frontier

import (
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/google/btree"
)

// Timestamp is a workflow's seniority: the lower, the older.
type Timestamp uint64

// Newest is younger than every timestamp.
const Newest Timestamp = math.MaxUint64

// Mode is how a resource is used.
type Mode uint8

// The first five can be claimed. The last three only ever ask.
const (
	Read       Mode = iota // its exact committed value
	OpaqueRead             // an opaque read, which also sees uncommitted reversible effects
	Add                    // a bounded add, evaluated again at the gate
	Write                  // anything else
	Answers                // the yes or no of predicates and bounded adds. Whether an Add conflicts depends on values: see Older
	LogCall                // sending a reversible effect
	Settle                 // committing one, which an OpaqueRead is waiting for and must not block
	Check                  // predicates and refused adds, which change nothing and are evaluated again at the gate
	claimable  = LogCall
)

// conflicts lists, for each mode, the claims that it waits for.
var conflicts = [...][]Mode{
	Read:       {Add, Write},
	OpaqueRead: {Add, Write},
	Add:        {Read, OpaqueRead, Write},
	Write:      {Read, OpaqueRead, Add, Write, Answers},
	LogCall:    {OpaqueRead},
	Settle:     {Read, Write},
	Check:      {Write},
}

// Claim is a timestamp's use of a resource.
type Claim struct {
	Timestamp Timestamp
	Resource  string
	Mode      Mode
}

// Bytes is about the most that a claim on a resource takes, here and in its owner's list.
func Bytes(resource string) int { return 1024 + 2*len(resource) }

// Table holds the live claims. Its zero value is empty.
type Table struct {
	root  node
	spare *btree.FreeListG[held]
	count [len(conflicts)]int // the claims of each mode
}

// node is a resource that is claimed, or below which the claimed resources part ways, or the root. The resources
// between two nodes have none. Otherwise one scope of 256 names with 250 segments each would take 27 MB.
type node struct {
	name     string
	on       *timestamps // the claims on exactly this resource, or nil
	within   *timestamps // those, and the claims on anything below it
	children map[string]*node
	initials uint64 // has at least the bit of each child: see initial
}

// step returns the key of the child that may lead to a resource, which is strictly below n.
func (n *node) step(resource string) string { return Step(n.name, resource) }

// Step returns the next segment on the way from a resource to one that is strictly below it.
func Step(above, below string) string {
	rest := below[len(above):]
	if i := strings.IndexByte(rest[1:], '/'); i >= 0 {
		return rest[:i+1]
	}
	return rest
}

func (n *node) adopt(child *node) {
	if n.children == nil {
		n.children = map[string]*node{}
	}
	n.children[n.step(child.name)] = child
	n.initials |= n.initial(child.name)
}

// initial returns a bit for the byte of a resource that follows n's name and a slash. A step has the bit of all that is below it.
func (n *node) initial(resource string) uint64 {
	at := len(n.name) + min(1, len(n.name))
	if at >= len(resource) {
		return 1 << ('/' % 64) // its last segment is empty
	}
	return 1 << (resource[at] % 64)
}

// child returns the child that may lead to a resource below n, or nil. Few resources are claimed, so it mostly needs no lookup.
func (n *node) child(resource string) *node {
	if n.initials&n.initial(resource) == 0 {
		return nil
	}
	return n.children[n.step(resource)]
}

// fewChildren is up to how many children a node's initials are kept exact.
const fewChildren = 4

func (n *node) disown(step string) {
	if delete(n.children, step); len(n.children) > fewChildren {
		return
	}
	n.initials = 0
	for _, child := range n.children {
		n.initials |= n.initial(child.name)
	}
}

// on returns the claims on the very resource, or nil.
func (t *Table) on(resource string) *timestamps {
	for n := &t.root; n != nil && Covers(n.name, resource); n = n.child(resource) {
		if len(n.name) == len(resource) {
			return n.on
		}
	}
	return nil
}

// Empty reports whether there are no claims.
func (t *Table) Empty() bool { return t.root.within == nil || t.root.within.Len() == 0 }

// Len counts the claims.
func (t *Table) Len() (claims int) {
	for _, n := range t.count {
		claims += n
	}
	return claims
}

// Holds reports whether a claim is live.
func (t *Table) Holds(c Claim) bool {
	claims := t.on(c.Resource)
	return claims != nil && claims.Has(held{mode: c.Mode, timestamp: c.Timestamp})
}

// Has reports whether there is a claim of a mode on the very resource.
func (t *Table) Has(resource string, mode Mode) (has bool) {
	if t.count[mode] == 0 {
		return false
	}
	if claims := t.on(resource); claims != nil {
		claims.AscendGreaterOrEqual(held{mode: mode}, func(h held) bool {
			has = h.mode == mode
			return false
		})
	}
	return has
}

// timestamps is ordered by mode and then by age. Under claims = "begin" one has every open workflow.
type timestamps = btree.BTreeG[held]

type held struct {
	mode      Mode
	timestamp Timestamp
	times     int
}

func (a held) before(b held) bool {
	return a.mode < b.mode || a.mode == b.mode && a.timestamp < b.timestamp
}

// Add makes a claim live.
func (t *Table) Add(c Claim) {
	if t.spare == nil {
		t.spare = btree.NewFreeListG[held](btree.DefaultFreeListSize)
	}
	t.count[c.Mode]++
	n := &t.root
	for t.insert(&n.within, c); len(n.name) < len(c.Resource); t.insert(&n.within, c) {
		n = n.childTowards(c.Resource)
	}
	t.insert(&n.on, c)
}

// childTowards returns the child that covers a resource, and makes it if there is none.
func (n *node) childTowards(resource string) *node {
	old := n.child(resource)
	if old != nil && Covers(old.name, resource) {
		return old
	}
	child := &node{}
	if old == nil {
		child.name = strings.Clone(resource)
	} else {
		child.name, child.within = old.name[:SharedLength(old.name, resource)], old.within.Clone() // which copies nothing yet
		child.adopt(old)
	}
	n.adopt(child)
	return child
}

// SharedLength returns the length of the lowest resource that covers both a and b.
func SharedLength(a, b string) (length int) {
	for i := 0; ; i++ {
		if (i == len(a) || a[i] == '/') && (i == len(b) || b[i] == '/') {
			length = i
		}
		if i == len(a) || i == len(b) || a[i] != b[i] {
			return length
		}
	}
}

// Remove ends a claim that was added.
func (t *Table) Remove(c Claim) {
	t.root.remove(c)
	t.count[c.Mode]--
}

func (n *node) remove(c Claim) {
	if n == nil || !Covers(n.name, c.Resource) {
		panic("frontier: no such claim")
	}
	remove(n.within, c)
	if len(n.name) == len(c.Resource) {
		if remove(n.on, c); n.on.Len() == 0 {
			n.on = nil
		}
		return
	}
	key := n.step(c.Resource)
	child := n.children[key]
	if child.remove(c); child.on == nil && len(child.children) <= 1 {
		n.disown(key)
		for _, only := range child.children {
			n.adopt(only)
		}
	}
}

// Blocker returns an older timestamp with a claim that conflicts with c, or 0.
//
// It returns the youngest of them, not the frontier: a queue in which each waits
// for the one in front wakes one workflow at a time instead of all of them.
func (t *Table) Blocker(c Claim) (blocker Timestamp) {
	if !slices.ContainsFunc(conflicts[c.Mode], func(mode Mode) bool { return t.count[mode] > 0 }) {
		return 0
	}
	for claims := range t.overlapping(c.Resource) {
		for _, mode := range conflicts[c.Mode] {
			claims.DescendLessOrEqual(held{mode: mode, timestamp: c.Timestamp}, func(h held) bool {
				if h.mode == mode && h.timestamp < c.Timestamp {
					blocker = max(blocker, h.timestamp)
				}
				return h.mode == mode && h.timestamp == c.Timestamp
			})
		}
	}
	return blocker
}

// Older yields the timestamps that are older than c's and have a claim of the same mode on the very same resource,
// the oldest first.
func (t *Table) Older(c Claim) iter.Seq[Timestamp] {
	return func(yield func(Timestamp) bool) {
		if claims := t.on(c.Resource); claims != nil {
			claims.AscendRange(held{mode: c.Mode}, held{mode: c.Mode, timestamp: c.Timestamp}, func(h held) bool { return yield(h.timestamp) })
		}
	}
}

// Frontier returns the oldest timestamp with a claim that overlaps resource, or Newest.
func (t *Table) Frontier(resource string) Timestamp {
	oldest := Newest
	for claims := range t.overlapping(resource) {
		for mode := range claimable {
			claims.AscendGreaterOrEqual(held{mode: mode}, func(h held) bool {
				oldest = min(oldest, h.timestamp)
				return false
			})
		}
	}
	return oldest
}

func (t *Table) overlapping(resource string) iter.Seq[*timestamps] {
	return func(yield func(*timestamps) bool) {
		visit := func(claims *timestamps) bool { return claims == nil || yield(claims) }
		for n := &t.root; n != nil; n = n.child(resource) {
			if Covers(resource, n.name) {
				visit(n.within)
				return
			}
			if !Covers(n.name, resource) || !visit(n.on) {
				return
			}
		}
	}
}

func (t *Table) insert(into **timestamps, c Claim) {
	if *into == nil {
		*into = btree.NewWithFreeListG(16, held.before, t.spare)
	}
	if old, found := (*into).ReplaceOrInsert(held{c.Mode, c.Timestamp, 1}); found {
		(*into).ReplaceOrInsert(held{c.Mode, c.Timestamp, old.times + 1})
	}
}

func remove(claims *timestamps, c Claim) {
	switch old, found := claims.Delete(held{mode: c.Mode, timestamp: c.Timestamp}); {
	case !found:
		panic("frontier: no such claim")
	case old.times > 1:
		claims.ReplaceOrInsert(held{c.Mode, c.Timestamp, old.times - 1})
	}
}

// Above yields the resources that cover this one, from its parent up to "".
func Above(resource string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for name := resource; name != ""; {
			name = name[:max(0, strings.LastIndexByte(name, '/'))]
			if !yield(name) {
				return
			}
		}
	}
}

// Overlap reports whether one of two resources covers the other.
func Overlap(a, b string) bool { return Covers(a, b) || Covers(b, a) }

// Covers reports whether a resource is another, or lies above it.
func Covers(above, below string) bool {
	return above == "" || strings.HasPrefix(below, above) && (len(above) == len(below) || below[len(above)] == '/')
}
