package txn

import (
	"strings"
	"testing"

	"sluice/internal/lab/knownbug"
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
	if knownbug.Open(t, "parked-effect-blocks-its-prefix") {
		return
	}
	w := newWorld(t)
	got := w.playSeam("a: hold carrier/1 is=chained", "a: hold mail/1 is=chained", "a: seal", "doubt e1", "b: read-opaque mail/2", "tick 100ms")
	if !strings.Contains(got, "b: may read") {
		t.Errorf("a reader of another resource waits:\n%s", got)
	}
}
