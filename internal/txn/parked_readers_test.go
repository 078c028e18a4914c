package txn

import (
	"fmt"
	"strings"
	"testing"
)

func TestAParkedEffectHoldsUpOnlyTheReadersOfItsOwnResources(t *testing.T) {
	for name, story := range map[string][]string{
		"parked before the first read": {"a: hold mail/1", "a: seal", "doubt e1", "b: read-opaque mail/2", "tick 100ms"},
		"parked after the first read":  {"a: hold mail/1", "a: seal", "b: read-opaque mail/2", "tick 100ms", "doubt e1"},
		"parked in a home":             {"add-home", "a: hold mail/1", "a: seal", "doubt e1", "b: read-opaque mail/2", "tick 100ms"},
		"with two first segments": {
			"a: hold mail/1 carrier/1", "a: seal", "doubt e1", "d: read-opaque carrier/2", "tick 100ms", "b: read-opaque mail/2", "tick 100ms",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			if got := w.playSeam(story...); !strings.Contains(got, "b: may read") {
				t.Fatalf("a reader of another resource waits:\n%s", got)
			}
			if got := w.playSeam("c: read-opaque mail/1", "tick 100ms"); strings.Contains(got, "c: may read") {
				t.Fatalf("a reader of the parked effect's resource does not wait:\n%s", got)
			}
			if got := w.playSeam("resolve e1 RETRY", "drain"); !strings.Contains(got, "c: may read") {
				t.Errorf("that reader waits though the effect is delivered:\n%s", got)
			}
		})
	}
}

func TestAnEffectBehindAParkedOneHoldsUpOnlyTheReadersOfItsOwnResources(t *testing.T) {
	t.Parallel()
	chain := []string{"a: hold carrier/1 is=chained", "a: hold mail/1 is=chained", "a: seal"}
	// Each follows the one before it under an ordering key, and there is one more home for each.
	across := []string{"a: hold carrier/1 key=k", "a: seal"}
	for n := range 6 {
		across = append(across, "add-home", fmt.Sprintf("w%d: hold mail/1 key=k", n), fmt.Sprintf("w%d: seal", n))
	}
	for name, commits := range map[string][]string{
		"built in": chain, "in a home": append([]string{"add-home"}, chain...),
		"across homes": across, "across added homes": append([]string{"add-home"}, across...),
	} {
		for order, story := range map[string][]string{
			"parked first": {"doubt e1", "b: read-opaque mail/2"},
			"read first":   {"b: read-opaque mail/2", "tick 100ms", "doubt e1"},
			"read twice":   {"doubt e1", "d: read-opaque carrier/2", "tick 100ms", "tick 100ms", "b: read-opaque mail/2"},
		} {
			t.Run(name+", "+order, func(t *testing.T) {
				w := newWorld(t)
				w.playSeam(commits...)
				got := w.playSeam(story...)
				for range 20 {
					got += w.playSeam("tick 100ms")
				}
				if !strings.Contains(got, "b: may read") {
					t.Fatalf("a reader of another resource waits:\n%s", got)
				}
				if got := w.playSeam("c: read-opaque mail/1", "tick 100ms"); strings.Contains(got, "c: may read") {
					t.Fatalf("a reader of the waiting effect's resource does not wait:\n%s", got)
				}
				if got := w.playSeam("resolve e1 RETRY", "drain"); !strings.Contains(got, "c: may read") {
					t.Errorf("that reader waits though the effect is delivered:\n%s", got)
				}
			})
		}
	}
}
