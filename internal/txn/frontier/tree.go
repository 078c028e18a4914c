package frontier

import (
	"cmp"
	"strings"
)

// node is a resource that is claimed, or below which the claimed resources part ways, or the root. The resources
// between two nodes have none. Otherwise one scope of 256 names with 250 segments each would take 27 MB.
type node struct {
	name     string
	on       timestamps  // the claims on exactly this resource
	within   *timestamps // those, and the claims on anything below it. It is nil until somebody asks: see all
	children map[string]*node
	initials uint64 // has at least the bit of each child: see initial
}

// step returns the key of the child that may lead to a resource, which is strictly below n.
func (n *node) step(resource string) string { return Step(n.name, resource) }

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

// find returns the claims on the very resource, or nil.
func (n *node) find(resource string) *timestamps {
	for ; n != nil && Covers(n.name, resource); n = n.child(resource) {
		if len(n.name) == len(resource) {
			return &n.on
		}
	}
	return nil
}

// all returns the claims on a node's resource and below it. Most tables are never asked about a whole
// collection, so a node keeps that set only from the first such question on.
func (n *node) all() *timestamps {
	if len(n.children) == 0 {
		return &n.on
	}
	if n.within == nil {
		n.within = &timestamps{}
		n.gather(n.within)
	}
	return n.within
}

func (n *node) gather(into *timestamps) {
	n.on.ascend(held{}, func(h held) bool {
		into.change(h)
		return true
	})
	for _, child := range n.children {
		child.gather(into)
	}
}

func (n *node) add(resource string, h held) {
	for len(n.name) < len(resource) {
		n.within.change(h)
		n = n.childTowards(resource)
	}
	n.within.change(h)
	n.on.change(h)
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
		child.name, child.within = old.name[:SharedLength(old.name, resource)], old.within.clone()
		child.adopt(old)
	}
	n.adopt(child)
	return child
}

func (n *node) remove(resource string, h held) {
	if n == nil || !Covers(n.name, resource) {
		panic(noSuchClaim)
	}
	n.within.change(h)
	if len(n.name) == len(resource) {
		n.on.change(h)
		return
	}
	key := n.step(resource)
	child := n.children[key]
	child.remove(resource, h)
	if child.on.empty() && len(child.children) <= 1 {
		n.disown(key)
		for _, only := range child.children {
			only.within = cmp.Or(only.within, child.within)
			n.adopt(only)
		}
	}
}

// overlapping visits the sets that together have all the claims which overlap a resource.
func (n *node) overlapping(resource string, visit func(*timestamps)) {
	for ; n != nil; n = n.child(resource) {
		if Covers(resource, n.name) {
			visit(n.all())
			return
		}
		if !Covers(n.name, resource) {
			return
		}
		if !n.on.empty() {
			visit(&n.on)
		}
	}
}
