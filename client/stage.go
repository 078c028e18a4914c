package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sluice/api"
)

// After is what a stage waits for. The zero value is nothing. docs/stages.md is the guide.
type After struct {
	kind     api.After
	children []string
}

// AfterSignal waits for [Client.Signal] with the stage's id.
func AfterSignal() After { return After{kind: api.After_SIGNAL} }

// AfterEffects waits for the end of each held call of the run that submits the stage.
func AfterEffects() After { return After{kind: api.After_EFFECTS} }

// AfterChildren waits for the end of some workflows that the same run has submitted.
func AfterChildren(ids ...string) After { return After{api.After_CHILDREN, slices.Clone(ids)} }

// Signal gives a value to the stage that waits for one under an id, or will. It is safe to repeat.
// The first value is accepted, and is the one that the stage sees. Any other is late, as is one after the timeout.
func (c *Client) Signal(ctx context.Context, id string, value any) (accepted bool, err error) {
	if err := requireOutside(ctx, "Client.Signal", "send it from an irreversible function"); err != nil {
		return false, err
	}
	text, err := encode(value)
	if err != nil {
		return false, fmt.Errorf("the signal: %w", err)
	}
	resp, err := c.ask(ctx, func() *api.Request {
		return &api.Request{Body: &api.Request_Signal{Signal: &api.SignalRequest{Workflow: id, ValueJson: string(text)}}}
	})
	return resp.GetSignal().GetResult() == api.SignalResponse_ACCEPTED, err
}

// Woke is why a stage, or the handler of a failure, is run. It is the same in every run.
type Woke struct{ *api.Woke }

// Woke returns what has come of all that this stage waited for, or the failure that this workflow handles.
// In any other workflow it is an error. A stage that takes this must make up for a refusal in it. One that does not take it is parked.
func (tx *Tx) Woke() (Woke, error) {
	a := tx.run.attempt.workflow.assignment
	if a == nil || a.Woke == nil {
		return Woke{}, api.Errorf(api.Error_INVALID, "tx.Woke is only for a workflow that was submitted with After, or by OnFailure")
	}
	woke := Woke{proto.CloneOf(a.Woke)}
	tx.locked(func() { tx.run.sawRefusal = woke.Refused() })
	a.sawRefusal.Store(woke.Refused())
	return woke, nil
}

// Signal decodes the signal's value. It is an error if the stage has none.
func (w Woke) Signal(into any) error {
	if w.SignalJson == "" {
		return api.Errorf(api.Error_INVALID, "this stage has no signal")
	}
	return decode([]byte(w.SignalJson), into)
}

// Refused reports whether one of the held calls will never take effect: it was refused, given up or dropped. Effects says which.
func (w Woke) Refused() bool {
	return slices.ContainsFunc(w.Effects, func(e *api.Ending) bool { return e.State == api.Ending_FAILED || e.State == api.Ending_DROPPED })
}

// Answer decodes what the one held call of a tool was answered. It is an error unless that is known.
func (w Woke) Answer(tool string, into any) error {
	calls := slices.DeleteFunc(slices.Clone(w.Effects), func(e *api.Ending) bool { return e.Name != tool })
	switch {
	case len(calls) != 1:
		return api.Errorf(api.Error_INVALID, "this stage has waited for %d held calls of %s: use Effects", len(calls), tool)
	case calls[0].State != api.Ending_DONE:
		return api.Errorf(api.Error_INVALID, "this stage has no answer of %s, since the call is %v", tool, calls[0].State)
	case calls[0].ResultUnknown:
		return api.Errorf(api.Error_INVALID, "this stage has no answer of %s, since a statement that is part of a commit keeps none: read its rows", tool)
	case calls[0].TooLarge:
		return api.Errorf(api.Error_INVALID, "this stage has no answer of %s, since that is too large", tool)
	}
	return decode([]byte(cmp.Or(calls[0].ResultJson, "null")), into)
}
