package txn

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/intents"
	"sluice/internal/txn/outcome"
	"sluice/internal/txn/submissions"
)

// This file joins stages to outcomes, commits and effects. Their rules are in submissions: stages.go, signals.go and told.go.

// signal needs the word of the id's homes, like a Submit. Otherwise a second value for a stage that has ended would be taken for an early one.
func (m *Machine) signal(id *wire.Attempt, signal *wire.Signal, lookup *wire.Lookup) *wire.Reply {
	if ended := cmp.Or(m.dispatch.Ended(id), m.dispatch.CheckLookup(lookup, m.log.OutcomeHorizon)); ended != nil {
		return ended
	}
	reply := new(wire.Reply)
	reply.SignalDigest, reply.Error = m.submissions.Signal(id.Workflow, signal)
	return reply
}

// hasEnded reports whether an id that a seal submits has a final outcome.
func (m *Machine) hasEnded(submit *wire.Submit) bool {
	return submit.Ended || outcome.Final(m.dispatch.LastOutcome(submit.Request.Workflow).GetOutcome())
}

// checkChosenIDs says why a seal cannot have the ids that it submits. What a commit connects must be its own:
// a stage that exists has other slots, and a child that has ended will never be heard from.
func (m *Machine) checkChosenIDs(t *attempts.Attempt, seal *wire.Seal) *api.Error {
	if len(seal.Submissions) == 0 || !m.hasStages() || m.hasIntent(t.Id.Workflow) { // the seal waits for that branch's verdict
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
	if m.intents.Submits(workflow) == 0 || m.submissions.Get(workflow) != nil || !m.hasStages() {
		return nil
	}
	return api.Errorf(api.Error_OVERLOADED, "a commit that is under way may submit workflow %q: try again", workflow)
}

// noteIfHeard takes each effect that a commit makes of a held call, before its home does.
func (m *Machine) noteIfHeard(seal *wire.Seal, e *wire.Effect) {
	if slices.ContainsFunc(seal.Submissions, func(s *wire.Submit) bool { return s.Request.After == api.After_EFFECTS }) && m.hasStages() {
		e.Links.Heard = true
		m.scratch.heard = append(m.scratch.heard, heardCall{e.Links.Index, submissions.Call{Tool: toolOf(e.Payload), Effect: e.Id}})
	}
}

type heardCall struct {
	index uint32
	submissions.Call
}

func toolOf(encoded []byte) string {
	var payload wire.Payload
	_ = payload.UnmarshalVT(encoded) // one that cannot be read has no name
	return payload.Tool
}

// submitChildren makes the submissions of a commit, whose effects have been released. decided is as in commit.
func (m *Machine) submitChildren(seal *wire.Seal, children []*wire.Submit, decided []byte) {
	for _, submit := range children {
		var calls []submissions.Call
		if submit.Request.After == api.After_EFFECTS {
			calls = m.takeHeardCalls(seal, decided)
		}
		if !m.hasStages() || submissions.IsChildID(submit.Request.Workflow) || !m.hasEnded(submit) {
			m.submissions.Add(submit, calls...)
		}
	}
}

func (m *Machine) takeHeardCalls(seal *wire.Seal, decided []byte) (calls []submissions.Call) {
	heard := m.scratch.heard
	m.scratch.heard = nil
	for _, held := range seal.Held {
		if !held.Decided {
			continue
		}
		call := submissions.Call{Tool: toolOf(held.Payload)}
		if held == intents.DecidingCall(seal) {
			call.Result = decided
		}
		heard = append(heard, heardCall{held.Index, call})
	}
	slices.SortStableFunc(heard, func(a, b heardCall) int { return cmp.Compare(a.index, b.index) })
	for _, h := range heard {
		calls = append(calls, h.Call)
	}
	return calls
}

// tellListeners ends what has just been parked or given up, where code listens for that (W19). It follows each
// command, so nobody sees those parked. The parts that gave them up were in the middle of their work.
func (m *Machine) tellListeners() {
	for {
		if len(m.scratch.refused) > 0 {
			e := m.outbox.Parked(m.scratch.refused[0])
			m.scratch.refused = m.scratch.refused[1:]
			m.tellRefusal(e)
		} else if row := m.submissions.NextFailing(); row == nil {
			return
		} else if !m.fail(row, api.Errorf(api.Error_FAILED, "%s", row.Reason)) {
			m.submissions.Park(row, row.Reason)
		}
		m.settle()
	}
}

// tellRefusal gives up a parked effect with its followers, if it is certain never to have been made, and its stage will hear so.
// A history that has been lost may have made it, whatever its service says now.
func (m *Machine) tellRefusal(e *wire.Effect) {
	certain := e != nil && e.Parked.Kind == wire.Result_REFUSED && e.InheritedSend == 0 && m.dispatch.Unsettled(e.Links.Home) == nil
	if !certain || !e.Links.Irreversible || !m.submissions.ListensTo(e.Id) {
		return
	}
	m.tellGiveUp(e)
	r := &api.ResolveRequest{Effect: e.Id, Round: e.Round(), Action: api.ResolveRequest_GIVE_UP_AND_DROP_FOLLOWERS}
	if e.Links.Proxy {
		m.dispatch.Resolve(e, r, m.configurationVersion())
	} else {
		m.outbox.Resolve(r, m.configurationVersion())
	}
}

// tellGiveUp takes any parked effect that is about to be given up.
func (m *Machine) tellGiveUp(e *wire.Effect) {
	if e.Links.Heard {
		m.submissions.EffectGivenUp(e.Id, e.Parked.Reason)
	}
}

// cancel is fail for a person who has stopped a submission, and so needs no handler to hear of that.
func (m *Machine) cancel(row *submissions.Row, reason string) bool {
	if m.hasIntent(row.Workflow) {
		return false
	}
	m.submissions.SkipHandler(row)
	return m.fail(row, api.Errorf(api.Error_FAILED, "%s", reason))
}
