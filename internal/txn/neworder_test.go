package txn

import (
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

func TestANewFunctionWaitsForTheEffectsThatHaveNoOrderingKey(t *testing.T) {
	w := newWorld(t)
	// The second effect is of a tool that commutes with the first, and has rivals of its own.
	w.playSeam("w: hold order/9 is=ordered", "w: seal", "deliver e1", "a: hold order/1", "a: seal", "b: hold order/1 is=ordered", "b: seal")
	var tool *wire.DroppedTool
	w.machine.outbox.Each(func(e *wire.Effect) {
		tool = &wire.DroppedTool{Name: toolOf(e.Payload), Service: e.Service, Roots: []string{"order"}}
	})
	for _, m := range []*Machine{w.machine, w.twin} {
		if err := m.noteNewlyOrdered(m.configurations.Edit(0), []*wire.DroppedTool{tool}); err != nil {
			t.Fatal(err)
		}
	}
	if story := w.playSeam("c: hold order/1 is=ordered", "c: seal"); strings.Contains(story, "committed") {
		t.Fatalf("it may overtake an effect:\n%s", story)
	}
	w.wantStory("e: committed", "d: hold order/2 is=ordered", "d: seal", "e: hold order/2 is=ordered", "e: seal")
	w.wantStory("c: committed", "drain")
}
