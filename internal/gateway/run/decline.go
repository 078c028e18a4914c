package run

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/loops"
	"sluice/internal/txn/record"
)

// decline turns a run's seal into one that only reads, and is only validated: see txn/decline.go.
func decline(seal *wire.Seal, reason *api.Error) {
	seal.Decline = reason
	seal.Held, seal.Ask, seal.Submissions = nil, nil, nil
	for _, a := range seal.Records {
		a.Ops, a.IndexKeys = conditions(a), nil
		for _, op := range a.Ops { // only locks keep these from half of a promise. A snapshot may pass those, and an absent row has none
			op.OfDecline = op.Kind == wire.Op_CHECK && !seal.Snapshot && len(a.Base.Value) > 0
		}
	}
	seal.Records = slices.DeleteFunc(seal.Records, func(a *wire.Access) bool { return len(a.Ops) == 0 })
}

// unchecked names the tools whose answers in a declining run nobody can validate against other programs (I34).
// To ask an opaque service again would prove nothing, since its words may differ each time, and the undos that the repeat needs change them.
func (t *Attempt) unchecked() (tools []string) {
	for _, c := range t.calls {
		opaque := c.opaqueRead() && !c.Tool.Rechecked || c.refusalIsOpaque() || c.reversible != nil && c.Op == nil && c.stands()
		keepsMoving := t.balances.moves >= loops.MaxDeclineMoves && c.counts() && c.Op != nil && c.Tool.Records.Account && !c.Tool.Records.SoleWriter
		if opaque || keepsMoving || c.told == readFailureTag {
			tools = append(tools, c.asked.tool)
		}
	}
	slices.Sort(tools)
	return slices.Compact(tools)
}

// conditions returns reads that hold of a record's committed value only if the run's answers would be
// the same on that value. To have taken 3 and then 4, with a bound of 0, is to have found at least 7.
func conditions(a *wire.Access) (reads []*wire.Op) {
	exactly := []*wire.Op{{Kind: wire.Op_GET}}
	value, added := a.Base.Value, map[string]int64{}
	for _, op := range a.Ops {
		if op.Kind == wire.Op_PUT || op.Kind == wire.Op_DELETE {
			break
		}
		refused := op.Refused // an account has no value here unless the run has read it
		if !a.Account {
			value, refused = record.Apply(value, op)
		}
		found, isInteger := record.Operand(a.Base.Value, op)
		if op.Kind == wire.Op_GET || !isInteger || strings.Contains(op.Field, ".") {
			return exactly
		}
		if shift := added[op.Field] + op.Delta; refused || op.Min != nil || op.Max != nil {
			reads = append(reads, &wire.Op{
				Kind: wire.Op_CHECK, Field: op.Field, Scale: op.Scale, Min: less(op.Min, shift), Max: less(op.Max, shift), Refused: refused,
			})
		}
		if _, again := added[op.Field]; a.Decided && len(a.Base.Value) > 0 && op.Kind == wire.Op_ADD && !refused && !again {
			if found == 0 {
				return exactly
			}
			reads = append(reads, hasSignOf(found, op))
		}
		if !refused && op.Kind == wire.Op_ADD {
			added[op.Field] += op.Delta
		}
	}
	if (!a.Account || a.Base.Position != 0) && !record.StillValid(a.Base.Value, a.Base.Value, reads) {
		return exactly // an add was refused because it would overflow
	}
	return reads
}

// hasSignOf returns a check that a missing row fails, and that a popular row goes on passing. A database's add may need its row:
//
//	A credits an account     B deletes it, and its owner     A declines, since it has an account with no owner
func hasSignOf(n int64, add *wire.Op) *wire.Op {
	if n < 0 {
		return &wire.Op{Kind: wire.Op_CHECK, Field: add.Field, Scale: add.Scale, Max: new(int64(-1)), OnlyExists: true}
	}
	return &wire.Op{Kind: wire.Op_CHECK, Field: add.Field, Scale: add.Scale, Min: new(int64(1)), OnlyExists: true}
}

func less(bound *int64, n int64) *int64 {
	if bound == nil {
		return nil
	}
	return new(*bound - n)
}

