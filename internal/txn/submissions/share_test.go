package submissions

import (
	"fmt"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

func TestOneOwnerCannotTakeAllTheRoomForSubmissions(t *testing.T) {
	const limit = 64
	set := table.NewSet(table.Memory{})
	log := cluster.Load(set)
	log.Settings.Level = 2
	s := Load(set, log, nil)
	s.limit = limit
	fill := func(owner string) (added int) {
		s.learnName(owner + "job")
		for ; ; added++ {
			submit := &wire.Submit{Request: &api.SubmitRequest{Workflow: fmt.Sprint(owner, s.Len()), Name: owner + "job"}}
			if s.Check(submit) != nil {
				return added
			}
			s.Add(submit)
		}
	}
	if first, second := fill("hog:"), fill("billing:"); first != limit || second != 0 {
		t.Fatalf("at level 2 two owners had room for %d and %d", first, second)
	}
	log.Settings.Level = 3
	if hog, nobody, other := fill("hog:"), fill(""), fill("billing:"); hog != 0 || nobody != 0 || other != wire.Share(limit) {
		t.Errorf("at the bound, its owner had room for %d more, a caller with no token for %d, and another owner for %d", hog, nobody, other)
	}
	s.End(fmt.Sprint("billing:", s.Len()-1), nil)
	if again := fill("billing:"); again != 1 {
		t.Errorf("after one had ended, there was room for %d", again)
	}
	for i := range 20 {
		fill(fmt.Sprint("owner", i, ":"))
	}
	if s.Len() != wire.WithReserve(limit) {
		t.Errorf("many owners have %d submissions", s.Len())
	}
}
