package txn

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/outcome"
)

// While an id has an intent, its other attempts wait for the verdict (W27). None has its seal judged, and
// none is told that it has aborted. Otherwise:
//
//	attempt 1's decider is slow, and its caller runs the id again     attempt 2 declines, and the caller hears "no"
//	the decider accepts                                               the id has committed, and nobody knows
//
// A Begin does not wait. Its answer tells the SDK that the id has this input, without which the SDK cannot take the commit for its own.

// otherIntent returns another attempt of the same id that has an intent, or nil.
func (m *Machine) otherIntent(id *wire.Attempt) *attempts.Attempt {
	for _, t := range m.attempts.Branches(id.Workflow) {
		if t.HasIntent && t.Id.Attempt != id.Attempt {
			return t
		}
	}
	return nil
}

// anotherMayCommit reports whether another attempt of the same id needs no more from its worker to get an intent, or has one.
func (m *Machine) anotherMayCommit(id *wire.Attempt) bool {
	return slices.ContainsFunc(m.attempts.Branches(id.Workflow), func(t *attempts.Attempt) bool {
		return t.Id.Attempt != id.Attempt && (t.HasIntent || t.Seal() != nil && t.Seal().Decline == nil)
	})
}

// awaitOtherIntent takes any command that may wait.
func (m *Machine) awaitOtherIntent(t *attempts.Attempt, command *wire.Command) *claims.Blocker {
	if command.GetSeal() == nil || m.approvals.Request(t) != nil {
		return nil
	}
	if holder := m.otherIntent(t.Id); holder != nil {
		return &claims.Blocker{Resource: "(its id)", Holder: holder, AtGate: true}
	}
	return nil
}

// withholdsAbort keeps the news of an abort until the verdict, and reports whether it did. The attempt's calls are undone meanwhile.
// The command is kept as an abort, which is small, and gets whichever outcome then counts.
// A submitted workflow's worker is told at once, since nobody hears from it: see fail.
func (m *Machine) withholdsAbort(gateway uint64, command *wire.Command, reply *wire.Reply) bool {
	if reply.GetOutcome().GetState() != api.Outcome_ABORTED || command.Attempt == nil || command.Attempt.Grant != 0 {
		return false
	}
	holder := m.otherIntent(command.Attempt)
	if holder == nil {
		return false
	}
	again := &wire.Command{Id: command.Id, Attempt: command.Attempt, Body: &wire.Command_Abort{Abort: &wire.Abort{Reason: reply.Outcome.Error}}}
	if dropped := m.intents.Defer(holder, gateway, again); dropped != nil {
		m.answer(dropped.Gateway, dropped.Command, moved(holder))
	}
	return true
}

// warnIfUndecided marks the news of an abort while another attempt's seal waits, so that its caller reports no "no" for the id.
// That news cannot be withheld as it is during an intent, since a seal may wait hours for a person. id may be nil.
func (m *Machine) warnIfUndecided(id *wire.Attempt, reply *wire.Reply) *wire.Reply {
	if reply.GetOutcome().GetState() != api.Outcome_ABORTED || id == nil || !m.anotherMayCommit(id) {
		return reply
	}
	warned := wire.Copy(reply)
	warned.Outcome = outcome.Undecided(reply.Outcome)
	return warned
}
