package rig

import (
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// play commits one workflow that reads and writes a record, charges and mails, and aborts another after its charge.
func play(slip string) error {
	w := NewWorld(Shape{}, 2)
	traffic := NewTraffic(nil, w, 1)
	deliver := func(e *wire.Effect) *wire.Result { return w.deliver(&wire.Job{Effects: []*wire.Effect{e}}) }
	charge := func(id uint64, workflow string) *wire.Result {
		return deliver(&wire.Effect{Id: id, Workflow: workflow, Service: "ledger", Payload: traffic.payload("enter", []byte(`"account":"a","delta":-7,`)...)})
	}
	committed, aborted := w.start(0, 0), w.start(1, 0)
	charge(1, committed)
	charge(1, committed)
	answer := charge(2, aborted).Value

	seen, written := "1000000", &wire.Write{Resource: "r", Value: []byte("5")}
	mails, undos := []uint64{11, 11}, []uint64{21, 21}
	outcome := &api.Outcome{State: api.Outcome_COMMITTED, Epoch: 10}
	switch slip {
	case "stale read":
		seen = "999"
	case "wrong write":
		written.Value = []byte("6")
	case "early write":
		written.Version = 1
	case "second mail":
		mails = []uint64{11, 12}
	case "no mail":
		mails = nil
	case "second undo":
		undos = []uint64{21, 22}
	case "no undo":
		undos = nil
	}
	w.end(0, outcome, &wire.Seal{PendingCalls: []uint64{1}, Held: []*wire.Held{{}}, Records: []*wire.Access{
		{Base: &wire.Base{Resource: "r", Value: []byte(seen)}, Ops: []*wire.Op{{Kind: wire.Op_GET}, {Kind: wire.Op_PUT, Value: []byte("5")}}},
		{Base: &wire.Base{Resource: "ledger/a"}, Ops: []*wire.Op{{Kind: wire.Op_ADD, Delta: -7}}},
	}})
	if slip != "no outcome" {
		w.end(1, &api.Outcome{State: api.Outcome_ABORTED, Epoch: 20}, nil)
	}
	deliver(&wire.Effect{Writes: []*wire.Write{written}})
	for _, id := range mails {
		deliver(&wire.Effect{Id: id, Workflow: committed, Service: "email", Payload: traffic.payload("email")})
	}
	for _, id := range undos {
		deliver(&wire.Effect{Id: id, Undo: true, References: []*wire.Reference{{Result: answer}}})
	}
	if slip == "second outcome" {
		outcome.Epoch = 30
	}
	w.checkOutcome(0, outcome)
	return w.Check()
}

func TestTheCheckNoticesEachSlip(t *testing.T) {
	if err := play(""); err != nil {
		t.Fatal(err)
	}
	for slip, want := range map[string]string{
		"stale read": "read 999", "wrong write": "ends at 6", "early write": "the write to version 1", "second mail": "3 of its effects",
		"no mail": "1 of its effects stand in place of 2", "second undo": "undone twice", "no undo": "1 of its effects stand in place of 0",
		"no outcome": "has no outcome", "second outcome": "is remembered as",
	} {
		if err := play(slip); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", slip, err)
		}
	}
}
