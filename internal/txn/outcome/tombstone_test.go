package outcome

import (
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

func TestNoNumberOfCommitsCrowdsATombstoneOut(t *testing.T) {
	nowUs, tombstones, settings := int64(0), uint64(0), &wire.Settings{Level: wire.Level}
	s := LoadStore(table.NewSet(table.Memory{}), func() int64 { return nowUs }, func(_, _ uint64) bool { return false },
		func() *wire.Settings { return settings }, &tombstones)
	commit := func(workflow string) {
		row := &wire.OutcomeRow{Outcome: &api.Outcome{State: api.Outcome_COMMITTED}, ExpiresUs: 10}
		AddTombstone(row, nowUs, 0)
		s.Keep(workflow, row)
	}
	commit("first")
	tombstones = maxDefaultTombstones
	commit("last")
	nowUs = 50
	for _, workflow := range []string{"first", "last"} {
		if s.Ended(&wire.Attempt{Workflow: workflow, Attempt: 1}) == nil {
			t.Errorf("%q may run again", workflow)
		}
	}
}

func TestOnlyTheDefaultsTombstonesStayCrowdedOut(t *testing.T) {
	const rowFormat = 1
	nowUs, tombstones := int64(0), uint64(0)
	s := LoadStore(table.NewSet(table.Memory{}), func() int64 { return nowUs }, func(_, _ uint64) bool { return false },
		func() *wire.Settings { return nil }, &tombstones)
	for workflow, idMemoryUs := range map[string]int64{"default": 0, "set": 100} {
		row := &wire.OutcomeRow{Outcome: &api.Outcome{State: api.Outcome_COMMITTED}, ExpiresUs: 10}
		AddTombstone(row, nowUs, idMemoryUs)
		s.Keep(workflow, row)
	}
	want := func(workflow string, kept bool) {
		t.Helper()
		stored, _ := s.rows.Get(s.tombstoneKey(workflow)).MarshalVT()
		stored = append([]byte{rowFormat}, stored...)
		_, isSwept := s.Sweep(s.owed)
		if refused := s.Ended(&wire.Attempt{Workflow: workflow, Attempt: 1}) != nil; refused != kept || isSwept(stored) == kept {
			t.Errorf("at %d µs and %d tombstones, %q is refused: %t, and swept: %t", nowUs, tombstones, workflow, refused, isSwept(stored))
		}
	}
	nowUs, tombstones = 50, maxDefaultTombstones
	want("default", true)
	tombstones++
	want("default", false)
	want("set", true)
	nowUs = 100
	want("set", false)
}
