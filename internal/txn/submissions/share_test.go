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
	if first := fill("hog:"); first != limit {
		t.Fatalf("the first owner had room for %d", first)
	}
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
