package losses

import (
	"cmp"
	"strings"

	"sluice/internal/transport/wire"
)

// The tail, the floors and a database's own rows all go by its service's name. So a history whose name has left the configuration
// stays as it is, and passes to the service that has its url. That must show both floors, and answers for both losses. Otherwise:
//
//	A commits in "db", which is renamed "main"     B commits     a dump is restored     only B is named, and the replay succeeds

// URLOf returns the digest of the url that a database has in some settings, or last had.
func (t *Tail) URLOf(database string, settings *wire.Settings, timelines *Timelines) uint64 {
	return cmp.Or(settings.Service(t.PresentName(database)).GetUrl(), t.history(database).GetUrl(), timelines.rows.Get(database).GetUrl())
}

// FollowRenames takes each change of the settings.
func (t *Tail) FollowRenames(before, next *wire.Settings, timelines *Timelines) {
	for _, database := range t.Databases() {
		var url uint64
		if next.Service(database) == nil {
			url = t.URLOf(database, before, timelines)
		}
		heir := strings.Clone(next.DatabaseAt(url))
		if heir != "" {
			t.editHistory(heir) // so that heartbeats tell its floor before its first commit
			if before.Service(heir) == nil {
				timelines.pass(t.PresentName(database), heir)
			}
		}
		h := t.editHistory(database)
		h.Url, h.RenamedTo = url, heir
	}
}

// PresentName returns that of the service which answers for a database's history.
func (t *Tail) PresentName(database string) string {
	return cmp.Or(t.history(database).GetRenamedTo(), database)
}

// WholeFloor is Floor with the floors of the database's former names.
func (t *Tail) WholeFloor(database string) *wire.Floor {
	var former []*wire.Floor
	for _, h := range t.row.Row.Histories {
		if h.RenamedTo == database {
			former = append(former, h.Floor)
		}
	}
	own := t.Floor(database)
	if former == nil {
		return own
	}
	return &wire.Floor{Database: database, Reaches: own.GetReaches(), Statements: own.GetStatements(), Former: former}
}

// pass keeps a database from going back to an old primary under its new name.
func (t *Timelines) pass(from, to string) {
	if t.rows.Get(from) == nil {
		return
	}
	known, row := wire.Copy(t.rows.Get(from)), t.rows.Edit(to)
	if row == nil {
		row = t.rows.Insert(to)
	}
	row.Newest, row.Url, row.ConfigurationVersion = known.Newest, known.Url, known.ConfigurationVersion
}
