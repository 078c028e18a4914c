package wire

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// ToolSet names some tools in four bytes each, since it goes through the log with every seal.
// Among 1,000 tools, the chance that any two get the same bytes is about 1 in 10,000.
type ToolSet []byte

// With returns the set with one more tool, and may change the old one.
func (s ToolSet) With(tool string) ToolSet {
	if s.Has(tool) {
		return s
	}
	return binary.BigEndian.AppendUint32(s, hashTool(tool))
}

// Has reports whether a tool is in the set.
func (s ToolSet) Has(tool string) bool {
	hash := hashTool(tool)
	for member := range slices.Chunk(s, 4) {
		if len(member) == 4 && binary.BigEndian.Uint32(member) == hash {
			return true
		}
	}
	return false
}

// hashTool is FNV-1a. Stored rows hold its results, so it must never change.
func hashTool(name string) uint32 {
	hash := uint32(2166136261)
	for i := range len(name) {
		hash = (hash ^ uint32(name[i])) * 16777619
	}
	return hash
}

// Compare orders a decision against a place in the list. The older is less.
func (l *Listed) Compare(c *HistoryCursor) int {
	if c.Era != nil && l.Era != *c.Era {
		return cmp.Compare(l.Era, *c.Era)
	}
	return cmp.Or(cmp.Compare(l.WallMs, c.WallMs), cmp.Compare(l.Epoch, c.Epoch))
}

// Cursor returns the decision's own place.
func (l *Listed) Cursor() *HistoryCursor {
	return &HistoryCursor{Era: new(l.Era), WallMs: l.WallMs, Epoch: l.Epoch}
}

// NewestFirst orders decisions as they are listed.
func NewestFirst(a, b *Listed) int {
	return cmp.Or(cmp.Compare(b.Era, a.Era), cmp.Compare(b.WallMs, a.WallMs), cmp.Compare(b.Epoch, a.Epoch))
}

// Abridged starts the digest that a gateway keeps in place of a call's tool or arguments that are too large.
const Abridged = "(too large) "
