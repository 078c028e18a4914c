package losses

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// Table has a row for each database that is barred.
type Table struct {
	log  *cluster.State
	rows *table.Table[string, wire.LossRow, *wire.LossRow]
}

// Load opens it.
func Load(set *table.Set, log *cluster.State) *Table {
	return &Table{log: log, rows: table.Resident[string, wire.LossRow](set, '}')}
}

// Get returns a database's row for reading, or nil.
func (t *Table) Get(database string) *wire.LossRow { return t.rows.Get(database) }

func (t *Table) edit(database string) *wire.LossRow {
	row := t.rows.Edit(database)
	if row == nil {
		row = t.rows.Insert(database)
		row.Database, row.Incarnation, row.Ordered = strings.Clone(database), t.log.Next(), true
	}
	return row
}

// Add queues the parked effect of a lost entry for the replay, in the place of its commit. The order in which losses are named will not do:
//
//	a backup is restored, and lacks "cancelled"     an older one is, and lacks "paid" too     the replay ends with "paid"
func (t *Table) Add(database string, effect uint64, c *wire.Confirmed) {
	row := t.edit(database)
	i, _ := slices.BinarySearch(row.Places, c.Place+1)
	row.Effects, row.Places = slices.Insert(row.Effects, i, effect), slices.Insert(row.Places, i, c.Place)
	if c.IsIntent() && c.Lane != wire.ReplayLane(database) {
		row.Behind = raise(row.Behind, c.ReachIn(database))
	}
}

// NoteServer records which server has been found to lack a database's intents, and whether it shows no commit at all.
func (t *Table) NoteServer(database, server string, blank bool) {
	row := t.edit(database)
	row.Server, row.Blank = strings.Clone(server), blank
}

// Resolved takes the end of a parked effect. It reports whether the database's row has gone with that.
func (t *Table) Resolved(database string, effect uint64) (over bool) {
	i := slices.Index(t.Get(database).GetEffects(), effect)
	if i < 0 {
		return false
	}
	row := t.edit(database)
	row.Effects, row.Places = slices.Delete(row.Effects, i, i+1), slices.Delete(row.Places, i, i+1)
	return t.deleteIfOver(row)
}

func (t *Table) deleteIfOver(row *wire.LossRow) bool {
	if len(row.Effects) > 0 || row.Replayer != 0 {
		return false
	}
	t.rows.Delete(row.Database)
	return true
}

// First returns the effect that a replay would take next, or 0.
func (t *Table) First(database string, isParked func(effect uint64) bool) uint64 {
	row := t.Get(database)
	if i := slices.IndexFunc(row.GetEffects(), isParked); i >= 0 && row.Current == 0 {
		return row.Effects[i]
	}
	return row.GetCurrent()
}

// NoteUnapplied keeps the parked effects of stopped intents until EndReplay. A seal that was retried sooner would meet the stopped lane, and be refused.
func (t *Table) NoteUnapplied(database string, effects []uint64) {
	row := t.edit(database)
	row.Unapplied = slices.Compact(slices.Sorted(slices.Values(append(row.Unapplied, effects...))))
}

// EndReplay must follow the verdict on its last number. It returns the effects to retry, and whether the database's row has gone.
func (t *Table) EndReplay(database string) (unapplied []uint64, over bool) {
	row := t.edit(database)
	unapplied = row.Unapplied
	row.Replayer, row.Unapplied = 0, nil
	return unapplied, t.deleteIfOver(row)
}

// StartReplay keeps a database's row until EndReplay.
func (t *Table) StartReplay(database string, replayer uint64) { t.edit(database).Replayer = replayer }

// Decide takes a step that ends the replay's present number, and returns that number's effect. It returns 0 for any other step.
func (t *Table) Decide(step *wire.Replay) (effect uint64) {
	row := t.rows.Edit(step.Database)
	if row == nil || row.Current == 0 || step.Incarnation != row.Incarnation || step.Number != row.Decided+1 {
		return 0
	}
	effect = row.Current
	row.Decided, row.DecidedId = step.Number, effect
	if step.Step == wire.Replay_DIVERGED {
		row.Incarnation, row.Decided, row.DecidedId = t.log.Next(), 0, 0
	}
	row.Current = 0 // the effect is still queued, and an older one may be by now
	return effect
}

// Number gives the replay's next number to the effect that First has returned, and returns the row.
func (t *Table) Number(database string, effect uint64) *wire.LossRow {
	row := t.edit(database)
	row.Current = effect
	return row
}

// Restored ends each replay, and returns the databases that stay barred. It lowers a position to the first incarnation of a replay's lane.
func (t *Table) Restored(from uint64) (barred []string, _ uint64) {
	for _, database := range t.databases() {
		row := t.edit(database)
		from = min(from, row.Incarnation)
		if len(row.Effects) == 0 {
			t.rows.Delete(database)
			continue
		}
		row.Incarnation, row.Decided, row.DecidedId, row.Current, row.Replayer, row.Unapplied = t.log.Next(), 0, 0, 0, 0, nil
		barred = append(barred, database)
	}
	return barred, from
}

// Clear deletes every row, and returns their databases.
func (t *Table) Clear() []string {
	databases := t.databases()
	for _, database := range databases {
		t.rows.Delete(database)
	}
	return databases
}

func (t *Table) databases() (names []string) {
	for row := range t.rows.All() {
		names = append(names, row.Database)
	}
	slices.Sort(names)
	return names
}
