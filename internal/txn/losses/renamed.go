package losses

import (
	"cmp"

	"sluice/internal/transport/wire"
)

// The tail, the floors and a database's own rows all go by its service's name. So a history whose name has left the configuration
// stays as it is, and passes to the service whose database stores its **id**. That must show both floors, and answers for both losses. Otherwise:
//
//	A commits in "db", which is renamed "main"     B commits     a dump is restored     only B is named, and the replay succeeds

// URLOf returns the digest of the url that a database has in some settings, or last had.
func (t *Tail) URLOf(database string, settings *wire.Settings, timelines *Timelines) uint64 {
	return cmp.Or(settings.Service(t.PresentName(database)).GetUrl(), t.history(database).GetUrl(), timelines.rows.Get(database).GetUrl())
}

// NoteID takes the id of a service's database, which has shown the floors of all its names.
func (t *Tail) NoteID(service string, id uint64) {
	for _, database := range t.Databases() {
		if t.PresentName(database) == service {
			t.editHistory(database).Id = id
		}
	}
}

// ID returns that of the database which has a history, or 0.
func (t *Tail) ID(database string) uint64 { return t.history(database).GetId() }

// HasCommitted reports whether a history has anything that its database must show.
func (t *Tail) HasCommitted(database string) bool {
	return len(t.Floor(database).GetReaches())+len(t.Floor(database).GetStatements()) > 0
}

// Heirs names the services that answer for a history in the next settings. A service that has it keeps it under any url,
// and must show its floor there. Otherwise it goes to those whose database has its id.
//
// A url stands in for the id if that is not known. It also does in a plain rename, whose database may just have lost its id with its commits.
func (t *Tail) Heirs(database string, before, next *wire.Settings) (heirs []string) {
	holder, id := t.PresentName(database), t.ID(database)
	isHeld := before.Service(holder).GetUrl() != 0
	if isHeld && next.Service(holder).GetUrl() != 0 {
		return []string{holder}
	}
	url := cmp.Or(before.Service(holder).GetUrl(), t.history(database).GetUrl())
	for _, s := range next.Services {
		if s.Url != 0 && (id != 0 && t.IDAt(s, before) == id || (id == 0 || isHeld) && s.Url == url) {
			heirs = append(heirs, s.Name)
		}
	}
	return heirs
}

// Namesake returns the service of the next settings that has a name under which a history's database was known, or "".
// If that is no heir, only an operator's word makes it one.
func (t *Tail) Namesake(database string, next *wire.Settings) string {
	if next.Service(database).GetUrl() != 0 {
		return database
	}
	for _, s := range next.Services {
		if id := t.ID(database); s.Url != 0 && id != 0 && t.ID(s.Name) == id {
			return s.Name
		}
	}
	return ""
}

// IDAt returns the id of the database that a service of the next settings leads to, or 0.
func (t *Tail) IDAt(s *wire.ServiceLimits, before *wire.Settings) uint64 {
	if before.Service(s.Name).GetUrl() == 0 {
		return s.GetShownId()
	}
	return cmp.Or(s.GetShownId(), t.ID(s.Name))
}

// FollowRenames takes each change of the settings.
func (t *Tail) FollowRenames(before, next *wire.Settings, timelines *Timelines) {
	for _, database := range t.Databases() {
		h, heirs := t.editHistory(database), t.Heirs(database, before, next)
		if namesake := t.Namesake(database, next); len(heirs) == 0 && namesake != "" {
			heirs = []string{namesake}
		}
		switch {
		case next.Service(database).GetUrl() != 0:
			h.Url, h.RenamedTo = 0, ""
		case len(heirs) == 0:
			h.Url, h.RenamedTo = t.URLOf(database, before, timelines), ""
		default:
			heir := t.editHistory(heirs[0]) // so that heartbeats tell its floor before its first commit
			if before.Service(heirs[0]) == nil {
				heir.Id = cmp.Or(h.Id, heir.Id)
				timelines.pass(t.PresentName(database), heir.Floor.Database)
			}
			h.Url, h.RenamedTo = t.URLOf(database, before, timelines), heir.Floor.Database
		}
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
