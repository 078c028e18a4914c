package wire

import "slices"

// GivesWayTo reports whether a server must not be used once another has been: it is on an earlier timeline, or lacks the other's mark.
// A higher number proves nothing, since the second of two promoted standbys gets one if they share an archive.
func (t *Timeline) GivesWayTo(used *Timeline) bool {
	switch {
	case t.GetSystem() != used.GetSystem(), t.IsOnServerOf(used):
		return false
	case t.GetNumber() < used.GetNumber():
		return true
	}
	return used.GetMark() != 0 && t.GetMark() != used.Mark && !slices.Contains(t.GetInherited(), used.Mark)
}

// IsOnServerOf reports whether both were found on one run of one server. Their marks differ if a dump was restored there in between.
func (t *Timeline) IsOnServerOf(other *Timeline) bool {
	return t.GetServer() != "" && t.Server == other.GetServer() && t.System == other.System && t.Number == other.Number
}
