package txn

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

// onSlowedKey plays a story in which the seals of key 7 wait for its rate, and returns how many of its forty purchases have committed.
func onSlowedKey(w *world, withHome bool) int {
	if w.step("limit seat rate=100"); withHome {
		w.step("add-home")
	}
	w.slowKey7()
	return buyForty(w, 7)
}

func buyUnder(w *world, name string, rateKeys ...int) (story string) {
	for _, key := range rateKeys {
		w.step(fmt.Sprintf("%s: call hold hall/%[1]s-%d fresh=30s", name, key))
		hold := fmt.Sprint("e", len(w.effects))
		w.playSeam("deliver "+hold, fmt.Sprintf("%s: hold seat/%[1]s-%d is=irreversible rate-key=%[2]d with=%s", name, key, hold))
	}
	return w.playSeam(name + ": seal")
}

func TestASealDoesNotWaitBehindAnotherKeysSlowedRate(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		onSlowedKey(w, withHome)
		if got := buyUnder(w, "quiet", 9); !strings.Contains(got, "quiet: committed") {
			w.t.Errorf("the quiet key's seal waits:\n%s", got)
		}
		if got := buyUnder(w, "both", 9, 7); strings.Contains(got, "committed") {
			w.t.Errorf("a seal that also has the slowed key passes its queue:\n%s", got)
		}
	})
}

func TestASlowedKeysSealsGoOnInTheirOrderWhileOtherKeysOwePurchases(t *testing.T) {
	inEachHome(t, func(w *world, withHome bool) {
		committed := onSlowedKey(w, withHome)
		for n := range 30 {
			buyUnder(w, fmt.Sprint("quiet", n), 9)
		}
		w.step("deliver e2") // the first purchase of key 7
		for n, want := range map[int]bool{committed: true, committed + 1: false} {
			if got := w.outcomeOf(fmt.Sprint("w", n)).State == api.Outcome_COMMITTED; got != want {
				w.t.Errorf("after %d commits and one answer, the seal of w%d has committed: %v", committed, n, got)
			}
		}
	})
}

func TestPurchasesFromBeforeLevel7CountAgainstEveryKey(t *testing.T) {
	w := newWorld(t)
	w.step("start-at-level 6")
	onSlowedKey(w, false)
	if got := buyUnder(w, "quiet", 9); strings.Contains(got, "committed") {
		t.Errorf("at level 6 a seal passes another key's:\n%s", got)
	}
	w.step("raise-level")
	if got := w.playSeam("tick 100ms"); strings.Contains(got, "committed") {
		t.Errorf("the slowed key's backlog is forgotten:\n%s", got)
	}
}

// withTooManySlowedKeys has seals wait for one slowed key more than may have a queue.
func withTooManySlowedKeys(t *testing.T) *world {
	w := newWorld(t)
	w.keepsTwin = true
	w.step("limit seat rate=100 concurrency=1000 backlog=10000")
	const keys = maxKeyQueues + 1
	var slowedUs [keys]int64
	for range 3 {
		for k := range keys {
			ask := &wire.AskPermit{Service: "seat", Key: uint64(k + 1), PerSecond: 100, Taken: 1, Throttled: &wire.Throttled{SlowedUs: slowedUs[k], RetryAfterUs: 1e6}}
			w.log(1, &wire.Command{Body: &wire.Command_AskPermit{AskPermit: ask}}, func(r *wire.Reply) { slowedUs[k] = r.Permit.SlowedUs })
		}
		w.step("tick 1s")
	}
	for k := range keys {
		for n := 0; strings.Contains(buyUnder(w, fmt.Sprintf("k%dn%d", k, n), k+1), "committed"); n++ {
		}
	}
	w.keepsTwin = false
	return w
}

func TestASealDoesNotWaitBehindAnyNumberOfSlowedKeys(t *testing.T) {
	if knownbug.Open(t, "seventeenth-key-delays-the-others", "the quiet key's seal waits") {
		return
	}
	if got := buyUnder(withTooManySlowedKeys(t), "quiet", 99); !strings.Contains(got, "quiet: committed") {
		t.Errorf("the quiet key's seal waits:\n%s", got)
	}
}

func TestOnlyAFewSlowedKeysHaveQueuesAndTheNextTakesOneThatEmpties(t *testing.T) {
	w := withTooManySlowedKeys(t)
	if queues := slices.Collect(w.machine.claims.ServiceQueuesFrom(keyQueuesOf("seat"))); len(queues) != maxKeyQueues {
		t.Fatalf("%d keys have queues", len(queues))
	}
	buyUnder(w, "quiet", 99)
	if got := w.playSeam("deliver e2"); !strings.Contains(got, "quiet: committed") {
		t.Errorf("the first key's queue has emptied, and the last key's seal still holds up the service's:\n%s", got)
	}
}
