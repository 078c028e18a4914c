package pgdriver

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// The driver counts a decimal column in units of its last place, as its operations do (record/decimal.go).
// Amounts, bounds, floors, pins and held units are all such counts. They become decimals only in SQL.

// scale returns the places of a numeric that an operation can count in units, and 0 for any other column.
func (c *column) scale() uint32 {
	const scaleBits = 0x7ff // of a numeric's modifier. A negative scale looks large
	if scale := (c.Modifier - modifierHeader) & scaleBits; c.OID == pgtype.NumericOID && c.Modifier >= 0 && scale <= record.MaxScale {
		return uint32(scale)
	}
	return 0
}

// hasUnits reports whether each of the column's numbers has one spelling, which is that of record.AppendUnits.
func (c *column) hasUnits() bool { return c.integerBits() > 0 || c.scale() > 0 }

// scaleOf is column.scale by name.
func (t *table) scaleOf(name string) uint32 {
	if found, err := t.find([]string{name}); err == nil {
		return found[0].scale()
	}
	return 0
}

// checkScale refuses an operation whose units are not its column's. The server would round the sum, or add a hundred times too much.
func (t *table) checkScale(op *wire.Op) error {
	if op.Scale == 0 {
		return nil
	}
	if i := t.fieldColumn(op); i >= 0 && t.columns[i].scale() != op.Scale {
		return t.otherScale(t.columns[i], op.Scale)
	}
	return nil
}

func (t *table) otherScale(c *column, declared uint32) error {
	return setupf("records.%s says scale.%s = %d, but that column has the type %s", t.records.Name, c.Name, declared, c.Declared)
}

// fromUnits returns an expression for the number that a count of units stands for.
func fromUnits(units string, scale uint32) string {
	if scale == 0 {
		return units
	}
	return fmt.Sprintf("(%s OPERATOR(pg_catalog.*) %s)", units, record.FormatUnits(1, scale))
}

// toUnits is the opposite. Its expression has no fraction.
func toUnits(number string, scale uint32) string {
	if scale == 0 {
		return number
	}
	return fmt.Sprintf("pg_catalog.trunc(%s OPERATOR(pg_catalog.*) 1e%d)", number, scale)
}
