// Package overlap finds what has been filed under the resources that overlap a given one.
package overlap

import (
	"cmp"
	"iter"

	"github.com/google/btree"

	"sluice/internal/txn/frontier"
)

// Index is a set of pairs of a resource and a key. No resource in it is empty.
type Index[K cmp.Ordered] struct{ entries *btree.BTreeG[entry[K]] }

type entry[K cmp.Ordered] struct {
	resource string
	key      K
}

// NewIndex returns an empty index. No key may be below the zero value of K.
func NewIndex[K cmp.Ordered]() Index[K] {
	return Index[K]{btree.NewG(16, func(a, b entry[K]) bool {
		return cmp.Or(cmp.Compare(a.resource, b.resource), cmp.Compare(a.key, b.key)) < 0
	})}
}

// Empty reports whether nothing is filed.
func (x Index[K]) Empty() bool { return x.entries.Len() == 0 }

// Add files a key under some resources. It keeps their names.
func (x Index[K]) Add(key K, resources ...string) {
	for _, resource := range resources {
		x.entries.ReplaceOrInsert(entry[K]{resource, key})
	}
}

// Remove undoes Add.
func (x Index[K]) Remove(key K, resources ...string) {
	for _, resource := range resources {
		x.entries.Delete(entry[K]{resource, key})
	}
}

// Find yields the keys that are filed at, above or below any of some resources. A key may come more than once.
// The index must not change meanwhile.
func (x Index[K]) Find(resources ...string) iter.Seq[K] {
	return func(yield func(K) bool) {
		more := true
		visit := func(from, to string) {
			x.entries.AscendRange(entry[K]{resource: from}, entry[K]{resource: to}, func(e entry[K]) bool {
				more = more && yield(e.key)
				return more
			})
		}
		for _, resource := range resources {
			visit(resource, resource+"\x00")
			visit(resource+"/", resource+"0") // '0' follows '/'
			for above := range frontier.Above(resource) {
				visit(above, above+"\x00")
			}
		}
	}
}

// Any reports whether a resource of one list overlaps a resource of the other.
func Any(a, b []string) bool {
	for _, x := range a {
		for _, y := range b {
			if frontier.Overlap(x, y) {
				return true
			}
		}
	}
	return false
}
