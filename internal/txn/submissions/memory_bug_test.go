package submissions

import (
	"fmt"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// One token submits workflows, each of which pauses with a question of 64 KiB. The chart gives a replica 2 GiB.
func TestOneOwnersPausedWorkflowsFitInAReplicasMemory(t *testing.T) {
	if knownbug.Open(t, "paused-memory") {
		return
	}
	set := table.NewSet(table.Memory{})
	log := cluster.Load(set)
	log.Settings.Level = 3
	s := Load(set, log, nil)
	s.learnName("hog:job")
	question := &api.Question{Key: make([]byte, KeyBytes), ValueJson: `"` + strings.Repeat("x", 64<<10-2) + `"`} // shared, so that the test needs little
	for i := range 40_000 {
		submit := &wire.Submit{Request: &api.SubmitRequest{Workflow: fmt.Sprint("hog:", i), Name: "hog:job"}}
		if s.Check(submit) == nil {
			s.Pause(s.Add(submit), question, 0)
		}
	}
	var resident int64
	for row := range s.rows.All() {
		resident += int64(row.SizeVT())
	}
	if resident > 1<<30 {
		t.Errorf("%d paused workflows keep %d MiB in every replica's memory", s.Len(), resident>>20)
	}
}
