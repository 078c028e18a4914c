package submissions

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"sluice/api"
	"sluice/internal/lab/seeds"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// restartable is a table over a store.
type restartable struct {
	*Table
	store  table.Memory
	set    *table.Set
	isFull bool // its rows have no room for steps
}

func newRestartable(isFull bool) *restartable {
	r := &restartable{store: table.Memory{}, isFull: isFull}
	r.load()
	return r
}

func (r *restartable) load() {
	r.set = table.NewSet(r.store)
	r.Table = Load(r.set, cluster.Load(r.set), nobody{})
	r.log.StartEntry(0)
	r.log.Settings.Level = wire.Level
	if r.isFull {
		r.stepsInRows += maxStepsInRows
	}
}

func (r *restartable) restart() {
	r.set.StartCheckpoint(r.store.Put)
	for !r.set.StepCheckpoint(100) {
	}
	r.load()
}

// A full table has a blob for each step, which makes it the oracle.
func TestTextsInARowAreThoseThatBlobsWouldHave(t *testing.T) {
	seeds.Run(t, 1, 40, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := func() string { return strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(1<<random.IntN(12))) }
		blobs, rows := newRestartable(true), newRestartable(random.IntN(4) == 0)
		both := func(do func(s *restartable, row *Row)) {
			do(blobs, blobs.Get("w"))
			do(rows, rows.Get("w"))
		}
		submit := &wire.Submit{Request: &api.SubmitRequest{Workflow: "w", Name: "job", InputJson: text()}}
		both(func(s *restartable, _ *Row) { s.started(submit) })
		for range 60 {
			switch random.IntN(12) {
			case 0:
				rows.isFull = false
				both(func(s *restartable, _ *Row) { s.restart() })
			case 1:
				both(func(s *restartable, row *Row) {
					s.Retry(row, "", 0)
					s.transition(row, granted, func() { row.Grant = s.log.Next() })
				})
			case 2:
				if got, want := rows.assignment(rows.Get("w")), blobs.assignment(blobs.Get("w")); !proto.Equal(got, want) || got.InputJson != submit.Request.InputJson {
					t.Fatalf("got %v, want %v", got, want)
				}
			default:
				steps := make([]*api.RecordedStep, random.IntN(1<<random.IntN(6)))
				for i := range steps {
					steps[i] = &api.RecordedStep{Key: fmt.Appendf(nil, "%*d", KeyBytes-random.IntN(20)/19, random.IntN(40)), ResultJson: text()}
				}
				both(func(s *restartable, row *Row) { s.Record(row, steps) })
			}
			if got, want := rows.Describe(rows.Get("w")), blobs.Describe(blobs.Get("w")); !proto.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
		if rows.End("w", nil); rows.blobs.Len() > 0 || rows.log.Kept() > 0 {
			t.Errorf("%d blobs and %d bytes are left after the end", rows.blobs.Len(), rows.log.Kept())
		}
	})
}
