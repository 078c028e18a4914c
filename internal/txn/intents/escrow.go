package intents

import (
	"maps"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/record"
)

// escrow is the adds and checks that the intents have made on one record.
type escrow struct {
	ops     map[*attempts.Attempt][]*wire.Op
	bounded int            // how many of them some value would answer differently
	large   int            // how many have an add that is not small
	fields  map[string]int // how many operations there are on each
	margin  record.Margin
}

// escrowed reports whether an access's answers hold for every value between two for which they hold.
// That is not so of a refusal by two bounds: the values on both sides of the range are refused.
func escrowed(a *wire.Access) bool {
	twoSided := func(op *wire.Op) bool { return op.Refused && op.Min != nil && op.Max != nil }
	return !a.Decided && record.Commutes(a.Ops) && !slices.ContainsFunc(a.Ops, twoSided)
}

// escrowOn returns the intents' adds and checks that an access must pass by escrow, or nil.
func (in *Table) escrowOn(a *wire.Access) *escrow {
	if !escrowed(a) {
		return nil
	}
	return in.escrow[a.Base.Resource]
}

func (in *Table) addEscrow(t *attempts.Attempt, a *wire.Access) {
	if !escrowed(a) {
		return
	}
	e := in.escrow[a.Base.Resource]
	if e == nil {
		e = &escrow{ops: map[*attempts.Attempt][]*wire.Op{}, fields: map[string]int{}}
		in.escrow[strings.Clone(a.Base.Resource)] = e
	}
	e.set(t, a.Ops)
	e.count(a.Ops, +1)
}

func (in *Table) removeEscrow(t *attempts.Attempt, a *wire.Access) {
	e := in.escrowOn(a)
	if e == nil {
		return
	}
	e.set(t, nil)
	delete(e.ops, t)
	e.count(a.Ops, -1)
	if len(e.ops) == 0 {
		delete(in.escrow, a.Base.Resource)
	}
}

func (e *escrow) count(ops []*wire.Op, n int) {
	for _, op := range ops {
		e.fields[op.Field] += n
		if e.fields[op.Field] == 0 {
			delete(e.fields, op.Field)
		}
	}
	if !record.Unconditional(ops) {
		e.bounded += n
	}
	if slices.ContainsFunc(ops, largeAdd) {
		e.large += n
	}
}

func (e *escrow) set(t *attempts.Attempt, ops []*wire.Op) {
	e.margin.Count(e.ops[t], -1)
	e.margin.Count(ops, +1)
	e.ops[t] = ops
}

// reshapes reports whether an operation's field is above or below one of the intents'. If the record has neither, the first add makes the other fail.
func (e *escrow) reshapes(op *wire.Op) bool {
	below := func(a, b string) bool { return b == "" || strings.HasPrefix(a, b+".") }
	for field := range e.fields {
		if field != op.Field && (below(field, op.Field) || below(op.Field, field)) {
			return true
		}
	}
	return false
}

// covers reports whether a newcomer's answers and the intents' all hold at the lowest value that the
// record can reach, and at the highest. The lowest counts no credit, since its intent may be refused:
// on a balance of 10, with a credit of 10 pending, two debits of 10 must not be pending together.
func (in *Table) covers(e *escrow, t *attempts.Attempt, newcomer *wire.Access) bool {
	reshapes := slices.ContainsFunc(newcomer.Ops, e.reshapes)
	if e.bounded == 0 && record.Unconditional(newcomer.Ops) && !reshapes && !in.mayOverflow(e, newcomer) {
		return true
	}
	lowest, highest, known := in.accounts.CommittedRange(t, newcomer)
	if !known {
		return false
	}
	if e.margin.Covers(newcomer.Ops, lowest, highest) {
		return true
	}
	e.margin = record.Margin{} // which may still have the bounds of intents that have ended
	for _, ops := range e.ops {
		e.margin.Count(ops, +1)
	}
	all := append(slices.Collect(maps.Values(e.ops)), newcomer.Ops)
	for _, op := range slices.Concat(all...) {
		if !record.Writes(op) {
			continue
		}
		extreme := &highest
		if op.Delta < 0 {
			extreme = &lowest
		}
		after, overflowed := record.Apply(*extreme, &wire.Op{Kind: wire.Op_ADD, Field: op.Field, Scale: op.Scale, Delta: op.Delta})
		if overflowed {
			return false
		}
		*extreme = after
	}
	return !slices.ContainsFunc(all, func(ops []*wire.Op) bool {
		return !record.StillValid(nil, lowest, ops) || !record.StillValid(nil, highest, ops)
	})
}

// No number of small adds that the log could hold takes an integer from farFromOverflow past its limit.
const smallAdd, farFromOverflow = 1 << 32, 1 << 62

func largeAdd(op *wire.Op) bool { return op.Delta > smallAdd || op.Delta < -smallAdd }

// mayOverflow reports whether unbounded adds could together pass the limit of an integer. The intent that came
// last would then commit, and its add would be refused. An account's service has taken its entries already.
func (in *Table) mayOverflow(e *escrow, newcomer *wire.Access) bool {
	if newcomer.Account {
		return false
	}
	_, value, _ := in.resources.Committed(newcomer.Base.Resource)
	return e.large > 0 || slices.ContainsFunc(newcomer.Ops, func(op *wire.Op) bool {
		n, _ := record.Operand(value, op)
		return largeAdd(op) || n > farFromOverflow || n < -farFromOverflow
	})
}