// addDeclineDecider is addDecider for a run that declines. The log knows none
// of a decider's values, so the decider gets the run's reads, and applies none of its writes.
func (t *Attempt) addDeclineDecider(ctx context.Context, seal *wire.Seal) (calls []*Call) {
	if calls = t.addRehearsal(ctx, seal); calls != nil {
		return calls
	}
	var steps wire.Steps
	for _, c := range t.calls {
		if c.counts() && c.Tool.Rechecked {
			steps.Steps, calls = append(steps.Steps, t.step(seal, c)), append(calls, c)
		}
	}
	for _, a := range seal.Records {
		if !a.Decided {
			continue
		}
		first := t.firstUse(a.Base.Resource)
		for _, op := range a.Ops {
			step := &wire.Step{Resource: a.Base.Resource, Op: op, Exact: op.Kind == wire.Op_GET}
			if step.Exact {
				step.Before = a.Base.Value
			}
			steps.Steps, calls = append(steps.Steps, step), append(calls, first)
		}
	}
	t.nameDecider(seal, calls, &steps)
	return calls
}

// addRehearsal has a database make a declining run's writes too, if an answer may depend on one of them. The database
// may round 1.005 to 1.01, so the run may have read what no serial order gives. The steps end with one that is always
// stale. The database therefore rolls them all back, and a verdict that names that step says that all the others held.
func (t *Attempt) addRehearsal(ctx context.Context, seal *wire.Seal) []*Call {
	calls := t.deciderCalls()
	answered := func(c *Call) bool {
		return c.Op != nil && (c.Tool.Tier == catalog.Read || c.Op.Min != nil || c.Op.Max != nil || c.Expects() || !c.stands()) || t.readsAfterAWrite(c)
	}
	for len(calls) > 0 && !answered(calls[len(calls)-1]) {
		calls = calls[:len(calls)-1]
	}
	if len(calls) == 0 {
		return nil
	}
	last := calls[len(calls)-1]
	followsAWrite := func(c *Call) bool { return answered(c) && t.maySeeAWrite(ctx, c) }
	if !last.Tool.Service.HasLane || !slices.ContainsFunc(calls, followsAWrite) {
		return nil
	}
	steps := t.steps(seal, calls)
	steps.Steps = append(steps.Steps, t.staleStep(seal, last))
	t.nameDecider(seal, calls, steps)
	seal.Decider.Stop = uint32(len(steps.Steps))
	return calls
}

// maySeeAWrite reports whether c follows a write in its database, unless that is known to leave c's record alone.
// So an order that is refused a charge takes no lock on the popular account that it has credited first.
func (t *Attempt) maySeeAWrite(ctx context.Context, c *Call) bool {
	standsAlone := func(of *Call) (alone bool) {
		if of.Op != nil {
			t.unlocked(func() { alone = t.runner.Relay.Reach(ctx, of.Tool).RowsStandAlone })
		}
		return alone
	}
	return slices.ContainsFunc(t.calls[:c.index], func(earlier *Call) bool {
		if !earlier.writesToDeciderOf(c) {
			return false
		}
		if !standsAlone(c) || !standsAlone(earlier) || earlier.Resources[0] == c.Resources[0] {
			return true
		}
		b := t.bases[c.Resources[0]]
		return b == nil || !bytes.Equal(t.valueBefore(c, b), b.Value) // which a rehearsal has found
	})
}

// staleStep returns a step like c's that is always stale: a check that no value passes, or a read with a result that none has.
func (t *Attempt) staleStep(seal *wire.Seal, c *Call) *wire.Step {
	if c.Op == nil {
		return &wire.Step{Payload: t.step(seal, c).Payload, Result: &wire.Result{Kind: wire.Result_DONE, Value: []byte("false")}}
	}
	return &wire.Step{Resource: c.Resources[0], Op: &wire.Op{Kind: wire.Op_CHECK, Field: c.Op.Field, Scale: c.Op.Scale, Min: new(int64(1)), Max: new(int64(0))}}
}

func (t *Attempt) firstUse(resource string) *Call {
	return t.calls[slices.IndexFunc(t.calls, func(c *Call) bool { return c.counts() && c.Op != nil && c.Resources[0] == resource })]
}
