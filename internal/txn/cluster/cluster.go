// Package cluster holds the little that every part of the state machine shares: the position, the clock and the settings.
//
// One counter rises with every command, and whenever a part needs a fresh number. Births, timestamps, epochs, lease
// ids and effect ids are all such positions, so they can be compared. The clock is the log's own. It moves only
// between entries, and stands still while there is no leader.
//
// Any part may read the State, and may call Next and CountKept. Only package txn changes it otherwise.
package cluster

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// State is the shared row.
type State struct {
	*wire.ClusterRow
	// WallMs is the leader's time of day in the present entry.
	WallMs int64

	row  table.Single[wire.ClusterRow, *wire.ClusterRow]
	kept kept
}

// Load opens the row, whose prefix is 'c'.
func Load(set *table.Set) *State {
	row := table.LoadSingle[wire.ClusterRow](set, 'c')
	if row.Row.Settings == nil {
		row.Row.Settings = &wire.Settings{}
	}
	wire.RequireLevel(row.Row.Settings.Level)
	return &State{ClusterRow: row.Row, row: row, kept: kept{owners: wire.Shares{}}}
}

// SavedClockUs returns the clock of the last checkpoint. Any goroutine may call it.
func SavedClockUs(scan table.Scan) int64 {
	return table.SavedSingle[wire.ClusterRow](scan, 'c').GetClockUs()
}

// StartEntry must be called before anything changes during an entry of the log.
func (s *State) StartEntry(wallMs int64) {
	s.row.Edit()
	s.WallMs = wallMs
}

// Next returns a position later than all before it.
func (s *State) Next() uint64 {
	s.Position++
	return s.Position
}

// Level says which rules are in force. It is 0 until the cluster has a configuration.
func (s *State) Level() uint32 { return s.Settings.Level }

// OutwaitsOperator reports whether a refusal that lasts until an operator settles a parked effect is retryable for an attempt.
// A caller who runs a workflow itself is told at once. A submitted workflow would fail for good, so it is tried again.
func (s *State) OutwaitsOperator(id *wire.Attempt) bool { return id.Grant != 0 || id.ForSubmission }
