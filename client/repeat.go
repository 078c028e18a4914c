package client

import (
	"context"
	"slices"

	"sluice/api"
)

type repeatKey struct{}

// Repeat returns a context for calls that are meant to make a change again. Without it, a second call
// of a tool with the same arguments aborts the try, unless it is a read or the first changed nothing.
func Repeat(ctx context.Context) context.Context { return context.WithValue(ctx, repeatKey{}, true) }

// checkRepeat refuses a change that the run has made already.
//
// A function stops waiting for a goroutine's charge without cancelling it, and charges again. The SDK
// sees just what it would see of two charges that were both meant, so the function has to say when they are.
func (tx *Tx) checkRepeat(ctx context.Context, sig signature) error {
	mayStand := func(c *call) bool {
		return c.signature == sig && c.answer.GetKind() != api.Answer_REFUSED && c.answer.GetKind() != api.Answer_FAILED
	}
	if !slices.ContainsFunc(tx.calls, mayStand) || ctx.Value(repeatKey{}) != nil {
		return nil
	}
	if tool := tx.try.client.tools[sig.tool]; tool == nil || tool.Tier == "read" {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "%s was called twice with the same arguments, and both calls would take effect. "+
		"If that is meant, pass client.Repeat(ctx). To limit a call's time, give its context a deadline", sig.tool)
}
