package txn

import (
	"fmt"
	"strings"
	"testing"
)

func (w *world) wantRemembered(workflow string, want bool, lines ...string) {
	w.t.Helper()
	w.playSeam(lines...)
	if got := w.playSeam("outcome " + workflow); strings.Contains(got, "committed") != want {
		w.t.Fatalf("after %q: %s", lines, got)
	}
}

func TestARaiseOfOutcomeMemoryHoldsForAllThatIsRememberedThen(t *testing.T) {
	for _, homeAt := range []int{-1, 0, 5} {
		t.Run(fmt.Sprint("a home before step ", homeAt), func(t *testing.T) {
			w := newWorld(t)
			for i, line := range []string{"old: seal", "tick 40m", "a: seal", "tick 30m", "tick 1s", "tick 1s"} {
				if i == homeAt {
					w.step("add-home")
				}
				w.step(line)
			}
			w.wantRemembered("old", false, "configure outcome-memory=2h")
			w.wantRemembered("a", true, "tick 1h", "configure outcome-memory=3h", "tick 80m")
			w.wantRemembered("a", false, "tick 20m")
		})
	}
}

func TestAFirstHomeBringsNoOutcomeBack(t *testing.T) {
	w := newWorld(t)
	w.playSeam("other: hold mail/1", "other: seal", "refuse e1", "a: hold mail/2", "a: seal", "deliver e2")
	w.wantRemembered("a", false, "tick 2h")
	w.wantRemembered("a", false, "add-home", "tick 1s")
}

func TestACommitIsRememberedWhileAFirstHomeOwesItsDeferredWrite(t *testing.T) {
	w := newWorld(t)
	w.playSeam("given stock/1=10", "a: add stock/1 5 is=blind", "a: seal", "tick 2h", "add-home")
	w.wantRemembered("a", true, "deliver e1", "tick 1s")
	if w.machine.outbox.Owed("stock") != 0 || w.machine.dispatch.Owed("stock") != 1 {
		t.Fatal("the write has not gone to the home")
	}
	w.wantRemembered("a", false, "drain", "tick 1s")
}
