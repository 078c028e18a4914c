package traces

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/overlap"
)

// Some services answer a repeated number with "done", and with the order that has been cancelled. So a run keeps
// an accepted call only if its undo is known to be about something else than each undo that its id has made.

// CheckCall says why a run may not keep a call, or returns nil.
func (tr *Table) CheckCall(workflow string, c *wire.PendingCall) *api.Error {
	if c.UndoTarget != 0 && c.Result != nil && c.Result.Kind == wire.Result_DONE {
		row, made := tr.get(workflow), undoneOf(c)
		if slices.ContainsFunc(row.GetUndone(), func(undone *wire.UndoneCall) bool { return mayBeSame(undone, made) }) {
			err := mayHaveSeen(row, "and the service may have answered a new call with the one that was undone")
			err.Message += `. Or have the undo take the result's "id", or a function return its id under that name, or state never_returns_undone`
			return err
		}
	}
	return tr.checkAgainstUntargeted(workflow, c)
}

// mayBeSame takes an id that is not known for any id. On the same resources, an argument
// that is not in the undo's path tells nothing apart, since it may be only a quantity or a reason.
func mayBeSame(a, b *wire.UndoneCall) bool {
	same := a.Id == b.Id
	if a.Id == 0 || b.Id == 0 {
		same = a.Rest == b.Rest || overlap.Any(a.Resources, b.Resources)
	}
	return a.Target == b.Target && same
}

func undoneOf(c *wire.PendingCall) *wire.UndoneCall {
	undone := &wire.UndoneCall{
		Effect: c.Effect, Tool: c.Tool, Target: c.UndoTarget, Rest: c.UndoDigest, Resources: c.Resources, IdRule: c.IdRule,
		Paths: slices.DeleteFunc(slices.Clone(c.UndoPaths), func(path string) bool { return slices.Contains(c.IncidentalPaths, path) }),
	}
	undone.Id = idOf(undone, c.Result)
	return undone
}

// Answered takes the result of a call that was given up before it had one.
func (tr *Table) Answered(workflow string, effect uint64, result *wire.Result) {
	i := slices.IndexFunc(tr.get(workflow).GetUndone(), func(undone *wire.UndoneCall) bool { return undone.Effect == effect })
	if i < 0 {
		return
	}
	tr.change(workflow, func(row *wire.TraceRow) {
		row.UndoneUs = tr.log.ClockUs
		if result.Kind == wire.Result_REFUSED {
			row.Undone = slices.Delete(row.Undone, i, i+1)
		} else {
			row.Undone[i].Id = idOf(row.Undone[i], result)
		}
	})
}
