package submissions

import (
	"fmt"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// One token submits workflows, each of which pauses with a question of 64 KiB. The chart gives a replica 2 GiB.
func TestOneOwnersPausedWorkflowsFitInAReplicasMemory(t *testing.T) {
	set := table.NewSet(table.Memory{})
	log := cluster.Load(set)
	log.Settings.Level = wire.Level
	s := Load(set, log, nil)
	s.learnName("hog:job")
	question := &api.Question{Key: make([]byte, KeyBytes), ValueJson: `"` + strings.Repeat("x", 64<<10-2) + `"`} // shared, so that the test needs little
	for i := range 40_000 {
		submit := &wire.Submit{Request: &api.SubmitRequest{Workflow: fmt.Sprint("hog:", i), Name: "hog:job"}}
		if s.Check(submit) == nil {
			s.Pause(s.started(submit), question, 0)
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

func TestOneOwnerCannotKeepAllOfTheReplicasMemory(t *testing.T) {
	log := cluster.Load(table.NewSet(table.Memory{}))
	log.Settings.MaxKeptMib = 16
	log.CountKept("hog:job", 16<<20)
	log.CountKept("large:job", 1<<20)
	for id, want := range map[string]bool{"hog:job": false, "job": false, "large:job": false, "billing:job": true} {
		if log.MayKeepMore(id) != want {
			t.Errorf("that %s has room is %t", id, !want)
		}
	}
}

func TestLargeStepsAndQuestionsLeaveMemory(t *testing.T) {
	store := table.Memory{}
	set := table.NewSet(store)
	s := Load(set, cluster.Load(set), nobody{})
	s.log.Settings.Level = wire.Level
	row := s.started(&wire.Submit{Request: &api.SubmitRequest{Workflow: "w", Name: "job", InputJson: "1"}})
	result := strings.Repeat("1", 64<<10)
	s.Record(row, []*api.RecordedStep{{Key: make([]byte, KeyBytes), ResultJson: result}})
	s.Pause(row, &api.Question{Key: make([]byte, KeyBytes), ValueJson: result}, 0)
	for range 2 {
		set.StartCheckpoint(store.Put)
		set.StepCheckpoint(100)
		set.CheckpointSaved()
	}
	for blob := range s.blobs.All() {
		if blob.Text == result {
			t.Error("one is still in memory")
		}
	}
	if s.assignment(row).Steps[0].ResultJson != result || s.Describe(row).Question.ValueJson != result {
		t.Error("one is not read back")
	}
	if s.End("w", nil); s.blobs.Len() > 0 {
		t.Error("one is left after the end")
	}
}

func (s *Table) Record(row *Row, steps []*api.RecordedStep) {
	s.RecordAll([]*api.RecordSteps{{Workflow: row.Workflow, Grant: row.Grant, Steps: steps}})
}

func (s *Table) started(submit *wire.Submit) *Row {
	row := s.Add(submit)
	s.transition(row, granted, func() { row.Grant = s.log.Next() })
	return row
}

func TestAGrantsLaterStepsAreDroppedWithItsFirst(t *testing.T) {
	set := table.NewSet(table.Memory{})
	s := Load(set, cluster.Load(set), nil)
	s.log.Settings.Level, s.log.Settings.MaxKeptMib = wire.Level, 1
	row := s.started(&wire.Submit{Request: &api.SubmitRequest{Workflow: "w", Name: "job"}})
	record := func(name string) { s.Record(row, []*api.RecordedStep{{Key: fmt.Appendf(nil, "%16s", name)}}) }
	s.log.CountKept("other", 2<<20)
	record("events")
	s.log.CountKept("other", -2<<20)
	record("result")
	s.Retry(row, "", 0)
	s.transition(row, granted, func() { row.Grant = s.log.Next() })
	record("next")
	if got := s.assignment(row).Steps; len(got) != 1 || strings.TrimSpace(string(got[0].Key)) != "next" {
		t.Errorf("it has the steps %q", got)
	}
}

type nobody struct{ Owner }

func (nobody) Worker(uint64) string { return "" }

func TestWorkflowsThatHaveStartedStayNearTheBound(t *testing.T) {
	set := table.NewSet(table.Memory{})
	s := Load(set, cluster.Load(set), nil)
	s.log.Settings.Level, s.log.Settings.MaxKeptMib = wire.Level, 1
	var rows []*Row
	for i := range 50 {
		rows = append(rows, s.Add(&wire.Submit{Request: &api.SubmitRequest{Workflow: fmt.Sprint(i), Name: "job"}}))
	}
	var steps []*api.RecordedStep
	for i := range maxSteps {
		steps = append(steps, &api.RecordedStep{Key: fmt.Appendf(nil, "%16d", i)})
	}
	for _, row := range rows {
		s.Record(row, steps)
	}
	if kept := s.log.Kept() >> 10; kept > 2<<10 {
		t.Errorf("they keep %d KiB", kept)
	}
}
