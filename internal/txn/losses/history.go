package losses

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// A failover or a restore leaves a database with a prefix of its history. So a database that has the end of that history, its floor,
// has all of it, provided that nothing was ever added to a database that lacked its floor. Each transaction therefore checks the floor first. Otherwise:
//
//	a dump is restored on a running participant, which so loses A     its own lane has lost nothing, and sells A's pallet to B

const (
	// keptContested and contestedBytes bound the contested intents of a database, and the steps that are kept of each.
	keptContested, contestedBytes = 1024, 2 << 10
)

func (t *Tail) history(database string) *wire.HistoryRow {
	for _, h := range t.row.Row.Histories {
		if h.Floor.Database == database {
			return h
		}
	}
	return nil
}

func (t *Tail) editHistory(database string) *wire.HistoryRow {
	if row := t.row.Edit(); t.history(database) == nil {
		row.Histories = append(row.Histories, &wire.HistoryRow{Floor: &wire.Floor{Database: strings.Clone(database)}})
	}
	return t.history(database)
}

// Databases names those that have floors.
func (t *Tail) Databases() (names []string) {
	for _, h := range t.row.Row.Histories {
		names = append(names, h.Floor.Database)
	}
	return names
}

// Floor returns a database's for reading, or nil.
func (t *Tail) Floor(database string) *wire.Floor { return t.history(database).GetFloor() }

// Require raises a database's floor to its newest commit.
func (t *Tail) Require(database string, c *wire.Confirmed) {
	h := t.editHistory(database)
	floor := h.Floor
	if !c.IsIntent() {
		floor.Statements = cluster.KeepLast(floor.Statements, c.Mark(), wire.FloorStatements)
		return
	}
	r := c.ReachIn(database)
	if r.In(floor.Reaches) == nil {
		t.keepEarlier(h)
		floor.Reaches = nil
	}
	floor.Reaches = raise(floor.Reaches, r)
}

// Lower takes what a loss has found missing out of the floor, and returns the reaches of that.
// It puts in what the database has instead, or a second restore from further back would pass unnoticed.
func (t *Tail) Lower(loss *wire.Lacking) (lacked []*wire.Reach) {
	if t.history(loss.Database) == nil {
		return nil
	}
	floor := t.editHistory(loss.Database).Floor
	for _, r := range loss.Behind {
		if known := r.In(floor.Reaches); known.GetNumber() > r.Number {
			known.Number, lacked = r.Number, append(lacked, r)
		}
	}
	if len(lacked) > 0 && loss.Has != nil {
		floor.Reaches = wire.Copy(loss.Has).Reaches
		lacked = append(lacked, t.recallVouched(t.history(loss.Database), loss.Has.Reaches)...)
		lacked = append(lacked, lowerEarlier(t.history(loss.Database), loss.Has.Reaches)...)
	}
	isLacked := func(c *wire.Confirmed) bool { return slices.Contains(loss.Keys, c.Key) }
	for _, c := range floor.Statements {
		if isLacked(c) {
			lacked = append(lacked, c.ReachIn(loss.Database))
		}
	}
	floor.Statements = slices.DeleteFunc(floor.Statements, isLacked)
	for _, c := range loss.Has.GetStatements() {
		isIt := func(known *wire.Confirmed) bool { return known.Key == c.Key }
		if len(lacked) > 0 && len(floor.Statements) < wire.FloorStatements && !slices.ContainsFunc(floor.Statements, isIt) {
			floor.Statements = slices.Insert(floor.Statements, 0, c.Mark())
		}
	}
	return lacked
}

// Contest keeps an intent that two servers may have judged under one number, so that each audit compares its verdict. Otherwise:
//
//	a primary answers "busy" to A, and crashes     its standby accepts A
//	the operator goes back to the primary          its count is the log's, and A's rows are missing
//
// An intent that has committed must be the tail's newest entry.
func (t *Tail) Contest(database string, c *wire.Confirmed) {
	kept := wire.Copy(c)
	if kept.Place = t.row.Row.Last; !c.Surplus || len(c.Steps) > contestedBytes {
		kept.Steps, kept.Overwritten = nil, nil
	}
	h := t.editHistory(database)
	h.Contested = cluster.KeepLast(h.Contested, kept, keptContested)
}

// Contested returns a database's for reading.
func (t *Tail) Contested(database string) []*wire.Confirmed {
	return slices.Clone(t.history(database).GetContested())
}

// NameSurplus returns the intents that a loss has found in a database although they did not commit, unless an earlier loss has.
func (t *Tail) NameSurplus(loss *wire.Lacking) (named []*wire.Confirmed) {
	for _, c := range t.Contested(loss.Database) {
		isIt := func(r *wire.Reach) bool {
			return r.Lane == c.Lane && r.Incarnation == c.Incarnation && r.Number == c.Number
		}
		if c.Surplus && slices.ContainsFunc(loss.Surplus, isIt) {
			h := t.editHistory(loss.Database)
			h.Contested, named = slices.DeleteFunc(h.Contested, func(other *wire.Confirmed) bool { return other == c }), append(named, c)
		}
	}
	return named
}
