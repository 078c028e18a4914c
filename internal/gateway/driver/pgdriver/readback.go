package pgdriver

import (
	"context"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// A workflow may put a row and **read it back**, with what a default or a trigger has filled in. Its call may rest on that value,
// so the second pass stores it, whatever the default or the trigger gives by then. Otherwise:
//
//	a promise inserts an order, and reads that it was created at 12:00:00     the call is accepted
//	the apply inserts it at 12:00:02, and is stale

// keepReadBack precedes the comparison of a record with what its step expects.
func (s *stepper) keepReadBack(ctx context.Context, u *usage, expected value) error {
	stored := s.records[u].value
	if s.Pass.Kind == wire.Pass_ORDINARY || expected == nil || stored == nil {
		return nil
	}
	written, whole := s.asWritten(u)
	switch same := matches(stored, expected); {
	case written == nil:
	case s.Pass.Kind == wire.Pass_PROMISE && same:
		return s.checkReadBack(ctx, u, written)
	case s.Pass.Kind == wire.Pass_APPLY && !same && whole:
		return s.write(ctx, u, expected)
	}
	return nil
}

// asWritten returns what the steps so far would have left in a record if the database added nothing, or nil if they have not written it.
// whole says that the run has given or seen all of it, so that to store it again overwrites nobody's change.
func (s *stepper) asWritten(u *usage) (text []byte, whole bool) {
	text, wrote := s.records[u].initial, false
	whole = text == nil
	for i, step := range s.Steps[:s.step] {
		if s.uses[i] == u {
			text, _ = record.Apply(text, step.Op)
			wrote, whole = wrote || record.Writes(step.Op), whole || step.Exact || step.Op.Kind == wire.Op_PUT
		}
	}
	if !wrote {
		return nil, false
	}
	return text, whole
}

// checkReadBack refuses a promise that has read what a trigger filled in, if that trigger could also overrule the second pass.
func (s *stepper) checkReadBack(ctx context.Context, u *usage, written []byte) error {
	p, err := promisingOf(ctx, s.send, u.table)
	if err != nil || len(p.BeforeUpdate) == 0 {
		return err
	}
	own, err := u.parseValue(written)
	if err != nil {
		return err
	}
	for i, stored := range s.records[u].value {
		c, converted := u.columns[i], value{own[i]}
		if c.Generated || own[i] == stored || own[i] == "" && stored == "null" || !p.mayAssign(c) {
			continue
		}
		if own[i] != "" {
			if _, err := s.send(ctx, u.convert(own, []int{i}, &converted)); err != nil {
				return err
			}
		}
		if converted[0] != stored {
			return p.refuse("the workflow reads what a trigger has put in the column " + c.quoted + " of " + u.resource() +
				", which could be something else after the call; read it in a later workflow, or leave it out of columns")
		}
	}
	return nil
}

// mayAssign reports whether the code that runs before an update could set a column.
func (p *promising) mayAssign(c *column) bool {
	return slices.ContainsFunc(p.BeforeUpdate, func(source string) bool {
		_, isSimple := logsOf(source)
		return !isSimple || strings.Contains(strings.ToLower(source), strings.ToLower(c.Name))
	})
}
