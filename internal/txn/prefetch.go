package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// Most of a command's time would be spent waiting for its rows to come from memory, one after another: an index leads to an
// attempt, that to its calls, and those to their accounts. So each trip starts while an earlier command runs.
// Nothing here changes the state or a reply: a wrong or a missing guess costs only time. journal/orderer.md has what it is worth.

// trips is how many a command needs in a row, and so how many commands ahead of its turn the first one starts.
const trips = 5

// sentCommand is a command with its sender.
type sentCommand struct {
	gateway uint64
	command *wire.Command
}

// expectFirst takes commands that have none before them to wait behind, and starts all of their trips together.
func (m *Machine) expectFirst(commands []sentCommand) {
	for _, c := range commands {
		m.expectCommand(c.command)
	}
	for range trips - 2 {
		m.startNextTrips()
	}
}

// startNextTrips takes each guess one step further. The last steps come first, so that no guess takes two.
func (m *Machine) startNextTrips() {
	s := &m.scratch
	for _, r := range s.rows {
		m.resources.ExpectRow(r)
		m.accounts.Prefetch(r)
	}
	s.rows = m.resources.FetchExpected(m.attempts.FetchLocked(s.rows[:0]))
	m.dispatch.FetchExpected()
	m.attempts.FetchRelated()
	for _, e := range s.reported {
		m.expectFinished(e)
	}
	s.reported = m.outbox.FetchRelated(s.reported[:0])
	m.outbox.FetchExpected()
	m.attempts.FetchExpected(m.outbox.ExpectReport)
	for _, lease := range s.leases {
		m.leases.Fetch(lease)
	}
	s.leases = s.leases[:0]
}

func (m *Machine) expectCommand(command *wire.Command) {
	if id := command.Attempt; id != nil {
		m.expectWorkflow(id.Workflow)
		m.leases.Expect(id.Lease)
		m.scratch.leases = append(m.scratch.leases, id.Lease)
	}
	switch body := command.Body.(type) {
	case *wire.Command_LogCall:
		m.expectResources(body.LogCall.PendingCall.GetResources())
	case *wire.Command_Report:
		m.attempts.ExpectAnswer(body.Report.Effect)
	case *wire.Command_Seal:
		m.expectSeal(body.Seal)
	}
}

func (m *Machine) expectSeal(seal *wire.Seal) {
	for _, a := range seal.Records {
		if !a.Account { // which its pending call leads to
			m.resources.Expect(a.Base.GetResource())
		}
	}
	for _, opaqueRead := range seal.OpaqueReads {
		m.expectResources(opaqueRead.Resources)
	}
	for _, held := range seal.Held {
		m.expectEffectOn(held.Resources)
		if held.OrderingKey != "" {
			m.dispatch.ExpectKey(userKeyPrefix, held.OrderingKey)
		}
		if held.Ordered && len(held.Resources) > 0 {
			m.dispatch.ExpectKey(resourceKeyPrefix, held.Resources[0])
		}
	}
}

func (m *Machine) expectWorkflow(workflow string) {
	hash := table.HashName(workflow)
	m.attempts.Expect(hash)
	m.dispatch.ExpectOutcome(workflow, hash)
}

func (m *Machine) expectResources(names []string) {
	for _, name := range names {
		m.resources.Expect(name)
	}
}

func (m *Machine) expectEffectOn(names []string) {
	for _, name := range names {
		if m.resources.Watched(name) {
			m.resources.Expect(name)
		}
	}
}

// ExpectReturns implements dispatch.Owner.
func (m owner) ExpectReturns(items []*wire.Item) {
	for _, item := range items {
		m.expectFinished(item.Effect)
	}
	m.fetchExpected()
}

// fetchExpected starts the second trip, for callers that need no third.
func (m *Machine) fetchExpected() {
	m.scratch.rows = m.resources.FetchExpected(m.scratch.rows)[:0]
	m.dispatch.FetchExpected()
}

func (m *Machine) expectFinished(e *wire.Effect) {
	m.expectResources(e.GetLinks().GetResources())
	for _, key := range e.GetLinks().GetOrderingKeys() {
		m.dispatch.ExpectKey("", key)
	}
}

// ExpectQueries is shown some queries just before they are asked.
func (m *Machine) ExpectQueries(queries []*wire.Query) {
	for _, q := range queries {
		switch body := q.GetBody().(type) {
		case *wire.Query_Peek:
			m.expectWorkflow(body.Peek.GetWorkflow())
		case *wire.Query_Probe:
			for _, had := range body.Probe.GetBases() {
				m.resources.Expect(had.GetResource())
			}
		case *wire.Query_Quiet:
			m.expectWorkflow(body.Quiet.GetAttempt().GetWorkflow())
			m.expectResources(body.Quiet.GetResources())
		}
		if id := q.GetUnlessDecided(); id != nil {
			m.expectWorkflow(id.Workflow)
		}
	}
	m.fetchExpected()
	m.attempts.ForgetExpected()
}
