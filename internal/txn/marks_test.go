package txn

import (
	"slices"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

func TestADerivedIDIsNamedBeyondTheTailOnceACheckpointHasIt(t *testing.T) {
	w := newWorld(t).withIDMemory(0)
	w.playSeam("given db/x=0", "grant w", "take w", "kept: add db/x 1", "kept: seal", "verdicts")
	w.wantStory("parent: committed", "parent: add db/x 1", "parent: submits child is=derived", "parent: seal", "verdicts")
	w.wantStory("child: committed", "child: runs-on w", "child: add db/x 1", "child: seal", "verdicts")
	w.playSeam("tick 25h", "recent: add db/x 1", "recent: seal", "verdicts", "lacks 4 has=1")
	search := func() *wire.HistoryReply {
		older := w.machine.outbox.ListParked(0, 1)[0].Links.Lost.Older
		return w.twin.SearchHistory()(w.twinStore.ScanFrom, &wire.HistorySearch{Filter: &api.ListHistoryRequest{Limit: 10}, Marks: older})
	}
	if !search().MarksUnsaved {
		t.Error("a checkpoint that may precede the loss has been searched")
	}
	w.playSeam("tick 1s")
	var named []string
	for _, mark := range search().Marked {
		named = append(named, mark.Workflow)
	}
	if !slices.Equal(named, []string{"child", "parent"}) {
		t.Errorf("%v are named", named)
	}
}
