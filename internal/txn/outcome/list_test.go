package outcome

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

type listRig struct {
	disk  table.Memory
	set   *table.Set
	store *Store
	nowUs int64
	epoch uint64
}

func newListRig() *listRig {
	r := &listRig{disk: table.Memory{}}
	r.restart()
	return r
}

func (r *listRig) restart() {
	r.set = table.NewSet(r.disk)
	r.store = LoadStore(r.set, func() int64 { return r.nowUs }, func(_, _ uint64) bool { return false }, func() *wire.Settings { return nil }, new(uint64))
}

func (r *listRig) keep(workflow string, wallMs int64) *wire.Listed {
	r.epoch++
	outcome := &api.Outcome{State: api.Outcome_COMMITTED, Epoch: r.epoch}
	r.store.Keep(workflow, &wire.OutcomeRow{Outcome: outcome, WallMs: wallMs, ExpiresUs: r.nowUs + 1000})
	return &wire.Listed{Workflow: workflow, WallMs: wallMs, Epoch: r.epoch}
}

// startCheckpoint returns what saves it.
func (r *listRig) startCheckpoint() (save func()) {
	rows := map[string][]byte{}
	r.set.StartCheckpoint(func(key, value []byte) { rows[string(key)] = slices.Clone(value) })
	return func() {
		for !r.set.StepCheckpoint(100) {
		}
		for key, value := range rows {
			r.disk.Put([]byte(key), value)
		}
		r.set.CheckpointSaved()
	}
}

func (r *listRig) pageThrough(list List, filter *api.ListHistoryRequest) (epochs []uint64, searches int) {
	for q := (&wire.HistorySearch{Filter: filter, Before: &wire.HistoryCursor{WallMs: math.MaxInt64}}); q.Before != nil; searches++ {
		reply := list.Search(r.disk.ScanFrom, q)
		for _, l := range reply.Listed {
			epochs = append(epochs, l.Epoch)
		}
		q.Before = reply.StoppedAt
	}
	return epochs, searches
}

func TestEveryDecisionIsListedOnceAndInOrderAcrossCheckpointsAndClockJumps(t *testing.T) {
	for seed := range uint64(20) {
		r, dice, wallMs := newListRig(), rand.New(rand.NewPCG(seed, 0)), int64(1e6)
		var all []*wire.Listed
		var save func()
		for range 40 {
			wallMs += dice.Int64N(400) - 150
			for range []int{1, 5, 400}[dice.IntN(3)] { // the last fills more than a page
				all = append(all, r.keep(fmt.Sprint(dice.IntN(3), strings.Repeat("-", 200), r.epoch), wallMs+dice.Int64N(3)))
			}
			if save == nil {
				save = r.startCheckpoint()
			} else if dice.IntN(2) == 0 {
				save()
				if save = nil; dice.IntN(3) == 0 {
					r.startCheckpoint()()
					r.restart()
				}
			}
			if dice.IntN(8) > 0 {
				continue
			}
			filter := &api.ListHistoryRequest{Prefix: "1", Limit: 50 + dice.Uint32N(300), SinceMs: wallMs - dice.Int64N(2000)}
			var want []uint64
			for _, l := range slices.SortedFunc(slices.Values(all), wire.NewestFirst) {
				if l.Workflow[0] == '1' && l.WallMs >= filter.SinceMs {
					want = append(want, l.Epoch)
				}
			}
			if got, _ := r.pageThrough(r.store.List(), filter); !slices.Equal(got, want) {
				t.Fatalf("seed %d: %d are listed, and should be these %d", seed, len(got), len(want))
			}
		}
	}
}

func TestAListIsSearchedWhileTheStateMachineRunsOn(t *testing.T) {
	r := newListRig()
	r.keep("first", 1000)
	list, done := r.store.List(), make(chan struct{})
	go func() {
		defer close(done)
		for i := range 1000 {
			r.keep(fmt.Sprint(i), 1000)
		}
	}()
	reply := list.Search(func(_, _ []byte, _ func(_, _ []byte) bool) {},
		&wire.HistorySearch{Filter: &api.ListHistoryRequest{Limit: 10}, Before: &wire.HistoryCursor{WallMs: 2000}})
	if <-done; len(reply.Listed) != 1 {
		t.Errorf("it has %v", reply.Listed)
	}
}

// One replica may have swept a page that another still has, so both must take it for absent.
func TestAnExpiredPageIsNeitherListedNorContinued(t *testing.T) {
	for _, saved := range []bool{false, true} {
		r := newListRig()
		r.keep("old", 1000)
		r.keep("older", 500)
		if saved {
			r.startCheckpoint()()
			r.restart()
		}
		r.nowUs += 1000
		r.keep("new", 500)
		if got, _ := r.pageThrough(r.store.List(), &api.ListHistoryRequest{Limit: 10}); !slices.Equal(got, []uint64{3}) {
			t.Errorf("saved %t: the epochs %v are listed", saved, got)
		}
	}
}

func TestOneSearchGoesOnlySoFar(t *testing.T) {
	r := newListRig()
	r.keep("needle", 0)
	for i := range searchBytes / 250 {
		r.keep(fmt.Sprintf("%0250d", i), int64(i))
	}
	if got, searches := r.pageThrough(r.store.List(), &api.ListHistoryRequest{Prefix: "n", Limit: 10}); len(got) != 1 || searches != 2 {
		t.Errorf("%d searches found %v", searches, got)
	}
}

// BenchmarkSearch finds nothing among a million decisions.
func BenchmarkSearch(b *testing.B) {
	r := newListRig()
	for i := range 1_000_000 {
		r.keep(fmt.Sprintf("%036d", i), int64(i/3))
	}
	r.startCheckpoint()()
	r.restart()
	for b.Loop() {
		r.pageThrough(r.store.List(), &api.ListHistoryRequest{Prefix: "none", Limit: 100})
	}
}

func TestDecisionsAreListedInTheirOrderAndByTheirTimesAcrossEras(t *testing.T) {
	for seed := range uint64(50) {
		r, dice := newListRig(), rand.New(rand.NewPCG(seed, 0))
		var all []*wire.Listed
		for era := range uint32(5) {
			for wallMs, n := 1000+dice.Int64N(3000), dice.IntN(30); n > 0; n-- {
				r.epoch, wallMs = r.epoch+1, wallMs+dice.Int64N(150)
				outcome := &api.Outcome{State: api.Outcome_COMMITTED, Epoch: r.epoch}
				r.store.Keep(fmt.Sprint(r.epoch), &wire.OutcomeRow{Outcome: outcome, Era: era, WallMs: wallMs, ExpiresUs: 1000})
				all = append(all, &wire.Listed{WallMs: wallMs, Epoch: r.epoch})
			}
			if dice.IntN(2) == 0 {
				r.startCheckpoint()()
				r.restart()
			}
		}
		filter := &api.ListHistoryRequest{Limit: 1 + dice.Uint32N(20), SinceMs: dice.Int64N(3000), UntilMs: 2000 + dice.Int64N(4000)}
		var want []uint64
		for _, l := range slices.Backward(all) {
			if l.WallMs >= filter.SinceMs && l.WallMs < filter.UntilMs {
				want = append(want, l.Epoch)
			}
		}
		if got, _ := r.pageThrough(r.store.List(), filter); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}
