package pgdriver

import (
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

var _ driver.BlindWriter = (*Driver)(nil)

// FitsAnyRecord implements driver.BlindWriter. It goes by a description under which a load has succeeded, so a role that may not read the table hears that at its call.
func (d *Driver) FitsAnyRecord(step *driver.Step) bool {
	t := d.cachedTable(step.Records)
	if t == nil || !t.loaded.Load() || t.readRunsCode() || !t.isPlainKey(step.Key) {
		return false
	}
	if op := step.Op; op.Kind == wire.Op_ADD { // which a null or a fraction would refuse, and which could overflow a narrower type
		i := t.fieldColumn(op)
		if i < 0 || t.columns[i].Name != op.Field || t.columns[i].OID != pgtype.Int8OID || !t.columns[i].NotNull {
			return false
		}
	}
	put, _ := t.splitValue(step.Op.Value)
	for i, member := range put {
		if t.columns[i].isResetBy(member) { // see checkOmitted
			return false
		}
	}
	return d.writePlainlyFits(step) // as an insert, which has every other check that an update has
}

// isPlainKey reports whether the table is sure to take a key, and to spell it in the same way.
func (t *table) isPlainKey(key string) bool {
	segments, err := t.records.Table.Segments(key)
	for i, segment := range segments {
		c, member := t.key[i], `"`+segment+`"`
		if c.integerBits() > 0 {
			if n, _ := strconv.ParseInt(segment, 10, 64); strconv.FormatInt(n, 10) == segment {
				member = segment
			}
		}
		if !c.storesAsWritten(member) || !plainlyFits(c.OID, c.Modifier, segment) {
			return false
		}
	}
	return err == nil
}
