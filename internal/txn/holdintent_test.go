package txn

import (
	"strings"
	"testing"
)

// The hold names the hall, and the purchase only a seat in it. The other hold commutes, so the first one's lock does not keep it out.
func TestOthersWaitOnTheResourcesOfAHoldThatIsMadeAgainDuringAnIntent(t *testing.T) {
	for _, verdict := range []fate{answered, denied} {
		w := newWorld(t)
		w.playSeam("a: has timeout=1h", "a: call hold hall/1 fresh=30s commutes=hold", "deliver e1", "a: hold mail/a is=deciding",
			"a: hold seat/1 with=e1 is=irreversible,chained", "a: seal", "tick 31s", "b: has timeout=1h")
		if got := w.playSeam("b: call hold hall/1 commutes=hold"); strings.Contains(got, "to send") {
			t.Fatalf("the other hold does not wait:\n%s", &w.out)
		}
		steps := map[fate][]string{answered: {"deliver e2", "deliver e3"}, denied: {"refuse e2", "deliver e3"}}[verdict]
		if got := w.playSeam(append(steps, "tick 1s")...); !strings.Contains(got, "to send e4: hold hall/1") {
			t.Fatalf("the other hold still waits:\n%s", &w.out)
		}
	}
}
