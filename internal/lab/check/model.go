package check

import (
	"slices"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

// This file is the meaning of the steps, from workloads/README.md. It is written
// apart from the workers' own code, so that each checks the other.

// perform makes a step, as it was recorded, on a key that holds value. It returns
// what the key holds afterwards, and whether the step was told the truth.
func perform(s history.Step, value int64) (after int64, truthful bool) {
	switch s.Verb {
	case history.Get, history.Balance:
		return value, s.Value == value
	case history.Check:
		return value, s.Refused == (value < s.Amount)
	case history.Reserve, history.Charge:
		if s.Refused {
			return value, value < s.Amount
		}
		return value - s.Amount, value >= s.Amount
	case history.Restock, history.Credit:
		return value + s.Amount, true
	case history.Put, history.Rewrite:
		return s.Amount, true
	}
	return value, true
}

func isExactRead(v history.Verb) bool    { return v == history.Get || v == history.Balance }
func isIrreversible(v history.Verb) bool { return v == history.Book || v == history.Mail }
func isOverwrite(v history.Verb) bool    { return v == history.Put || v == history.Rewrite }
func isEntry(v history.Verb) bool        { return v == history.Charge || v == history.Credit }

// hasValue says whether a verb is about the value of a record or an account.
func hasValue(v history.Verb) bool { return v != history.Quote && !isIrreversible(v) }

func isRefusable(v history.Verb) bool {
	return v == history.Check || v == history.Reserve || v == history.Charge || v == history.Book
}

// writes says whether a step changes its key.
func writes(s history.Step) bool {
	return hasValue(s.Verb) && !isExactRead(s.Verb) && s.Verb != history.Check && !s.Refused
}

// refusedByValue says whether a run was ended by a record's or an account's refusal.
func refusedByValue(run *history.Run) bool {
	return run.Ending == history.Refused && len(run.Steps) > 0 && hasValue(run.Steps[len(run.Steps)-1].Verb)
}

// amountOf is what a step must send, after the given steps. ok is false for a verb
// that sends no amount.
func amountOf(s history.Step, earlier []history.Step, qty int64, priced bool) (amount int64, ok bool) {
	var sum, lastGet int64
	for _, e := range earlier {
		if isExactRead(e.Verb) {
			sum += e.Value
		}
		if e.Verb == history.Get && e.Key == s.Key {
			lastGet = e.Value
		}
	}
	switch {
	case s.Verb == history.Put:
		return lastGet + qty, true
	case s.Verb == history.Rewrite:
		return (31*lastGet + qty) % 1_000_003, true
	case isEntry(s.Verb) && priced:
		return qty + sum%10, true
	}
	return qty, hasValue(s.Verb) && !isExactRead(s.Verb)
}

// checkShape holds the workflow's runs against its shape. If it returns false they
// make too little sense to check further.
func (c *checker) checkShape() bool {
	shape := c.shapes[c.w.Shape]
	if shape == nil {
		c.blame(WrongShape, "the workload has no such shape")
		return false
	}
	for i := range c.w.Runs {
		run := &c.w.Runs[i]
		if !c.checkCalls(shape, run) {
			return false
		}
		c.checkAmounts(shape, run)
		c.checkEnding(shape, run)
	}
	return true
}

func (c *checker) checkCalls(shape *workload.Shape, run *history.Run) bool {
	for i, s := range run.Steps {
		if i >= len(shape.Steps) || !c.fits(shape, run.Steps, i) {
			c.blame(WrongShape, "run %v: %s is not the shape's", run.RunID, describe(i, s))
			return false
		}
	}
	return true
}

// fits says whether the i-th step has the shape's verb and keyspace, and shares its
// key with just the steps that it should.
func (c *checker) fits(shape *workload.Shape, steps []history.Step, i int) bool {
	s, want := steps[i], shape.Steps[i]
	refusable := isRefusable(s.Verb) || c.saga && s.Verb == history.Restock // by a constraint
	if s.Verb.String() != string(want.Verb) || s.Refused && !refusable {
		return false
	}
	if want.Slot == workload.NoSlot {
		return true
	}
	for j, earlier := range steps[:i] {
		if (earlier.Key == s.Key) != (shape.Steps[j].Slot == want.Slot) {
			return false
		}
	}
	return c.workload.KeyspaceOf(s.Key) == shape.Slots[want.Slot].Keyspace
}

func (c *checker) checkAmounts(shape *workload.Shape, run *history.Run) {
	if run.Qty < shape.QtyLow || run.Qty > shape.QtyHigh {
		c.blame(WrongShape, "run %v: the quantity %d is out of range", run.RunID, run.Qty)
	}
	for i, s := range run.Steps {
		if want, ok := amountOf(s, run.Steps[:i], run.Qty, shape.Priced); ok && s.Amount != want {
			c.blame(WrongShape, "run %v: %s should have sent %d", run.RunID, describe(i, s), want)
		}
	}
}

// checkEnding sees that a run stopped where its shape says, and declared what it should.
func (c *checker) checkEnding(shape *workload.Shape, run *history.Run) {
	stop := len(shape.Steps)
	declines := false
	for i, s := range run.Steps {
		if s.Refused && !shape.Steps[i].Optional && !declines {
			stop, declines = i+1, true
		}
		if shape.Declared && hasValue(s.Verb) && !slices.Contains(run.Declared, s.Key) {
			c.blame(WrongShape, "run %v: %s is not in its scope %q", run.RunID, s.Key, run.Declared)
		}
	}
	if run.Ending != history.Interrupted && (len(run.Steps) != stop || declines != (run.Ending == history.Refused)) {
		c.blame(WrongShape, "run %v: its ending does not follow from its %d steps", run.RunID, len(run.Steps))
	}
}
