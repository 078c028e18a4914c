package txn

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// A reversible call is first sent by the gateway that logged it. Until something unusual happens it has no row in the
// outbox: see outbox/calls.go. Anything that the outbox would have to decide about the call is unusual, and so calls
// handToOutbox first: a second LogCall, a logged send, a report that is no plain answer, an undo, and the end of the
// gateway's relay lease (I12). If one were left out:
//
//	a gateway logs a debit, sends it, and dies     its attempt aborts
//	the refund finds no debit to follow            the refund is sent, and then the debit lands

// sendFirst gives a new call's job to its gateway.
func (m *Machine) sendFirst(c *attempts.Call, gateway, command uint64) *wire.Reply {
	first := attempts.FirstSend{
		Gateway: gateway, Command: command, WallMs: m.log.WallMs,
		Leadership: m.log.Leadership, ConfigurationVersion: m.configurationVersion(),
	}
	if c.Account {
		first.SentAt = m.accounts.Enter(c)
	}
	m.renewRelay(gateway)
	first.Grant = m.outbox.StartCall(c.Service, gateway)
	m.attempts.StartFirstSend(c, first)

	s := &m.scratch
	describeFirstSend(&s.effect, c)
	s.effects[0], s.job = &s.effect, wire.Job{Grant: first.Grant, WallMs: m.log.WallMs, Effects: s.effects[:]}
	return m.callReply(c, &s.job)
}

func describeFirstSend(e *wire.Effect, c *attempts.Call) {
	*e = wire.Effect{
		Id: c.Effect, Workflow: c.Attempt.Id.Workflow, Service: c.Service, Payload: c.Payload, Grants: 1,
		Leadership: c.First.Leadership, ConfigurationVersion: c.First.ConfigurationVersion, FirstWallMs: c.First.WallMs,
	}
}

// callReply answers a LogCall. job may be nil.
func (m *Machine) callReply(c *attempts.Call, job *wire.Job) *wire.Reply {
	s, reply := &m.scratch, m.blank()
	s.call = wire.PendingCall{Name: c.Name, Effect: c.Effect, Result: c.Result, Exclusive: c.Exclusive, Origin: c.Origin}
	s.calls[0], reply.PendingCalls = &s.call, s.calls[:]
	if c.Result == nil {
		s.jobs[0], reply.Jobs = job, s.jobs[:]
	}
	return reply
}

// logCallAgain answers a LogCall for a call that is pending already, with its result or else with its job.
func (m *Machine) logCallAgain(c *attempts.Call, gateway, command uint64) *wire.Reply {
	if c.Result != nil {
		return m.callReply(c, nil)
	}
	m.handToOutbox(c)
	m.renewRelay(gateway)
	return m.callReply(c, m.outbox.Take(c.Effect, gateway, command))
}

// report ends a job. That a call took effect is true whoever says it. A refusal counts only under the present grant.
func (m *Machine) report(gateway uint64, r *wire.Report) {
	c := m.attempts.InFirstSend(r.Effect)
	answers := c != nil && r.Generation == 0 && r.Result != nil && r.IsFor(c.First.Leadership) &&
		(r.Result.Kind == wire.Result_DONE || r.Result.Kind == wire.Result_REFUSED && r.Grant == c.First.Grant)
	if !answers {
		m.handToOutbox(c)
		m.outbox.Report(gateway, r)
		return
	}
	first, at := c.First, m.log.Position
	m.attempts.EndFirstSend(c)
	m.outbox.EndCall(c.Service, first.Gateway)
	if c.Account {
		m.accounts.Answered(c.Row(0), c.Delta, first.SentAt, r.Result)
	}
	m.dateHold(c, first.WallMs, r.Result)
	m.answered(c, r.Result, at)
}

// handToOutbox gives a call a row in the outbox, unless it has one or has been answered. c may be nil.
func (m *Machine) handToOutbox(c *attempts.Call) {
	if c == nil || c.First.Grant == 0 {
		return
	}
	e, first := new(wire.Effect), c.First
	describeFirstSend(e, c)
	e.Links = &wire.Links{
		Gateway: first.Gateway, Attempt: c.Attempt.Born, Resources: c.Resources, Account: c.Account, Delta: c.Delta, SentAt: first.SentAt,
		FirstClockUs: c.MadeClockUs,
	}
	m.attempts.EndFirstSend(c)
	m.outbox.AdoptCall(e, first.Grant, first.Gateway, first.Command)
}

// handOverCallsOf is handToOutbox for the calls that some gateways are sending.
func (m *Machine) handOverCallsOf(gateways []uint64) {
	if len(gateways) == 0 {
		return
	}
	for c := range m.attempts.Calls() {
		if slices.Contains(gateways, c.First.Gateway) {
			m.handToOutbox(c)
		}
	}
}

// abandon turns away a command that comes too late. If that is a LogCall sent again,
// the reply to its first copy may have been lost, and with it a job.
func (m *Machine) abandon(gateway uint64, command *wire.Command) {
	p := command.GetLogCall().GetPendingCall()
	if p == nil {
		return
	}
	for _, t := range m.attempts.Branches(command.Attempt.Workflow) {
		for _, c := range t.PendingCalls {
			m.handToOutbox(c)
		}
	}
	m.outbox.Reclaim(gateway, command.Attempt.Workflow, p.Payload)
}
