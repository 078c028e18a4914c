package client

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"sluice/api"
)

type repeatKey struct{}

// Repeat returns a context for calls that are meant to make a change again. Without it, a second call
// of a tool with the same arguments aborts the attempt, unless it is a read or the first changed nothing.
// It allows a change that is meant twice; that gain was not measured. It is off because a retry by mistake would charge twice. Turn it
// on only where both calls should take effect. See journal/accounting-for-calls.md.
func Repeat(ctx context.Context) context.Context { return context.WithValue(ctx, repeatKey{}, true) }

// checkRepeat refuses a change that the run has made already.
//
// A function stops waiting for a goroutine's charge without cancelling it, and charges again. The SDK
// sees just what it would see of two charges that were both meant, so the function has to say when they are.
func (tx *Tx) checkRepeat(ctx context.Context, next *call) error {
	if tool := tx.attempt.client.tools[next.tool]; tool == nil || tool.Tier == "read" {
		return nil
	}
	mayStand := func(c *call) bool {
		kind := c.answer.GetKind()
		return c.tool == next.tool && kind != api.Answer_REFUSED && kind != api.Answer_FAILED &&
			(c.arguments == next.arguments || sameValue(c.decodedArguments(), next.decodedArguments()))
	}
	if ctx.Value(repeatKey{}) != nil || !slices.ContainsFunc(tx.calls, mayStand) {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "%s was called twice with the same arguments, and both calls would take effect. "+
		"If that is meant, pass client.Repeat(ctx). To limit a call's time, give its context a deadline", next.tool)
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
