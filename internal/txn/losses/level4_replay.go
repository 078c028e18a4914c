package losses

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// ProvesHistories is false at level 4, which keeps no floors and no contested intents, and whose rows are not ordered.
// Such a row keeps its rules until it has gone.
func ProvesHistories(log *cluster.State) bool { return log.Level() >= 5 }

// addAsNamed leaves out statements and lost replays, which then bar nothing.
func (t *Table) addAsNamed(database string, effect uint64, c *wire.Confirmed) {
	if !c.IsIntent() || c.Lane == wire.ReplayLane(database) {
		return
	}
	row := t.edit(database)
	row.Effects, row.Open = append(row.Effects, effect), row.Open+1
	row.Behind = raise(row.Behind, c.ReachIn(database))
}

// dequeueUpTo lets a replay try each effect once, and go on past one that stays parked.
func dequeueUpTo(row *wire.LossRow, effect uint64) {
	row.Effects, row.Open = row.Effects[slices.Index(row.Effects, effect)+1:], row.Open-1
}

// winsByItsNumber reports whether a timeline succeeds another without holding its mark.
func (t *Timelines) winsByItsNumber(reached, known *wire.Timeline) bool {
	return !ProvesHistories(t.log) && reached.Number > known.Number
}
