package wire

import "slices"

// Service returns the one of a name, or nil.
func (s *Settings) Service(name string) *ServiceLimits {
	return s.findService(func(service *ServiceLimits) bool { return service.Name == name })
}

// DatabaseAt names the first service whose url has a digest, or returns "".
func (s *Settings) DatabaseAt(url uint64) string {
	return s.findService(func(service *ServiceLimits) bool { return url != 0 && service.Url == url }).GetName()
}

func (s *Settings) findService(isIt func(*ServiceLimits) bool) *ServiceLimits {
	if i := slices.IndexFunc(s.GetServices(), isIt); i >= 0 {
		return s.Services[i]
	}
	return nil
}

// NameFor returns the name under which a database has, or would have, one copy of a lost entry.
func (c *Confirmed) NameFor(mark *Confirmed, database string) string {
	if c.FormerName == "" || !mark.IsIntent() || mark.Lane == ReplayLane(database) {
		return database
	}
	return c.FormerName
}
