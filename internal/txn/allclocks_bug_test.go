package txn

import (
	"math"
	"testing"

	"sluice/api"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

func TestTheHistoryKeepsItsOrderWhenMostClocksArePutBack(t *testing.T) {
	if knownbug.Open(t, "most-clocks-step") {
		return
	}
	w := newWorld(t)
	w.aheadMs = 48 * 3600 * 1000
	w.playSeam("first: hold mail/a", "first: seal")
	w.aheadMs = 0
	w.playSeam("tick 1s", "second: hold mail/a", "second: seal")
	noCheckpoint := func(_, _ []byte, _ func(key, value []byte) bool) {}
	search := &wire.HistorySearch{Filter: &api.ListHistoryRequest{Limit: 2}, Before: &wire.HistoryCursor{WallMs: math.MaxInt64}}
	if listed := w.machine.SearchHistory()(noCheckpoint, search).Listed; len(listed) != 2 || listed[0].Workflow != "second" {
		t.Errorf("newest first, the history lists %v", listed)
	}
}
