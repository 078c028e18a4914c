package txn

import (
	"fmt"
	"strings"
	"testing"
)

func (w *world) wantStory(want string, lines ...string) {
	w.t.Helper()
	if story := w.playSeam(lines...); !strings.Contains(story, want) {
		w.t.Fatalf("%q does not tell of %q:\n%s", lines, want, story)
	}
}

// withIDMemory takes 0 for the default.
func (w *world) withIDMemory(us int64) *world {
	w.settings.IdMemoryUs = us
	w.join(1)
	return w
}

func TestAnIDThatHasCommittedIsRefusedAfterItsOutcomeHasExpired(t *testing.T) {
	for _, homes := range [][2]int{{0, 0}, {0, 1}, {1, 0}, {1, 3}} {
		t.Run(fmt.Sprint("homes before and after the commit ", homes), func(t *testing.T) {
			w := newWorld(t).withIDMemory(0)
			for range homes[0] {
				w.step("add-home")
			}
			w.playSeam("a: seal", "b: seal", "c: seal", "aborted: abort", "tick 2h", "tick 1s")
			for range homes[1] {
				w.step("add-home")
			}
			w.wantRemembered("a", false, "tick 700h", "tick 1s")
			for _, id := range []string{"a", "b", "c"} {
				w.wantStory("FORGOTTEN", id+".2: seal")
				w.wantStory("FORGOTTEN", "submit "+id)
			}
			w.wantStory("aborted.2: committed", "aborted.2: seal")
			w.wantStory("a.3: committed", "tick 20h", "tick 1s", "a.3: seal")
		})
	}
}

func TestAWorkflowCannotSubmitAnIDThatHasATombstone(t *testing.T) {
	newWorld(t).withIDMemory(0).wantStory("p: aborted, FORGOTTEN", "grant w", "take w", "a: seal", "tick 2h", "p: submits a", "p: seal")
}

func TestATombstoneDoesNotHideWhichSignalCounted(t *testing.T) {
	w := newWorld(t).withIDMemory(0)
	w.wantStory("a: committed", "grant w", "take w", "submit a after=SIGNAL", "signal a 1", "a: runs-on w", "a: seal")
	before := w.playSeam("signal a 1", "signal a 2")
	w.wantStory(before, "tick 2h", "signal a 1", "signal a 2")
}

func TestAnUpgradedClusterKeepsItsIDsByDefault(t *testing.T) {
	w := newWorld(t).withIDMemory(0)
	w.wantStory("a.2: FORGOTTEN", "start-at-level 6", "raise-level", "a: seal", "tick 2h", "a.2: seal")
	w.withIDMemory(5*3600e6).wantStory("b.2: FORGOTTEN", "b: seal", "tick 2h", "b.2: seal")
	w.wantStory("b.3: committed", "tick 4h", "b.3: seal")
}

func TestAnIDMemoryAlsoHoldsForIDsThatCommittedUnderTheDefault(t *testing.T) {
	for homes := range 2 {
		w := newWorld(t).withIDMemory(0)
		for range homes {
			w.step("add-home")
		}
		w.playSeam("a: seal", "b: seal")
		w.withIDMemory(5*3600e6).wantStory("FORGOTTEN", "tick 2h", "tick 1s", "a.2: seal")
		w.wantStory("a.3: committed", "tick 4h", "tick 1s", "a.3: seal")
		w.wantStory("FORGOTTEN", "tick 2h", "tick 1s", "a.4: seal")
		w.withIDMemory(0).wantStory("FORGOTTEN", "b.2: seal")
	}
}
