package txn

import (
	"strings"
	"testing"
	"time"

	"sluice/internal/transport/wire"
)

func TestAtLevel3ASubmissionThatAHotRecordHasRefusedDoesNotSleepForMinutes(t *testing.T) {
	t.Parallel()
	const starts = 22
	old := newWorld(t)
	old.step("start-at-level 3")
	_, took := runSubmission(old, starts, func(w *world, attempt string) {
		w.playSeam(attempt+": call charge pay/1", "drain")
		for _, name := range []string{"b", "c", "d"} { // as in the script full_record_queue
			w.playSeam(linesOf(attempt, "heartbeat w", name+"N: get stock/1", name+"xN: add stock/1 1", name+"xN: seal",
				name+"N: seal budget=9s", "tick 1500ms", name+"N: abort")...)
		}
		w.playSeam(linesOf(attempt, "hN: get stock/1", "hxN: add stock/1 1", "hxN: seal", "hN: seal budget=9s")...)
		for _, rival := range []string{"p", "q", "r"} { // so that they are ahead of it on the waiting list
			w.log(1, &wire.Command{Body: &wire.Command_Refusal{Refusal: &wire.Refusal{Bound: "seals stock/1", Workflow: rival}}}, func(*wire.Reply) {})
		}
		var story string
		for _, who := range []string{"p.N:", "q.N:", "r.N:", "A:"} {
			story += w.playSeam(linesOf(attempt, who+" get stock/1", who+" put stock/1 5", who+" seal")...)
		}
		if !strings.Contains(story, attempt+": aborted, OVERLOADED: too many workflows are waiting to overwrite") {
			t.Fatalf("it was not refused:\n%s", story)
		}
		w.playSeam(linesOf(attempt, "release a RETRY by=w", "r.N: abort", "q.N: abort", "p.N: abort", "hN: abort", "drain")...)
	})
	if took += starts * 4500 * time.Millisecond; took > starts*15*time.Second {
		t.Errorf("its %d starts took %v", starts, took)
	}
}

func TestAtLevel3AStalledLaneRefusesASeal(t *testing.T) {
	w := newWorld(t)
	story := w.playSeam("start-at-level 3", "e: put db/y 2", "e: seal", "tick 4s", "f: put db/y 3", "f: seal")
	if !strings.Contains(story, "f: aborted, OVERLOADED: commits have been waiting for service db for 4000 ms") || w.machine.closedLanes() != nil {
		t.Error(story)
	}
}
