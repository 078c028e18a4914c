package pgdriver

import (
	"context"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// This file finishes the promises that a gateway of 0.4.0 has made, and finds that release's guard. No upgrade has waited for either to go.

// oldTriggersSQL is true if the table c has the triggers by which the guard of 0.4.0 knows it. They look for a row's signedHash.
const oldTriggersSQL = `EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'sluice_room_keep_update' AND tgenabled <> 'D')`

// onlyKeeps reports whether a promise has reserved no row in this database, and has had that guard keep what it has read.
func onlyKeeps(steps []driver.Step) bool {
	return slices.ContainsFunc(steps, func(step driver.Step) bool { return step.Reservation == wire.Reservation_KEPT })
}

// endKeeping is the second pass of such a promise. A guard that has been dropped has taken its entries along.
func (s *stepper) endKeeping(ctx context.Context) error {
	var guarded string
	if _, err := s.send(ctx, query{sql: "SELECT " + keptSQL + " IS NOT NULL", onRow: scan(&guarded)}); err != nil || guarded != "t" {
		return err
	}
	var changes reservations
	changes.close(s.Pass)
	_, err := s.send(ctx, changes.endings()...)
	return err
}

// restoreReadBack stores a row as its run read it back, if a default or a trigger has now filled in something else.
// The first pass of 0.4.0 has proved that safe. From level 6 such a row is early, and so in no apply.
func (s *stepper) restoreReadBack(ctx context.Context, u *usage, expected value) error {
	r := s.records[u]
	if s.Pass.Kind != wire.Pass_APPLY || expected == nil || r.value == nil || matches(r.value, expected) {
		return nil
	}
	wrote, whole := false, r.initial == nil // the run has given or seen all of it, so this overwrites nobody's change
	for i, step := range s.Steps[:s.step] {
		if s.uses[i] == u {
			wrote, whole = wrote || record.Writes(step.Op), whole || step.Exact || step.Op.Kind == wire.Op_PUT
		}
	}
	if !wrote || !whole {
		return nil
	}
	return s.write(ctx, u, expected)
}

// checkNoOldGuard is for a database that has no late writes, and so needs no guard. One of 0.4.0 has triggers on every table that is read.
func (d *Driver) checkNoOldGuard(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, d.service.Timeout)
	defer cancel()
	var isOld string
	const ask = `SELECT EXISTS (SELECT FROM pg_class WHERE relname = 'waiting' AND relnamespace = to_regnamespace('sluice_guard'))`
	if d.ask(ctx, query{sql: ask, onRow: scan(&isOld)}) != nil || isOld != "t" { // Check has reported an error
		return nil
	}
	const remove = `PERFORM sluice_guard.drain_promises(); SET LOCAL client_min_messages = warning; DROP SCHEMA sluice_guard CASCADE; ` +
		`DECLARE keeper regprocedure; BEGIN FOR keeper IN SELECT oid FROM pg_proc WHERE starts_with(proname, '` + keeperPrefix + `') ` +
		`LOOP EXECUTE 'DROP FUNCTION ' || keeper || ' CASCADE'; END LOOP; END;`
	return []string{"services." + d.service.Name + ": it has the guard of an earlier release, and now needs none; run: " + besidePromises(remove)}
}
