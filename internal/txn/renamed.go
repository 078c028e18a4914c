package txn

import (
	"cmp"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A history follows the id that its database stores: see losses/renamed.go. This file refuses the configurations that it cannot follow.

// noteID takes a gateway's word, unless that may be about another url, or about a database whose floor a loss has lowered.
func (m *Machine) noteID(identified *wire.Identified) {
	if identified.ConfigurationVersion == m.configurationVersion() && m.losses.Get(identified.Database) == nil {
		m.tail.NoteID(identified.Database, identified.Id)
	}
}

func (m *Machine) checkHistoriesStay(c *wire.Configure) (err *api.Error) {
	for _, database := range m.tail.Databases() {
		err = cmp.Or(err, m.checkHistoryStays(database, c))
	}
	return cmp.Or(err, m.checkOneServiceEach(c.Settings))
}

func (m *Machine) checkHistoryStays(database string, c *wire.Configure) *api.Error {
	heirs, namesake := m.tail.Heirs(database, m.log.Settings, c.Settings), m.tail.Namesake(database, c.Settings)
	switch {
	case len(heirs) == 1 && heirs[0] == database:
		return nil
	case !m.tail.HasCommitted(database) && m.losses.Get(database) == nil:
		return nil
	case len(heirs) > 0 && namesake == database:
		return nameIsTaken(heirs[0], database)
	case len(heirs) > 0:
		return m.checkHistoryPasses(database, heirs)
	case c.Request.ParkUnroutable:
		return nil
	case namesake != "":
		return api.Errorf(api.Error_INVALID, "a database has committed under the name %s, and this one does not show its id: give the new service another name. "+
			"If it is that database, force it with --park-unroutable, and whatever it lacks is parked as lost", namesake)
	}
	return m.checkHistoryEnds(database, c.Settings)
}

func nameIsTaken(service, name string) *api.Error {
	return api.Errorf(api.Error_INVALID, "service %s was named %s, and its earlier commits still go by that: give the new service another name", service, name)
}

func (m *Machine) checkHistoryPasses(database string, heirs []string) *api.Error {
	switch {
	case len(heirs) > 1:
		return api.Errorf(api.Error_INVALID, "%s could each be the new name of service %s, and only one can answer for its earlier commits: "+
			"rename it in a step of its own", strings.Join(heirs, " and "), m.tail.PresentName(database))
	case m.losses.Get(database) != nil:
		return api.Errorf(api.Error_INVALID, "this configuration renames service %s to %s, and it has lost committed writes: "+
			"first replay or resolve those under the old name", database, heirs[0])
	}
	return nil
}

// checkHistoryEnds refuses to leave a history to nobody while one of the next services may be its database. A restore can take the id away, so otherwise:
//
//	A commits in "db", which is dropped     a backup from before A is restored, and added as "main"     B commits there, and A is not named
func (m *Machine) checkHistoryEnds(database string, next *wire.Settings) *api.Error {
	before, holder := m.log.Settings, m.tail.PresentName(database)
	for _, s := range next.Services {
		switch {
		case s.Url == 0:
		case s.ShownId == nil && before.Service(s.Name).GetUrl() == 0:
			return api.Errorf(api.Error_INVALID, "service %s has not answered, so it may be the database that was named %s: try again when it answers. "+
				"If it is another, force it with --park-unroutable", s.Name, holder)
		case next.RoutesAnyTo(s.Name, before.RoutesTo(holder)):
			return api.Errorf(api.Error_INVALID, "this configuration drops service %s, and moves its tools to %s, which does not show its id. "+
				"If that is the same database, change the url and the name in two steps, or a loss of its earlier commits would go unnoticed. "+
				"If it is another, force it with --park-unroutable", holder, s.Name)
		case m.isUnknownDatabase(s, next):
			return api.Errorf(api.Error_INVALID, "service %[1]s may be a backup of the database that has committed as %[2]s, since a restore can take its id away. "+
				"If it is, add it as %[2]s with --park-unroutable, so that whatever it lacks is parked as lost, and rename it afterwards. "+
				"If it is another, force this file with --park-unroutable", s.Name, holder)
		}
	}
	return nil
}

// isUnknownDatabase reports whether a service of the next settings has a new url, and need show no floor there.
func (m *Machine) isUnknownDatabase(s *wire.ServiceLimits, next *wire.Settings) bool {
	before := m.log.Settings
	hasItsURL := func(other *wire.ServiceLimits) bool { return other.Url == s.Url }
	mustShow := func(database string) bool {
		return m.tail.HasCommitted(database) && slices.Contains(m.tail.Heirs(database, before, next), s.Name)
	}
	return !slices.ContainsFunc(before.Services, hasItsURL) && !slices.ContainsFunc(m.tail.Databases(), mustShow)
}

// checkOneServiceEach keeps a database from getting a second service, however its url is spelled. Otherwise:
//
//	A commits through "db"     its collection moves to "main", at the same database     a restore loses A, and bars only "db"
func (m *Machine) checkOneServiceEach(next *wire.Settings) *api.Error {
	before := m.log.Settings
	for _, s := range next.Services {
		id := m.tail.IDAt(s, before)
		isNewThere := before.Service(s.Name).GetUrl() == 0 || id != m.tail.ID(s.Name)
		for _, other := range before.Services {
			switch {
			case id == 0, other.Name == s.Name, other.Url == 0, m.tail.ID(other.Name) != id:
			case isNewThere && next.Service(other.Name) != nil && next.Service(other.Name).Url != other.Url:
				return nameIsTaken(s.Name, other.Name)
			case next.Service(other.Name) != nil && (isNewThere || next.RoutesAnyTo(s.Name, before.RoutesTo(other.Name))):
				return api.Errorf(api.Error_INVALID, "service %[1]s leads to the database of service %[2]s: keep one service for it. If %[1]s is a copy, "+
					"let it have an id of its own, by running there: DELETE FROM sluice_progress WHERE lane LIKE 'id #%%'", s.Name, other.Name)
			case isNewThere && m.tail.ID(s.Name) != 0 && before.Service(s.Name) != nil:
				return api.Errorf(api.Error_INVALID, "this configuration gives the name %s to the database of service %s, and another database's commits "+
					"still go by that name: choose another", s.Name, other.Name)
			}
		}
	}
	return nil
}
