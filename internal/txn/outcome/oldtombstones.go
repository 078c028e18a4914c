package outcome

import "sluice/internal/transport/wire"

// maxDefaultTombstones is how many of those that no setting had asked for 0.4.0 kept. The oldest went first.
const maxDefaultTombstones = 300_000_000

// numberTombstone counts no more, so that no more are crowded out. Those that have been stay so, since some replicas have deleted them.
func (s *Store) numberTombstone() uint64 { return *s.tombstones + 1 }

// crowdedOut takes any row, and how many tombstones its Store has ever counted.
func crowdedOut(row *wire.OutcomeRow, tombstones uint64) bool {
	return row.TombstoneNumber != 0 && row.TombstoneNumber+maxDefaultTombstones <= tombstones
}
