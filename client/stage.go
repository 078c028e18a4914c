package client

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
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
type Woke struct {
	TimedOut   bool          // something that it waited for has not come
	SignalJson string        // empty if it has no signal
	Children   []*api.Ending // in the order of AfterChildren
	Failure    *api.Ending   // the workflow whose OnFailure this is, or nil

	effects    []*api.Ending
	sawRefusal func()
}

// Woke returns what has come of all that this stage waited for, or the failure that this workflow handles. In any other workflow it is an error.
// A stage that learns of a refusal from Refused, Answer or Effects must make up for it. One that does not ask is parked.
func (tx *Tx) Woke() (Woke, error) {
	a := tx.run.attempt.workflow.assignment
	if a == nil || a.Woke == nil {
		return Woke{}, api.Errorf(api.Error_INVALID, "tx.Woke is only for a workflow that was submitted with After, or by OnFailure")
	}
	given := proto.CloneOf(a.Woke)
	return Woke{
		TimedOut: given.TimedOut, SignalJson: given.SignalJson, Children: given.Children, Failure: given.Failure, effects: given.Effects,
		sawRefusal: func() {
			tx.locked(func() { tx.run.sawRefusal = true })
			a.sawRefusal.Store(true)
		},
	}, nil
}

// Effects returns the held calls of the run that submitted the stage, in order, and then each record whose write is not DONE.
func (w Woke) Effects() []*api.Ending { return w.show(w.effects) }

func (w Woke) show(calls []*api.Ending) []*api.Ending {
	if slices.ContainsFunc(calls, neverTakesEffect) {
		w.sawRefusal()
	}
	return calls
}

func neverTakesEffect(e *api.Ending) bool {
	return e.State == api.Ending_FAILED || e.State == api.Ending_DROPPED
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
	return slices.ContainsFunc(w.Effects(), neverTakesEffect)
}

// Answer decodes what the one held call of a tool was answered. It is an error unless that is known.
// If the tool is a function that was not called, another version of it counts, provided that its answer has all of into's members.
func (w Woke) Answer(tool string, into any) error {
	calls := slices.DeleteFunc(slices.Clone(w.effects), func(e *api.Ending) bool { return e.Name != tool })
	if len(calls) == 0 {
		calls = slices.DeleteFunc(slices.Clone(w.effects), func(e *api.Ending) bool { return unversioned(e.Name) != unversioned(tool) })
	}
	calls = w.show(calls)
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
	answer := []byte(cmp.Or(calls[0].ResultJson, "null"))
	if calls[0].Name == tool {
		return decode(answer, into)
	}
	return decodeStored(answer, into)
}

var versionSuffix = regexp.MustCompile(`-v([2-9]|[1-9]\d+)$`)

func unversioned(tool string) string { return versionSuffix.ReplaceAllString(tool, "") }
