package pgdriver

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A credit is promised only in the lower half of its column's range. In the upper half, a trigger keeps **room** for the largest
// credit that each of the row's pins could stand for. Otherwise:
//
//	a credit of 9 is promised, and the call is accepted      another writer takes the column to its type's limit
//	the apply overflows                                      the call stands, and the writes are parked
//
// The trigger changes nothing, and its error means "wait". So it does not count as the user's code.

// ownTriggerSQL is true for the row of such a trigger in pg_trigger, and for those of the guard, which change nothing either.
const ownTriggerSQL = `starts_with(tgname, 'sluice_room_')`

// roomySQL lists the columns of the table c whose trigger is enabled in all its `parts`, and counts its present pins. It says of each whether that fires in every session.
const roomySQL = `(SELECT json_object_agg(attname, strpos(prosrc, 'sluice_guard') > 0
		AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (parts) AND tgname = g.tgname AND tgenabled <> 'A')) FROM pg_trigger g JOIN pg_proc f ON f.oid = tgfoid JOIN pg_depend ON (classid, objid) = (g.tableoid, g.oid)
	JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
	WHERE tgrelid = c.oid AND attrelid = c.oid AND ` + ownTriggerSQL + ` AND strpos(prosrc, ` + pinsNameSQL + ` || ' ') > 0
	AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (parts) AND tgname = g.tgname AND tgenabled IN ('D', 'R')))`

// Room describes a credited column. Its names are as they would stand in SQL.
type Room struct {
	Table, Column string
	Pins          string // with its schema
	Limit         int64  // of the column's type, in units
	Scale         uint32
	IsOwnPin      string // a condition on the rows `pin` and `new`
}

// Statements makes the column's trigger. A transaction with an older snapshot could miss a pin, so while any promise is open it must leave room for all that there can be.
// The function has its owner's rights, since another program may have none on the pins.
func (r Room) Statements() string {
	name, half := fmt.Sprintf("sluice_room_%.8x", sha256.Sum256([]byte(r.Table+"."+r.Column))), r.Limit/2
	count := fmt.Sprintf("DECLARE pins bigint := (SELECT count(*) FROM %s pin WHERE %s); BEGIN "+
		"IF current_setting('transaction_isolation') <> 'read committed' THEN IF sluice_guard.is_kept(0) THEN pins := %d; END IF; END IF;", r.Pins, r.IsOwnPin, maxSharers)
	body := fmt.Sprintf("%s IF new.%s > %s - %s * pins THEN RAISE restrict_violation USING TABLE = '%s' || tg_table_name, "+
		"MESSAGE = 'this value may leave no room for the credits that Sluice has promised'; END IF; RETURN NULL; END",
		count, r.Column, record.FormatUnits(r.Limit, r.Scale), record.FormatUnits(half/maxSharers, r.Scale), pinsPrefix)
	return besidePromises(fmt.Sprintf("CREATE OR REPLACE FUNCTION %[1]s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $%[1]s$ %[2]s $%[1]s$; "+
		"REVOKE EXECUTE ON FUNCTION %[1]s() FROM PUBLIC; "+
		"CREATE OR REPLACE TRIGGER %[1]s AFTER UPDATE ON %[3]s FOR EACH ROW WHEN (new.%[4]s > %[5]s AND new.%[4]s > old.%[4]s) EXECUTE FUNCTION %[1]s(); ",
		name, body, r.Table, r.Column, record.FormatUnits(half, r.Scale)) + fireAlways(name+"()"))
}

func (p *promising) roomOf(t *table, c *column) Room {
	var isOwn []string
	for i, key := range t.key {
		isOwn = append(isOwn, fmt.Sprintf("pin.%s %s new.%s", pinColumn(i), key.equals(), key.quoted))
	}
	return Room{Table: t.Qualified, Pins: p.Pins, Column: c.quoted, Limit: c.greatest(), Scale: c.scale(), IsOwnPin: strings.Join(isOwn, " AND ")}
}

// mayTakeRoom reports whether an add leaves a value that the trigger would look at. A fold makes its pins too late for that. p may be nil.
func (p *promising) mayTakeRoom(op *wire.Op, n int64) bool {
	return p != nil && op.Delta > 0 && p.unadded[op.Field] == "" && n > p.limits[op.Field]/2
}
