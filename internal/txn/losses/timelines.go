package losses

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// keptSystems bounds a row, which grows each time that its database is replaced by another.
const keptSystems = 16

// Timelines has the newest timeline that any gateway has reached in each database. No gateway uses a server on an earlier or a rival one. Otherwise:
//
//	a primary freezes, and its promoted standby commits A     the old primary wakes, and a new gateway reaches it first
//	that gateway's audit finds A missing                      A is parked as lost, and the lane stops
//
// Timelines order only the servers of one system. A server of another is used, and its audit shows what it lacks.
type Timelines struct {
	log  *cluster.State
	rows *table.Table[string, wire.TimelineRow, *wire.TimelineRow]
}

// LoadTimelines opens it.
func LoadTimelines(set *table.Set, log *cluster.State) *Timelines {
	return &Timelines{log: log, rows: table.Resident[string, wire.TimelineRow](set, '|')}
}

// IsOutdated reports whether a server was reached through a url that has since been changed.
func (t *Timelines) IsOutdated(r *wire.Reached) bool {
	row := t.rows.Get(r.Database)
	return !r.Unapplied && r.Url != row.GetUrl() && r.ConfigurationVersion < row.GetConfigurationVersion()
}

// Note takes a server that is not outdated. It returns the newest timeline of its system, and whether it has just succeeded another.
// A new url that names one host is an operator's word that this is the database, so the count then starts again.
func (t *Timelines) Note(r *wire.Reached) (newest *wire.Timeline, promoted bool) {
	isOwn := func(known *wire.Timeline) bool { return known.System == r.Timeline.GetSystem() }
	reached := &wire.Timeline{System: strings.Clone(r.Timeline.GetSystem()), Number: r.Timeline.GetNumber(), Mark: r.Timeline.GetMark()}
	reached.Server = strings.Clone(r.Timeline.GetServer())
	if row := t.rows.Get(r.Database); r.Unapplied && r.Url != row.GetUrl() {
		if i := slices.IndexFunc(row.GetNewest(), isOwn); i >= 0 {
			return row.Newest[i], false
		}
		return reached, false
	}
	row := t.rows.Edit(r.Database)
	if row == nil {
		row = t.rows.Insert(strings.Clone(r.Database))
	}
	if row.Url != r.Url {
		row.Url, row.ConfigurationVersion = r.Url, r.ConfigurationVersion
		if r.OnlyHost {
			row.Newest = nil
		}
	}
	i := slices.IndexFunc(row.Newest, isOwn)
	if i < 0 {
		row.Newest = cluster.KeepLast(row.Newest, reached, keptSystems)
		return reached, false
	}
	switch known := row.Newest[i]; {
	case r.Timeline.GivesWayTo(known), reached.IsOnServerOf(known):
		return known, false
	case reached.Number == known.Number && reached.Mark == known.Mark:
		known.Server = reached.Server
		return known, false
	}
	row.Newest[i] = reached
	row.Promotions++
	return reached, true
}

// Promotions counts those of all databases.
func (t *Timelines) Promotions() (count uint64) {
	for row := range t.rows.All() {
		count += row.Promotions
	}
	return count
}
