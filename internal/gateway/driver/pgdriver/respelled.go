package pgdriver

import (
	"slices"

	"sluice/internal/jsonvalue"
)

// keepRespelled returns to, with the text that from has for each array or composite column that to only spells otherwise.
// Such a column loses a part of its value whenever it is assigned from JSON, so it must not count as changed:
//
//	a column has [0:1]={1.50,2.00}     a worker reads [1.50,2.00], changes another column, and puts back [1.5,2.0]
//	                                   the array starts at 1, and a JSON null in a jsonb[] becomes NULL
//
// The same goes for any column of a row that the run has read, or its 10.50 would become 10.5. A document is all one column, which the run means to write.
func (u *usage) keepRespelled(from, to value) value {
	if from == nil || to == nil {
		return to
	}
	kept := to
	for i, c := range u.columns {
		keeps := c.Category == "A" || c.Category == "C" || u.wasRead && !u.records.Documents
		if keeps && from[i] != to[i] && from[i] != "" && to[i] != "" && !c.spellsOneWay(from[i], to[i]) && jsonvalue.EqualFunc(from[i], to[i], sameWithSign) {
			kept = slices.Clone(kept)
			kept[i] = from[i]
		}
	}
	return kept
}

// sameWithSign tells 0 from -0, as a column of floats does.
// spellsOneWay reports whether two members are integers as their column stores them.
func (c *column) spellsOneWay(a, b string) bool {
	return c.integerBits() > 0 && c.storesAsWritten(a) && c.storesAsWritten(b)
}

func sameWithSign(a, b string) bool {
	return jsonvalue.SameNumber(a, b) && (a[0] == '-') == (b[0] == '-')
}
