package run

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/overlap"
)

// This file tells the log what it needs in order to keep a run from ending on the trace of its own undo: see package txn/traces.

// toldOf returns the answer of an opaque read or of a call that its service has refused, and nil for any other call.
// Its digest is the same in every attempt of the workflow's id.
func (t *Attempt) toldOf(c *Call) *wire.Told {
	var result *wire.Result
	var told *wire.Told
	switch {
	case c.done != nil:
	case t.snapshot != nil && !t.runner.View.Catalog().MayShowTrace(c.touches()):
	case c.opaqueRead() && len(cmp.Or(c.apart, c.Call).Resources) > 0:
		if read := t.opaqueReads[t.name(c)]; read != nil {
			result, told = read.result, &wire.Told{Route: wire.ToolRoute(c.Tool.Name), Resources: cmp.Or(c.apart, c.Call).Resources, Since: read.Since}
		}
	case c.refusalIsOpaque():
		p := t.pendingCall(c)
		result, told = p.GetResult(), &wire.Told{Route: wire.ToolRoute(c.reversible.Tool.Name), Resources: c.reversible.Resources, Since: p.GetEffect()}
	}
	if result == nil {
		return nil
	}
	return t.withDigest(told, c, result)
}

// withDigest signs a snapshot's answer under its caller's id.
func (t *Attempt) withDigest(told *wire.Told, c *Call, result *wire.Result) *wire.Told {
	body := fmt.Appendf(t.withCallsBeneath(c), "%d %d %q %s", result.Kind, result.Status, result.Reason, result.Value)
	digest := t.runner.sign(forTrace, cmp.Or(t.snapshotsCaller(), t.id).Workflow, 0, body)
	told.Digest = binary.BigEndian.Uint64(digest[:])
	return told
}

// refusalIsOpaque reports whether c is a reversible call that its service has refused for a reason that no balance shows.
func (c *Call) refusalIsOpaque() bool {
	return c.counts() && c.reversible != nil && !c.stands() && (c.Op == nil || c.refusedByService)
}

func (t *Attempt) told(calls []*Call) (all []*wire.Told) {
	for _, c := range calls {
		if told := t.toldOf(c); told != nil {
			all = append(all, told)
		}
	}
	return all
}

// toldAtTheEnd leaves out the calls that are snapshots. Each was checked when it was answered, and a repair keeps that answer.
func (t *Attempt) toldAtTheEnd(calls []*Call) []*wire.Told {
	return t.told(slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return c.apart != nil }))
}

// abortOnTrace ends the attempt if the result of a call that is a snapshot may show a trace.
func (t *Attempt) abortOnTrace(ctx context.Context, c *Call, result *wire.Result) error {
	if !t.runner.View.Catalog().MayShowTrace(c.apart.Resources) {
		return nil
	}
	told := t.withDigest(&wire.Told{Route: wire.ToolRoute(c.Tool.Name), Resources: c.apart.Resources}, c, result)
	switch objection, err := t.checkForTraces(ctx, told); {
	case err != nil:
		return unavailable(err)
	case objection != nil:
		return cmp.Or(t.giveUp(ctx, objection), errDecided)
	}
	return nil
}

// describeTrace adds to a reversible call what its undo would leave, and the run's answers which that would touch.
func (t *Attempt) describeTrace(c *Call, logCall *wire.LogCall) {
	p, tool := logCall.PendingCall, c.reversible.Tool
	p.DescribesTrace, p.LeavesTrace = true, tool.UndoLeavesTrace
	if p.LeavesTrace {
		undo := c.reversible.DescribeUndo()
		p.UndoDigest, p.UndoPaths = undo.Rest, undo.ResultPaths
		p.UndoTarget, p.IncidentalPaths, p.IdRule = undo.Target, undo.Incidental, undo.IDRule
		logCall.Beneath = slices.DeleteFunc(t.told(t.calls[:c.index]), func(told *wire.Told) bool {
			return told.Route != wire.ToolRoute(tool.Name) && !overlap.Any(told.Resources, p.Resources)
		})
	}
}

// pausesOnTrace returns the log's objection to the answers of a run that is about to pause, or nil.
func (t *Attempt) pausesOnTrace(ctx context.Context) (objection *api.Error, err error) {
	answers := t.toldAtTheEnd(t.calls[:t.placed()])
	if len(answers) == 0 {
		return nil, nil
	}
	return t.checkForTraces(ctx, answers...)
}

func (t *Attempt) checkForTraces(ctx context.Context, answers ...*wire.Told) (objection *api.Error, err error) {
	var reply *wire.Reply
	t.unlocked(func() {
		reply, err = t.runner.confirm(ctx, &wire.Query{Body: &wire.Query_Answers{Answers: &wire.Answers{Workflow: t.id.Workflow, Told: answers}}})
	})
	return reply.GetError(), err
}
