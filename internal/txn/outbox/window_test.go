package outbox

import (
	"slices"
	"testing"
)

func TestAnUndoDoesNotQueueForTheWindow(t *testing.T) {
	o, d := busyGateway(0)
	o.service("s").Window = 2
	for id := uint64(1); id <= 5; id++ {
		e := o.New(id, "s")
		e.Undo = id == 5
		o.Add(e, 0)
		o.Dispatch()
	}
	if !slices.Equal(d.pushed, []uint64{1, 2, 5}) {
		t.Errorf("pushed %v", d.pushed)
	}
}

func TestUndosDoNotFillTheWindow(t *testing.T) {
	o, d := busyGateway(0)
	o.service("s").Window = 2
	for id := uint64(1); id <= 5; id++ {
		e := o.New(id, "s")
		e.Undo = id <= 2
		o.Add(e, 0)
		o.Dispatch()
	}
	if !slices.Equal(d.pushed, []uint64{1, 2, 3, 4}) {
		t.Errorf("pushed %v", d.pushed)
	}
}
