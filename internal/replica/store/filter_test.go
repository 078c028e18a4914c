package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica/core"
)

func TestFiltersNeverHideARow(t *testing.T) {
	s, _ := open(t, vfs.NewMem())
	random, renewed := rand.New(rand.NewPCG(1, 1)), map[*filter]bool{}
	var keys []string
	for round := range uint64(60) {
		rows := map[string][]byte{}
		for range 20 {
			key := fmt.Sprintf("%c%x", "nop"[random.IntN(3)], random.Uint64())
			rows[key], keys = []byte("row"), append(keys, key)
		}
		must(t, s.Save(checkpoint(round, rows)))
		must(t, s.db.filters.renew(s.db, []byte("o"), 30))
		for _, key := range keys {
			if s.Get([]byte(key)) == nil {
				t.Fatalf("round %d: %s is hidden", round, key)
			}
		}
		if current := s.db.filters.current.Load(); current != nil {
			current.room, renewed[current] = 0, true
		}
	}
	if len(renewed) < 5 {
		t.Errorf("only %d filters were used", len(renewed))
	}
}

func TestInstalledRowsAreNotHiddenByTheOldFilter(t *testing.T) {
	s, _ := open(t, vfs.NewMem())
	c := checkpoint(1, nil)
	c.SweepPrefix, c.Expired = []byte("o"), func([]byte) bool { return false }
	must(t, s.Save(c))
	if !s.db.filters.current.Load().lacks([]byte("oa")) {
		t.Fatal("a checkpoint made no filter")
	}
	incoming, err := s.Import()
	must(t, err)
	must(t, incoming.Add(checkpoint(2, map[string][]byte{"oa": []byte("row")}).Rows[0]))
	must(t, incoming.Finish(core.Position{Term: 1, Index: 2}))
	_, err = s.Install()
	if must(t, err); s.Get([]byte("oa")) == nil {
		t.Error("the row is hidden")
	}
}

func TestFullFilterStopsMostAbsentKeys(t *testing.T) {
	const keys = 100_000
	f, passed := newFilter(nil, keys), 0
	for i := range keys {
		f.add(fmt.Append(nil, "present", i))
	}
	for i := range keys {
		if !f.lacks(fmt.Append(nil, "absent", i)) {
			passed++
		}
	}
	if passed > keys/50 {
		t.Errorf("%d of %d passed", passed, keys)
	}
}
