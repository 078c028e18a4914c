package pgdriver

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// A held column is the sum of its row's pins (I47). Sluice changes both in one statement. If any other statement changes the column, a trigger gives it that sum. Otherwise:
//
//	a web app loads a row, and a promise then holds its last unit     the app sells that unit, and saves every column, with held = 0
//
// The trigger tells Sluice's statements by their text, which names the pins, so it lets a gateway of 0.5.0 through as well. It stops mistakes, not attacks.

const (
	heldTrigger = "sluice_room_held"

	// keepsHeldSQL is true if that trigger fires in all of a table's `parts`, in every session.
	keepsHeldSQL = `NOT EXISTS (SELECT FROM unnest(parts) part
		WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = part AND tgname = '` + heldTrigger + `' AND tgenabled = 'A'))`

	// passesHeldTrigger ends a statement of Sluice's that changes a held column alone.
	passesHeldTrigger = " /* " + pinsPrefix + " */"
)

// heldStatements makes that trigger, once the table has its held column. The function has its owner's rights, since another program may have none on the pins.
func (k KeptTable) heldStatements() string {
	function := fmt.Sprintf("%s.sluice_room_%.8x()", k.Schema, sha256.Sum256([]byte("held "+k.Table)))
	drop := "DO $$ BEGIN DROP FUNCTION " + function + " CASCADE; EXCEPTION WHEN undefined_function THEN END $$;"
	if k.Held == "" {
		return drop
	}
	var ofPin, ofRow []string
	for i, column := range k.Key {
		ofPin, ofRow = append(ofPin, "pin."+pinColumn(i)), append(ofRow, "old."+column)
	}
	name, isQuoted := strings.CutPrefix(strings.TrimPrefix(k.Table, k.Schema+"."), `"`)
	pins := k.Schema + "." + pinsPrefix + name
	if isQuoted {
		pins = k.Schema + `."` + pinsPrefix + name
	}
	body := fmt.Sprintf("BEGIN IF to_regclass(%s) IS NOT NULL THEN "+
		"new.%s := (SELECT coalesce(sum(pin.held), 0) || 'e-' || scale(old.%[2]s) FROM %s pin WHERE %s = %s)::numeric; END IF; RETURN new; END",
		quoteText(pins), quote(k.Held), pins, k.signedHash(ofPin), k.signedHash(ofRow))
	return fmt.Sprintf("%s IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = %s::regclass AND attname = %s) THEN "+
		"CREATE FUNCTION %s RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ %s $$; "+
		"REVOKE EXECUTE ON FUNCTION %[4]s FROM PUBLIC; "+
		"CREATE OR REPLACE TRIGGER %[6]s BEFORE UPDATE ON %s FOR EACH ROW WHEN (new.%s IS DISTINCT FROM old.%[8]s AND strpos(coalesce(current_query(), ''), '%s') = 0) EXECUTE FUNCTION %[4]s; %[10]s END IF;",
		drop, quoteText(k.Table), quoteText(k.Held), function, body, heldTrigger, k.Table, quote(k.Held), pinsPrefix, fireAlways(function))
}
