package pgdriver

import (
	"maps"
	"math/big"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// keepRespelled returns to, with the text that from has for each array or composite column that to only spells otherwise.
// Such a column loses a part of its value whenever it is assigned from JSON, so it must not count as changed:
//
//	a column has [0:1]={1.50,2.00}     a worker reads [1.50,2.00], changes another column, and puts back [1.5,2.0]
//	                                   the array starts at 1, and a JSON null in a jsonb[] becomes NULL
func (u *usage) keepRespelled(from, to value) value {
	if from == nil || to == nil {
		return to
	}
	kept := slices.Clone(to)
	for i, c := range u.columns {
		hasParts := c.Category == "A" || c.Category == "C"
		if hasParts && from[i] != to[i] && from[i] != "" && to[i] != "" && sameMeaning(gjson.Parse(from[i]), gjson.Parse(to[i])) {
			kept[i] = from[i]
		}
	}
	return kept
}

// sameMeaning is stricter than record.SameJSON, since a mistake would drop a write: every digit of a number counts.
func sameMeaning(a, b gjson.Result) bool {
	switch {
	case a.Raw == b.Raw:
		return true
	case a.Type != b.Type || a.IsObject() != b.IsObject():
		return false
	case a.IsObject():
		return !repeatsName(a) && !repeatsName(b) && maps.EqualFunc(a.Map(), b.Map(), sameMeaning)
	case a.IsArray():
		return slices.EqualFunc(a.Array(), b.Array(), sameMeaning)
	case a.Type == gjson.Number:
		var x, y big.Rat
		_, hasX := x.SetString(a.Raw)
		_, hasY := y.SetString(b.Raw)
		return hasX && hasY && x.Cmp(&y) == 0 && (a.Raw[0] == '-') == (b.Raw[0] == '-') // a float has two zeros
	}
	return a.Str == b.Str && !strings.ContainsRune(a.Str, utf8.RuneError) // which stands for any lone surrogate
}

func repeatsName(object gjson.Result) bool {
	return len(object.Get("@keys").Array()) != len(object.Map())
}
