package schedules

import (
	"testing"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

func TestOnlyALongGapInHeartbeatsIsAnOutage(t *testing.T) {
	s := &Table{log: &cluster.State{ClusterRow: &wire.ClusterRow{Settings: &wire.Settings{Level: wire.Level}}}}
	for _, step := range [][2]int64{{100_000, 100_000}, {104_000, 100_000}, {130_000, 130_000}, {130_100, 130_000}, {50_000, 50_000}} {
		s.log.WallMs = step[0]
		s.NoteHeartbeat()
		if since := s.Due().HealthySinceMs; since != step[1] {
			t.Errorf("at %d it has been healthy since %d, and not %d", step[0], since, step[1])
		}
	}
}
