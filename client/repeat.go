package client

import (
	"cmp"
	"context"
	"encoding/json"
	"path"

	"sluice/api"
	"sluice/internal/jsonvalue"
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
	case r.original(next, r.calls, sameArguments) != nil:
		return r.refuseUnlessStale(errCalledTwice(next))
	}
	return nil
}

// checkLateRepeats is checkRepeat for a tool that was declared, or stopped being a read, after the client
// had connected. Only its answer says that it changes something, so the check waits for the end of the run.
func (r *run) checkLateRepeats() {
	for i, c := range r.calls {
		if c.unchecked && r.hasChanged(c) && r.original(c, r.calls[:i], sameArguments) != nil {
			_ = r.refuseUnlessStale(errCalledTwice(c))
		}
	}
}

// Repeated returns the answer of the run's earlier call that this one would repeat: one with the same tool and
// arguments, which has changed something, of a tool that does not declare `repeat`. Give that to a model which repeats itself.
//
// If the run has changed anything since, the model may have meant a new call, and the attempt aborts at its commit.
// So it does if the two calls differ only in their nulls, which makes the same request of a charge, and another of a patch.
func (tx *Tx) Repeated(tool string, arguments json.RawMessage) (first Answer, found bool) {
	tx.locked(func() {
		r := tx.run
		next := r.newCall(signatureOf(tool, arguments))
		c := cmp.Or(r.original(next, r.calls, sameArguments), r.original(next, r.calls, sameButForNulls))
		if found = c != nil && c.answer != nil; found {
			first, _ = c.result() // it has changed something, so it has no error
			r.skip(c, next)
		}
	})
	return first, found
}

// skip tells the gateway, which judges it at the commit, that a call was answered as a repeat.
func (r *run) skip(first, again *call) {
	repeat := &api.SkippedRepeat{Tool: first.tool, FromCall: first.index + 1, AfterCalls: uint32(len(r.calls))}
	if !sameArguments(first, again) {
		repeat.UnseenChanges = []string{"which of its members are null"}
	} else if r.keptBack != first.keptBack {
		repeat.UnseenChanges = []string{"a record or a submission"}
	}
	if repeat.FromCall < repeat.AfterCalls || repeat.UnseenChanges != nil {
		r.skipped = append(r.skipped, repeat)
	}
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
func (r *run) original(next *call, earlier []*call, same func(a, b *call) bool) *call {
	if next.listed.GetRepeat() || isCollectionTool(next.tool) {
		return nil
	}
	for _, made := range earlier {
		if made.tool == next.tool && r.hasChanged(made) && same(made, next) {
			return made
		}
	}
	return nil
}

func sameArguments(a, b *call) bool {
	return a.arguments == b.arguments || a.normalArguments() == b.normalArguments()
}

func sameButForNulls(a, b *call) bool { return jsonvalue.EqualButForNulls(a.arguments, b.arguments) }

func errCalledTwice(c *call) error {
	return api.Errorf(api.Error_INVALID, "%s was called twice with the same arguments, and both calls would take effect. "+
		"If that is meant, pass client.Repeat(ctx). To limit a call's time, give its context a deadline", c.tool)
}

// mayStand reports whether the call has taken effect, or still may.
func (c *call) mayStand() bool {
	kind := c.answer.GetKind()
	return kind != api.Answer_REFUSED && kind != api.Answer_FAILED
}

// normalArguments parses at most once, and only in a run that calls the same tool again.
func (c *call) normalArguments() string {
	if c.normal == "" {
		c.normal = string(jsonvalue.Normal(c.arguments))
	}
	return c.normal
}
