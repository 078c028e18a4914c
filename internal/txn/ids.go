package txn

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/outcome"
)

// An id is submitted only if it is known to be new (W2). A Submit and a seal's submissions pass the same check.

// idState is what the orderer knows of an id that somebody would submit.
type idState int

const (
	// idUnknown needs a newer lookup, since only a home may remember its end.
	idUnknown idState = iota
	idSubmitted
	idEnded
	idNew
)

// checkID also says why the id cannot be submitted as it is, not even as a repeat that changes nothing.
func (m *Machine) checkID(submit *wire.Submit, lookup *wire.Lookup) (idState, *api.Error) {
	return m.stateOfID(submit, lookup, m.findSubmitted(submit))
}

// findSubmitted is find for the id of a submission. It returns the reply.
func (m *Machine) findSubmitted(submit *wire.Submit) *wire.Reply {
	m.scratch.id = wire.Attempt{Workflow: submit.Request.Workflow, Digest: submit.Digest, ExactDigest: submit.ExactDigest}
	_, ended := m.find(&m.scratch.id)
	return ended
}

func (m *Machine) stateOfID(submit *wire.Submit, lookup *wire.Lookup, ended *wire.Reply) (idState, *api.Error) {
	r := submit.Request
	switch {
	case m.submissions.Get(r.Workflow) != nil:
		return idSubmitted, ended.GetError()
	case ended.GetError() != nil || m.hasEnded(submit):
		return idEnded, ended.GetError()
	case !r.Derived && m.dispatch.CheckLookup(lookup, m.log.OutcomeHorizon) != nil:
		return idUnknown, nil
	case m.mayBeForgotten(r):
		when := "over half of outcome_memory ago"
		if m.log.WallMs-r.FirstTriedMs <= m.log.Settings.OutcomeMemoryUs/1000/2 {
			when = "when outcome_memory may have been shorter,"
		}
		return idEnded, api.Errorf(api.Error_FORGOTTEN, "workflow %q was first tried %s and is not known now, "+
			"so it may have run and been forgotten: find out, and use a new id if it has not", r.Workflow, when)
	case m.submissions.StageHasEnded(r.Workflow):
		return idEnded, api.Errorf(api.Error_FORGOTTEN, "workflow %q was a stage that has ended. Its result has been forgotten, "+
			"but which signal counted has not: use a new id", r.Workflow)
	}
	return idNew, nil
}

func (m *Machine) hasEnded(submit *wire.Submit) bool {
	workflow := submit.Request.Workflow
	return submit.Ended || outcome.Final(m.dispatch.LastOutcome(workflow).GetOutcome()) || m.unconfirmed.Get(workflow) != nil
}

// minOutcomeMemoryMs is the least that a configuration may set.
const minOutcomeMemoryMs = 1000

// mayBeForgotten guards a caller that retries for longer than outcomes are kept. The other half allows for its clock.
//
//	a step of a long-lived workflow submits an id, which commits     the step's process dies before it records that
//	the outcome expires                                              the step is retried, and the id commits again
//
// To raise outcome_memory brings no outcome back, so an id that may have been tried before that is judged by the earlier setting.
func (m *Machine) mayBeForgotten(r *api.SubmitRequest) bool {
	memoryUs := m.log.Settings.OutcomeMemoryUs
	for _, earlier := range m.configuration().GetEarlierOutcomeMemories() {
		if earlier.Us == 0 { // of all the settings that it may have been, the shortest which the rule below would apply
			memoryUs = min(memoryUs, 2*1000*max(r.FirstTriedMs-earlier.RaisedWallMs, minOutcomeMemoryMs/2))
		} else if r.FirstTriedMs < earlier.RaisedWallMs+earlier.Us/1000/2 {
			memoryUs = min(memoryUs, earlier.Us)
		}
	}
	return r.FirstTriedMs != 0 && m.log.WallMs-r.FirstTriedMs > memoryUs/1000/2
}

// submitWorkflow adds a submission, unless its id is known.
func (m *Machine) submitWorkflow(submit *wire.Submit, lookup *wire.Lookup) *wire.Reply {
	r := submit.Request
	if parent := m.withheldParent(r.Workflow); parent != "" {
		return cluster.Failure(api.Error_UNAVAILABLE, inDoubt, parent)
	}
	ended := m.findSubmitted(submit)
	if state, err := m.stateOfID(submit, lookup, ended); state != idSubmitted {
		if reply := cmp.Or(ended, m.dispatch.CheckLookup(lookup, m.log.OutcomeHorizon)); reply != nil {
			return reply
		}
		if err != nil {
			return &wire.Reply{Error: err}
		}
	}
	if err := cmp.Or(m.submissions.Check(submit), m.beingSubmitted(r.Workflow)); err != nil {
		return &wire.Reply{Error: err}
	}
	return m.submissions.Show(m.submissions.Add(submit))
}

