package txn

import (
	"strings"
	"testing"

	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

// sealBehindACall leaves the seal of a waiting at the gate, with no intent, until b ends.
var sealBehindACall = []string{"b: call hold seat/1", "deliver e1", "a: hold seat/1", "a: seal"}

func TestABeginIsToldOfAnotherAttemptsWaitingSeal(t *testing.T) {
	w := newWorld(t)
	story := w.playSeam(sealBehindACall...)
	told := false
	w.log(1, &wire.Command{Attempt: w.flow("a.2").id, Body: &wire.Command_Begin{Begin: &wire.Begin{}}}, func(r *wire.Reply) { told = r.HasIntent })
	if peek := w.machine.peek(&wire.Attempt{Workflow: "a", Attempt: 3}); !told || !peek.HasIntent {
		t.Errorf("the Begin is told %t, and a peek %t, after:\n%s", told, peek.HasIntent, story)
	}
}

func TestARerunIsNotToldNoWhileTheFirstSealWaits(t *testing.T) {
	if knownbug.Open(t, "rerun-aborts-while-the-first-seal-waits", "was told no") {
		return
	}
	w := newWorld(t)
	story := w.playSeam(sealBehindACall...) + w.playSeam("a.2: decline", "b: abort", "drain")
	if strings.Contains(story, "a.2: aborted") && strings.Contains(story, "a: committed") {
		t.Errorf("the id committed after its caller was told no:\n%s", story)
	}
}
