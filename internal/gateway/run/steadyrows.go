package run

import (
	"context"
	"maps"
	"slices"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/loops"
)

// A lane validates a row by its value at the commit, which says nothing of the time when a balance was read:
//
//	a run reads 100 in a row             another program moves that to an account
//	the run reads 100 in the account     the program moves it back, and the row is valid
//
// So each row that a run has got must be **steady** while a balance is asked for: it has the run's value, and keeps its version (I35).

// rowMovesBeforeLocks is how often rows may be unsteady at a commit before they are locked while a balance is asked for.
// Otherwise a program that keeps writing another column would starve the run.
const rowMovesBeforeLocks = 2

// rowsGot returns a read of each row that the run has got from a database with versions.
func (t *Attempt) rowsGot() (reads []*Call) {
	seen := map[string]bool{}
	for _, c := range t.calls {
		if t.isGot(c) && !seen[c.Resources[0]] && t.hasVersion(c) {
			seen[c.Resources[0]], reads = true, append(reads, c)
		}
	}
	return reads
}

func (t *Attempt) isGot(c *Call) bool {
	return c != nil && c.counts() && c.Op != nil && c.Tool.Decider() != "" && t.hasRead(c, c.Resources[0])
}

// hasVersion is false of a missing row, which another program could insert and delete unseen.
func (t *Attempt) hasVersion(c *Call) bool {
	b := t.bases[c.Resources[0]]
	return t.runner.Relay.HasVersions(c.Tool.Service) && (b == nil || len(b.Value) > 0)
}

// willRestOnBalance reports whether the run depends on the balance that is being loaded for c.
func (t *Attempt) willRestOnBalance(c *Call) bool {
	restsOnIt := func(e *Call) bool { return e.restsOnBalance() && e.Resources[0] == c.Resources[0] }
	return c.Tool.Tier == catalog.Read || slices.ContainsFunc(t.calls, restsOnIt)
}

// watchRows comes before c's balance is asked for, and end after that. It returns the rows that are not known to have been steady.
func (t *Attempt) watchRows(ctx context.Context, c *Call) (end func() []*Call) {
	reads := t.rowsGot()
	if reads == nil || !t.willRestOnBalance(c) {
		return func() []*Call { return reads }
	}
	steps := map[*catalog.Service][]*wire.Step{}
	for _, read := range reads {
		steps[read.Tool.Service] = append(steps[read.Tool.Service], &wire.Step{Resource: read.Resources[0], Op: &wire.Op{Kind: wire.Op_GET}})
	}
	var ends []func() map[string][]byte
	lock := t.balances.rowMoves >= rowMovesBeforeLocks
	t.unlocked(func() {
		for service, steps := range steps {
			ends = append(ends, t.runner.Relay.WatchVersions(ctx, service, steps, lock))
		}
	})
	return func() []*Call {
		steady := map[string][]byte{}
		t.unlocked(func() {
			for _, end := range ends {
				maps.Copy(steady, end())
			}
		})
		return slices.DeleteFunc(reads, func(read *Call) bool {
			value, kept := steady[read.Resources[0]]
			return kept && !t.hasMoved(&wire.Base{Resource: read.Resources[0], Value: value})
		})
	}
}

// requireSteadyRows has the log send a seal back if a row was unsteady when one of its balances was last asked for.
func (t *Attempt) requireSteadyRows(e *ending, accounts []*Call) error {
	for _, c := range accounts {
		if rows := t.balances.unsteady[c.Resources[0]]; len(rows) > 0 && e.decline == nil {
			e.seal.Unsteady, e.unsteadyRows = append(e.seal.Unsteady, c.Resources[0]), append(e.unsteadyRows, rows...)
		}
	}
	if len(e.unsteadyRows) == 0 {
		return nil
	}
	t.balances.rowMoves++
	if t.balances.rowMoves < loops.MaxStaleVerdicts {
		return nil
	}
	if read := e.unsteadyRows[0]; read.Op == nil || !t.hasVersion(read) {
		return recurring{api.Errorf(api.Error_OVERLOADED, "workflow %q has called %s beside the balance of %s, and another program keeps changing one of them, so "+
			"they were never seen to be true together. Get the row as a record, which can be locked meanwhile, or debit the account without reading it",
			t.id.Workflow, read.Tool.Name, e.seal.Unsteady[len(e.seal.Unsteady)-1])}
	}
	return recurring{api.Errorf(api.Error_OVERLOADED, "%s had changed each of the %d times that workflow %q read a balance beside it: "+
		"another program keeps writing it", e.unsteadyRows[0].Resources[0], t.balances.rowMoves, t.id.Workflow)}
}

// reloadUnsteadyRows follows the reply to that seal, whose hints lack other programs' writes.
func (t *Attempt) reloadUnsteadyRows(ctx context.Context, e *ending) error {
	for ; len(e.unsteadyRows) > 0; e.unsteadyRows = e.unsteadyRows[1:] {
		if err := t.readAnew(ctx, e.unsteadyRows[0]); err != nil {
			return err
		}
	}
	return nil
}
