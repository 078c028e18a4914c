package txn

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/intents"
	"sluice/internal/txn/submissions"
)

// This file joins stages to outcomes, commits and effects. Their rules are in submissions: stages.go, signals.go and told.go.

// signal needs the word of the id's homes, like a Submit. Otherwise a second value for a stage that has ended would be taken for an early one.
// A stage that is there has not ended, so its signal waits for no home. Its timeout would not wait either.
func (m *Machine) signal(id *wire.Attempt, signal *wire.Signal, lookup *wire.Lookup) *wire.Reply {
	ended := cmp.Or(m.dispatch.Ended(id), m.dispatch.CheckLookup(lookup, m.log.OutcomeHorizon))
	spared := ended.GetLookupExpired() && m.submissions.Get(id.Workflow) != nil
	if ended != nil && !spared {
		return ended
	}
	reply := new(wire.Reply)
	reply.SignalDigest, reply.Error = m.submissions.Signal(id.Workflow, signal)
	reply.SignalIsEarly = m.submissions.Get(id.Workflow) == nil && !m.submissions.StageHasEnded(id.Workflow)
	return reply
}

// noteIfHeard takes each effect that a commit makes of a held call, before its home does.
func (m *Machine) noteIfHeard(seal *wire.Seal, e *wire.Effect) {
	if hasStageAfterEffects(seal) {
		e.Links.Heard = true
		m.scratch.heard = append(m.scratch.heard, heardCall{e.Links.Index, submissions.Call{Tool: toolOf(e.Payload), Effect: e.Id}})
	}
}

// noteWriteIfHeard is noteIfHeard for the writes of a record.
func (m *Machine) noteWriteIfHeard(seal *wire.Seal, e *wire.Effect, record string) {
	if hasStageAfterEffects(seal) {
		e.Links.Heard = true
		m.scratch.heard = append(m.scratch.heard, heardCall{math.MaxUint32, submissions.Call{Tool: strings.Clone(record), Effect: e.Id, Write: true}})
	}
}

func hasStageAfterEffects(seal *wire.Seal) bool {
	return slices.ContainsFunc(seal.Submissions, func(s *wire.Submit) bool { return s.Request.After == api.After_EFFECTS })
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
		if !m.hasEnded(submit) {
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
		} else {
			call.ResultUnknown = true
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

// tellRefusal gives up a parked effect with its followers, if its service has refused it, and its stage will hear so.
// A history that has been lost may have made it, whatever its service says now.
func (m *Machine) tellRefusal(e *wire.Effect) {
	certain := e != nil && e.Parked.Kind == wire.Result_REFUSED && e.InheritedSend == 0 && m.dispatch.Unsettled(e.Links.Home) == nil
	if !certain || !e.Links.Irreversible || !m.submissions.ListensTo(e.Id) {
		return
	}
	if !e.Parked.ByService {
		return
	}
	m.submissions.RequireReading(e.Id, e.Parked.Reason)
	m.tellGiveUp(e)
	r := &api.ResolveRequest{Effect: e.Id, Round: e.Round(), Action: api.ResolveRequest_GIVE_UP_AND_DROP_FOLLOWERS}
	if e.Links.Proxy {
		m.dispatch.Resolve(e, r, m.configurationVersion())
	} else {
		m.outbox.Resolve(r, m.configurationVersion())
	}
}

// parkIfUnread ends the attempt of a stage that would commit without having read of a refusal. It returns nil for any other. Otherwise:
//
//	a workflow charges and orders, and submits a stage that only archives    the order is refused, and is given up
//	the stage commits                                                        the charge stands, and nothing is listed
func (m *Machine) parkIfUnread(t *attempts.Attempt, seal *wire.Seal) *wire.Reply {
	if seal.SawRefusal || seal.Decline != nil { // a decline is judged at its release
		return nil
	}
	row := m.submissions.Holds(t.Id.Workflow, t.Id.Grant)
	why := row.GetStage().GetUnreadRefusal()
	if why == "" {
		return nil
	}
	outcome := m.abort(t, api.Errorf(api.Error_SUSPENDED, "%s", why))
	m.submissions.Park(row, why)
	return &wire.Reply{Outcome: outcome}
}

// tellGiveUp takes any parked effect that is about to be given up.
func (m *Machine) tellGiveUp(e *wire.Effect) {
	if e.Links.Heard {
		m.submissions.EffectGivenUp(e.Id, e.Parked.Reason)
	}
}

// cancel is fail for a person who has stopped a submission, and so needs no handler to hear of that.
// It returns why it has not. A stage may be the only record of a refusal, which must be parked before it is lost.
func (m *Machine) cancel(row *submissions.Row, reason string) *api.Error {
	switch {
	case m.hasIntent(row.Workflow):
		return api.Errorf(api.Error_SEALED, "workflow %q is being committed, which cannot be stopped now", row.Workflow)
	case row.Stage.GetUnreadRefusal() != "" && !submissions.ParkedForRefusal(row):
		for _, t := range slices.Clone(m.attempts.Branches(row.Workflow)) {
			m.abort(t, api.Errorf(api.Error_SUSPENDED, "%s", row.Stage.UnreadRefusal))
		}
		m.submissions.Park(row, row.Stage.UnreadRefusal)
		return api.Errorf(api.Error_INVALID, "workflow %q is parked instead, and a second cancellation will end it: %s", row.Workflow, row.Stage.UnreadRefusal)
	}
	m.submissions.SkipHandler(row)
	m.fail(row, api.Errorf(api.Error_FAILED, "%s", reason))
	return nil
}
