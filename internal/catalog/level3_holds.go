package catalog

import (
	"slices"

	"github.com/tidwall/gjson"
)

// Only the renewals of level 3 undo one hold while they keep another.

// UndoNamesResult reports whether the tool's undo takes anything from the result of the call that it undoes.
func (t *Tool) UndoNamesResult() bool {
	for _, hole := range t.Undo.holes {
		if hole.Name == "@result" {
			return true
		}
	}
	return false
}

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

// DeclaredToCommute reports whether either tool says that their order does not matter, even if their calls must still take turns.
func (t *Tool) DeclaredToCommute(other *Tool) bool {
	return t.Commutes(other) || slices.Contains(t.serializedWith, other.Name) || slices.Contains(other.serializedWith, t.Name)
}
