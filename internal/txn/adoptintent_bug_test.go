package txn

import (
	"maps"
	"testing"

	"sluice/internal/lab/knownbug"
)

// An attempt that was begun without a grant has an intent, and a command then names that attempt under the id's grant.
// The state must stay one that a replica can load, that a restore can abort, and that can take the verdict.
func TestACommandUnderAGrantLeavesAnIntentItsSeal(t *testing.T) {
	if knownbug.Open(t, "adopted-intent") {
		return
	}
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("the state machine fails: %v", failure)
		}
	}()
	w := newWorld(t)
	for _, line := range []string{
		"grant w", "take w", "submit a",
		"a: hold carrier/a is=deciding", "a: seal",
		"a: runs-on w", "a: keep-alive", // after which the twin is loaded from a checkpoint
	} {
		w.step(line)
	}
	Load(maps.Clone(w.twinStore)).Restore(1, 2)
	w.step("drain")
}
