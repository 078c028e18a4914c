package catalog

import (
	"github.com/tidwall/gjson"
)

// Only 0.2.0 undid one hold while it kept another, and such an undo may still be owed.

// UndoTellsApart reports whether the tool's undo, given one result, surely leaves alone the call that had the other.
// It does if it takes some plain values from the result, such as an id, and each of them differs.
func (t *Tool) UndoTellsApart(result, other []byte) (apart bool) {
	for _, hole := range t.Undo.holes {
		if hole.Name != "@result" {
			continue
		}
		a, b := hole.Within(result), hole.Within(other)
		if a.Type == gjson.JSON || a.String() == b.String() {
			return false
		}
		apart = true
	}
	return apart
}