// unsubmittable says why a seal's submissions cannot be made.
func (m *Machine) unsubmittable(seal *wire.Seal) *api.Error {
	for _, submit := range seal.Submissions {
		state, err := m.checkID(submit, submit.Lookup)
		if err := cmp.Or(m.submissions.CheckChild(submit), err); err != nil {
			return err
		}
		if r := submit.Request; (r.Derived || r.MayBeDerived) && (state == idSubmitted || state == idEnded) {
			return parentHasCommitted(r.Workflow)
		}
	}
	return nil
}

// parentHasCommitted keeps a commit from taking an earlier commit's child for its own.
func parentHasCommitted(child string) *api.Error {
	return api.Errorf(api.Error_ID_REUSED, "this workflow id has committed before and has been forgotten, but its child %q has not: use a new id", child)
}

// needsLookups reports whether a seal has waited for longer than its lookups reach. Otherwise:
//
//	A submits a stage that exists, and waits for a yes     the stage commits, and only its home remembers that
//	a person says yes                                      the stage is submitted anew, and commits again
func (m *Machine) needsLookups(seal *wire.Seal) bool {
	return seal.Decline == nil && slices.ContainsFunc(seal.Submissions, func(submit *wire.Submit) bool {
		state, _ := m.checkID(submit, submit.Lookup)
		return state == idUnknown
	})
}

// renewLookups keeps the lookups of a seal that waits for a yes from growing old, since a new run might need a new yes.
// While a lookup reaches the horizon, the orderer knows of every later end, and so can vouch for the id up to now.
func (m *Machine) renewLookups(t *attempts.Attempt) {
	for _, submit := range t.Seal().GetSubmissions() {
		if submit.Lookup != nil && m.dispatch.CheckLookup(submit.Lookup, m.log.OutcomeHorizon) == nil && !m.hasEnded(submit) {
			t.Edit()
			submit.Lookup = &wire.Lookup{Position: m.log.Position, Homes: submit.Lookup.Homes}
		}
	}
}

// keepEndedIDs takes an attempt that has just got its intent. That cannot be sent back for a lookup, and its verdict
// may come at any time. So its seal keeps which of its ids have ended, and noteEndedID adds those that end later.
func (m *Machine) keepEndedIDs(t *attempts.Attempt) {
	t.Edit()
	for _, submit := range t.Seal().Submissions {
		submit.Ended = m.hasEnded(submit)
	}
}

// noteEndedID takes an id whose final outcome has just been written down.
func (m *Machine) noteEndedID(workflow string) {
	for _, t := range m.intents.Submitters(workflow) {
		m.keepEndedIDs(t)
	}
}

// checkChosenIDs says why a seal cannot have the ids that it submits. What a commit connects must be its own:
// a stage that exists has other slots, and a child that has ended will never be heard from.
func (m *Machine) checkChosenIDs(t *attempts.Attempt, seal *wire.Seal) *api.Error {
	if len(seal.Submissions) == 0 || m.hasIntent(t.Id.Workflow) { // the seal waits for that branch's verdict
		return nil
	}
	connected := map[string]bool{}
	for _, submit := range slices.Backward(seal.Submissions) {
		r := submit.Request
		for _, child := range r.Children {
			connected[child] = true
		}
		mustBeNew := connected[r.Workflow] || r.After == api.After_EFFECTS || r.After == api.After_CHILDREN
		if mustBeNew && (m.submissions.Get(r.Workflow) != nil || m.hasEnded(submit)) {
			return api.Errorf(api.Error_ID_REUSED, "workflow id %q is in use, but a joined child, or a stage after its parent's effects or children, needs a new one", r.Workflow)
		}
		if err := m.beingSubmitted(r.Workflow); err != nil {
			return err
		}
	}
	return nil
}

// beingSubmitted keeps an id for the intent that submits it, since nothing can stop that commit.
func (m *Machine) beingSubmitted(workflow string) *api.Error {
	if m.intents.Submits(workflow) == nil || m.submissions.Get(workflow) != nil {
		return nil
	}
	return api.Errorf(api.Error_OVERLOADED, "a commit that is under way may submit workflow %q: try again", workflow)
}
