package client

import (
	"context"
	"encoding/json"
	"maps"
	"path"
	"slices"

	"sluice/api"
)

type repeatKey struct{}

// Repeat returns a context for calls that are meant to make a change again. Without it, a second call
// of a tool with the same arguments aborts the attempt, unless the first changed nothing or the tool declares `repeat`.
// It allows a change that is meant twice; that gain was not measured. It is off because a retry by mistake would charge twice. Turn it
// on only where both calls should take effect. See journal/accounting-for-calls.md.
func Repeat(ctx context.Context) context.Context { return context.WithValue(ctx, repeatKey{}, true) }

// checkRepeat refuses a change that the run has made already.
//
// A function stops waiting for a goroutine's charge without cancelling it, and charges again. The SDK
// sees just what it would see of two charges that were both meant, so the function has to say when they are.
func (r *run) checkRepeat(ctx context.Context, next *call) error {
	switch tool := next.listed; {
	case ctx.Value(repeatKey{}) != nil:
	case tool == nil || tool.Tier == "read":
		next.unchecked = true
	case r.original(next, r.calls) != nil:
		return r.refuseRepeat(next)
	}
	return nil
}

// checkLateRepeats is checkRepeat for a tool that was declared, or stopped being a read, after the client
// had connected. Only its answer says that it changes something, so the check waits for the end of the run.
func (r *run) checkLateRepeats() {
	for i, c := range r.calls {
		if c.unchecked && r.hasChanged(c) && r.original(c, r.calls[:i]) != nil {
			_ = r.refuseRepeat(c)
		}
	}
}

// Repeated returns the answer of the run's earlier call that this one would repeat: one with the same tool and
// arguments, which has changed something, of a tool that does not declare `repeat`. Give that to a model which repeats itself.
func (tx *Tx) Repeated(tool string, arguments json.RawMessage) (first Answer, found bool) {
	tx.locked(func() {
		if c := tx.run.original(tx.run.newCall(signatureOf(tool, arguments)), tx.run.calls); c != nil && c.answer != nil {
			first, _ = c.result() // it has changed something, so it has no error
			found = true
		}
	})
	return first, found
}

// isCollectionTool reports whether a tool came with a collection. No list has those, and a repeat of one doubles nothing.
func isCollectionTool(name string) bool {
	switch path.Ext(name) {
	case ".get", ".find", ".put", ".delete":
		return true
	}
	return false
}

// original returns the earlier call whose change next would make again, or nil.
func (r *run) original(next *call, earlier []*call) *call {
	if next.listed.GetRepeat() || isCollectionTool(next.tool) {
		return nil
	}
	for _, made := range earlier {
		if made.tool == next.tool && r.hasChanged(made) &&
			(made.arguments == next.arguments || sameValue(made.decodedArguments(), next.decodedArguments())) {
			return made
		}
	}
	return nil
}

func (r *run) refuseRepeat(c *call) error {
	return r.attempt.refuse("%s was called twice with the same arguments, and both calls would take effect. "+
		"If that is meant, pass client.Repeat(ctx). To limit a call's time, give its context a deadline", c.tool)
}

// mayStand reports whether the call has taken effect, or still may.
func (c *call) mayStand() bool {
	kind := c.answer.GetKind()
	return kind != api.Answer_REFUSED && kind != api.Answer_FAILED
}

// decodedArguments decodes at most once, and only in a run that calls the same tool again.
func (c *call) decodedArguments() any {
	if c.decoded == nil && decode([]byte(c.arguments), &c.decoded) != nil {
		c.decoded = c.arguments // the gateway will say what is wrong with them
	}
	return c.decoded
}

// sameValue compares decoded JSON as a service would: 1 is 1.0, and the order of an object's members does not count.
func sameValue(a, b any) bool {
	switch a := a.(type) {
	case map[string]any:
		b, ok := b.(map[string]any)
		return ok && maps.EqualFunc(a, b, sameValue)
	case []any:
		b, ok := b.([]any)
		return ok && slices.EqualFunc(a, b, sameValue)
	case json.Number:
		b, ok := b.(json.Number)
		x, _ := a.Float64() // for the sign and the magnitude
		y, _ := b.Float64()
		return ok && x == y && significantDigits(string(a)) == significantDigits(string(b))
	}
	return a == b
}
