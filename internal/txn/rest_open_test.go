package txn

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/lab/knownbug"
)

// One report after another is repaired, and each holds its table for 200 ms.
func TestQuickReportsHoldUpWritersForATenthOfTheTimeAtMost(t *testing.T) {
	if knownbug.Open(t, "wide-claims-exceed-their-tenth", "writers have waited for") {
		return
	}
	w := newWorld(t)
	waited, ticks := 0, 50
	for i := range ticks {
		as := strings.NewReplacer("a:", fmt.Sprint("a", i, ":"), "x:", fmt.Sprint("x", i, ":"), "y:", fmt.Sprint("y", i, ":"))
		play := func(lines string) string { return w.playSeam(strings.Split(as.Replace(lines), "; ")...) }
		if !strings.Contains(play("a: read-opaque doc; x: hold doc/1; x: seal; drain; a: seal budget=400ms"), "repair") {
			play("tick 200ms; a: abort")
			continue
		}
		if !strings.Contains(play("y: hold doc/2; y: seal; tick 200ms"), "committed") {
			waited++
		}
		play("a: read-opaque doc; a: seal; drain")
	}
	if waited > ticks/10+1 {
		t.Errorf("writers have waited for %d of %d ticks", waited, ticks)
	}
}

// Each worker takes the first job, and needs 2 s for it. The producer's job comes last, so it changes no worker's search.
func TestAProducerDoesNotMakeTheWorkersOfAQueueRest(t *testing.T) {
	if knownbug.Open(t, "job-queue-gets-a-tenth", "c: waits for a service, on (the rest of") {
		return
	}
	w := newWorld(t)
	t.Log(w.playSeam("embed", "p: put kept/1 1", "p: put kept/2 1", "p: put kept/3 1", "p: seal",
		"a: find limit=1", "b: find limit=1", "c: find limit=1", "a: delete kept/1", "b: delete kept/1", "c: delete kept/1",
		"a: seal", "b: seal budget=4s", "q: put kept/4 1", "q: seal", "tick 1s", "tick 1s",
		"b: find limit=1", "b: delete kept/2", "b: seal"))
	if got := w.playSeam("c: seal budget=4s", "tick 4s", "tick 4s"); !strings.Contains(got, "c: repair") {
		t.Errorf("jobs wait, and no worker has run for 8 s:\n%s", got)
	}
}
