package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"sluice/api"
)

type storedCharge struct {
	ID     string  `json:"charge_id"`
	Coupon *string `json:"coupon"`
	Fee    int     `json:"fee,omitzero"`
}

func TestAnUndoIsNotGivenAZeroForAMemberThatItsResultLacks(t *testing.T) {
	for stored, fits := range map[string]bool{`{"charge_id":"ch_1"}`: true, `{"Charge_ID":"ch_1"}`: true, `{"id":"ch_1"}`: false} {
		var refunded string
		undo := func(_ context.Context, made storedCharge, _ struct{}) error { refunded = made.ID; return nil }
		_, err := runUndo(t.Context(), &api.Invocation{ResultJson: stored}, undo, struct{}{})
		if isRefused := errors.As(err, new(refusal)); isRefused == fits || fits && refunded != "ch_1" {
			t.Errorf("the undo of %s refunded %q: %v", stored, refunded, err)
		}
	}
}

type storedTotal struct{ Cents int }

func (s *storedTotal) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, `{"Cents":%d,"Dollars":%d}`, s.Cents, s.Cents/100), nil
}

func TestAResultLacksNothingThatOnlyItsPointerWouldWrite(t *testing.T) {
	stored, err := encodeAs(storedTotal{500})
	if err == nil {
		err = decodeStored(stored, new(storedTotal))
	}
	if err != nil {
		t.Errorf("as a function's result: %v", err)
	}
	if _, fits := decodeRecord[storedTotal](stored); !fits {
		t.Error("a step would run again")
	}
}

func TestAReversibleFunctionDeclaresItsResult(t *testing.T) {
	var app App
	Reversible(&app, Tool{Name: "charge"}, func(context.Context, struct{}) (storedCharge, error) { return storedCharge{}, nil }, nil)
	if schema := app.declarations[0].GetTool().ResultSchemaJson; !strings.Contains(schema, "charge_id") {
		t.Errorf("its result is %q", schema)
	}
}

func TestAStageTakesTheAnswerOfAnotherVersionOnlyIfThatFits(t *testing.T) {
	for stored, fits := range map[string]bool{`{"charge_id":"ch_1"}`: true, `{"id":"ch_1"}`: false} {
		woke := Woke{effects: []*api.Ending{{Name: "charge", State: api.Ending_DONE, ResultJson: stored}}}
		if err := woke.Answer("charge-v2", new(storedCharge)); (err == nil) != fits {
			t.Errorf("%s gives %v", stored, err)
		}
	}
}

func TestAnIrreversibleFunctionSendsALargeResultForItsQuotes(t *testing.T) {
	var app App
	label := func(context.Context, struct{}) (string, error) { return strings.Repeat("x", maxResultBytes), nil }
	Irreversible(&app, Tool{Name: "held"}, label)
	Read(&app, Tool{Name: "read"}, label)
	for name, isSent := range map[string]bool{"held": true, "read": false} {
		if value, err := app.handlers[name](t.Context(), &api.Invocation{ArgumentsJson: "{}"}); (len(value) > maxResultBytes) != isSent {
			t.Errorf("%s sends %d bytes: %v", name, len(value), err)
		}
	}
}
