package postgres

import (
	"context"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5"

	"sluice/internal/gateway/driver/pgdriver"
	"sluice/internal/lab/history"
)

// This file has what the databases need if the carrier decides: a held column, and tables of pins.

func (t table) addHeld() []string {
	const pins = "CREATE TABLE sluice_pins_%s (cluster text NOT NULL, promise bigint NOT NULL, held bigint NOT NULL, key1 text) WITH (vacuum_truncate = off)"
	room := pgdriver.Room{Table: t.name, Pins: "public.sluice_pins_" + t.name, Column: t.column, Limit: math.MaxInt64, IsOwnPin: "pin.key1 = new.key"}
	return []string{"ALTER TABLE " + t.name + " ADD held bigint NOT NULL DEFAULT 0, ADD CHECK (" + t.column + " >= 0), " + pgdriver.HeldCheck(t.column, "held", "0"),
		fmt.Sprintf(pins, t.name), "CREATE INDEX ON sluice_pins_" + t.name + " (promise)", room.Statements(), keep(t.name, "key", "held")}
}

// keep gives a table the guard's triggers.
func keep(table, key, held string) string {
	kept := pgdriver.KeptTable{Schema: "public", Table: "public." + table, Key: []string{pgx.Identifier{key}.Sanitize()}, Pinned: held != "", Held: held}
	return "DO $all$ BEGIN " + kept.Statements() + " END $all$"
}

// checkNothingHeld follows a run in which every workflow has ended.
func (t table) checkNothingHeld(ctx context.Context, conn *pgx.Conn) error {
	var held, pins int
	const count = "SELECT (SELECT count(*) FROM %s WHERE held <> 0), (SELECT count(*) FROM sluice_pins_%[1]s)"
	err := conn.QueryRow(ctx, fmt.Sprintf(count, t.name)).Scan(&held, &pins)
	if held+pins > 0 {
		return fmt.Errorf("%d rows of %s still have held units, and it has %d pins", held, t.name, pins)
	}
	return err
}

// heldRow is what a decoder has last seen of a row that has a held column.
type heldRow struct{ value, held int64 }

// onlyHolds reports whether a change has left the row's value as it was, and changed its held units.
func (d *decoder) onlyHolds(change history.Effect, held int64) bool {
	before, seen := d.heldRows[change.Key]
	if space := d.workload.KeyspaceOf(change.Key); !seen && space != nil {
		before.value = space.Initial
	}
	d.heldRows[change.Key] = heldRow{change.Value, held}
	return before.value == change.Value && before.held != held
}
