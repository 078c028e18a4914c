package txn

import (
	"strings"
	"testing"
)

func TestOnlyACrowdThatHasDeclaredNoScopeIsTurnedAway(t *testing.T) {
	t.Parallel()
	for scope, want := range map[string]int{"": 10, " seat/1": 0} {
		w := newWorld(t)
		w.playSeam("holder: has timeout=1h", "holder: begin"+scope, "holder: call swap seat/1", "deliver e1")
		story := each(w, 0, 10, "c#: has timeout=1h", "c#: begin"+scope, "c#: call swap seat/1")
		story += each(w, 0, 31, "holder: keep-alive", "tick 1s")
		if strings.Count(story, "aborted") != want || strings.Count(story, "aborted, OVERLOADED") != want {
			t.Errorf("with the scope %q, %d should be turned away:\n%s", scope, want, story)
		}
	}
}

func TestAWorkflowThatACrowdHasCalledBackWaitsForHalfOfItsTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.playSeam("holder: has timeout=1h", "holder: call swap seat/1", "deliver e1")
	wait := func(seconds int) int {
		return strings.Count(each(w, 0, seconds, "holder: keep-alive", "tick 1s"), "aborted, OVERLOADED")
	}
	each(w, 0, 10, "c#: has timeout=4m", "c#: call swap seat/1")
	if turnedAway := wait(40); turnedAway != 10 {
		t.Fatalf("%d newcomers are turned away", turnedAway)
	}
	each(w, 0, 10, "c#.2: has timeout=4m", "c#.2: call swap seat/1")
	if turnedAway := wait(110); turnedAway != 0 {
		t.Errorf("%d lose another attempt early", turnedAway)
	}
	if turnedAway := wait(20); turnedAway != 10 {
		t.Errorf("%d are told in time that the crowd has not gone", turnedAway)
	}
}
