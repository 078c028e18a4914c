package outcome

import "sluice/internal/transport/wire"

// maxDefaultTombstones is how many of those that no setting has asked for level 5 keeps. The oldest go first.
const maxDefaultTombstones = 300_000_000

// numberTombstone stops counting at level 6, so that no more are crowded out. Those that have been stay so, since some replicas have deleted them.
func (s *Store) numberTombstone() uint64 {
	number := *s.tombstones + 1
	if s.settings().GetLevel() < 6 {
		*s.tombstones = number
	}
	return number
}

// crowdedOut takes any row, and how many tombstones its Store has ever counted.
func crowdedOut(row *wire.OutcomeRow, tombstones uint64) bool {
	return row.TombstoneNumber != 0 && row.TombstoneNumber+maxDefaultTombstones <= tombstones
}
