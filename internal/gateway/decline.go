package gateway

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/record"
	"sluice/internal/wire"
)

// decline turns a run's seal into one that only reads, and is only validated: see txn/decline.go.
func decline(seal *wire.Seal, reason string) {
	seal.Decline = requested(&api.AbortRequest{Reason: reason})
	seal.Held, seal.Ask = nil, nil
	for _, a := range seal.Records {
		a.Ops = conditions(a)
	}
	seal.Records = slices.DeleteFunc(seal.Records, func(a *wire.Access) bool { return len(a.Ops) == 0 })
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
		_, isInteger := record.Number(a.Base.Value, op.Field)
		if op.Kind == wire.Op_GET || !isInteger || strings.Contains(op.Field, ".") {
			return exactly
		}
		if shift := added[op.Field] + op.Delta; refused || op.Min != nil || op.Max != nil {
			reads = append(reads, &wire.Op{
				Kind: wire.Op_CHECK, Field: op.Field, Min: less(op.Min, shift), Max: less(op.Max, shift), Refused: refused,
			})
		}
		if !refused {
			added[op.Field] += op.Delta
		}
	}
	if (!a.Account || a.Base.Position != 0) && !record.Holds(a.Base.Value, a.Base.Value, reads) {
		return exactly // an add was refused because it would overflow
	}
	return reads
}

func less(bound *int64, n int64) *int64 {
	if bound == nil {
		return nil
	}
	return new(*bound - n)
}

// addDeclineDecider is addDecider for a run that declines. The log knows none
// of a decider's values, so the decider gets the run's reads, and none of its writes.
func (t *Try) addDeclineDecider(seal *wire.Seal) (calls []*Call) {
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
		first := slices.IndexFunc(t.calls, func(c *Call) bool { return c.counts() && c.Op != nil && c.Resources[0] == a.Base.Resource })
		for _, op := range a.Ops {
			step := &wire.Step{Resource: a.Base.Resource, Op: op, Exact: op.Kind == wire.Op_GET}
			if step.Exact {
				step.Before = a.Base.Value
			}
			steps.Steps, calls = append(steps.Steps, step), append(calls, t.calls[first])
		}
	}
	nameDecider(seal, calls, &steps)
	return calls
}
