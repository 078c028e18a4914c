package pgdriver

import (
	"math"

	"github.com/jackc/pgx/v5/pgtype"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/fastcheck"
	"sluice/internal/gateway/driver"
)

var _ driver.Outliner = (*Driver)(nil)

// Edition implements driver.Outliner.
func (d *Driver) Edition() uint64 { return d.edition.Load() }

// Outline implements driver.Outliner.
func (d *Driver) Outline(records *catalog.Records) *catalog.Outline {
	if t := d.cachedTable(records); t != nil {
		return t.outline
	}
	return nil
}

func outlineOf(t *table) *catalog.Outline {
	outline := &catalog.Outline{Whole: true}
	if len(t.key) == 1 {
		outline.Key = t.key[0].rule()
	}
	for _, c := range t.columns {
		switch rule := c.rule(); {
		case !c.isResetBy(""):
		case rule == nil:
			outline.Whole = false
		default:
			outline.Columns = append(outline.Columns, rule)
		}
	}
	return outline
}

// rule accepts only what plainlyFits does. It is nil for a type that no rule can describe.
func (c *column) rule() (rule *api.ArgumentRule) {
	switch bits := c.integerBits(); {
	case c.Domain:
	case bits > 0:
		rule = fastcheck.Any(c.Name, "integer")
		rule.Minimum, rule.Maximum = math.MinInt64>>(64-bits), math.MaxInt64>>(64-bits)
	case c.OID == pgtype.UUIDOID:
		rule = fastcheck.Any(c.Name, "uuid")
	case c.OID == pgtype.BoolOID:
		rule = fastcheck.Any(c.Name, "boolean")
	case c.OID == pgtype.TextOID, c.OID == pgtype.VarcharOID:
		rule = fastcheck.Any(c.Name, "string")
		if c.Modifier >= 0 {
			rule.MaxLength = int64(c.Modifier - modifierHeader)
		}
	}
	return rule
}
