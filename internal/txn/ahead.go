package txn

import (
	"sluice/internal/outbox"
	"sluice/internal/wire"
)

// aheadCommands is how many commands are looked ahead to at once.
const aheadCommands = 32

// ahead is the scratch space of lookAhead.
type ahead struct {
	outbox.Ahead
	reports   []uint64
	workflows []string
	tries     []*try
	names     []string
	rows      []*resource
	sum       uint64
}

func (m *Machine) lookAhead(commands []*wire.Command) {
	a := &m.ahead
	a.reports, a.workflows, a.names, a.tries, a.rows = a.reports[:0], a.workflows[:0], a.names[:0], a.tries[:0], a.rows[:0]
	for _, c := range commands {
		if report := c.GetReport(); report != nil {
			a.reports = append(a.reports, report.Effect)
		} else if c.Try != nil {
			a.workflows = append(a.workflows, c.Try.Workflow)
			a.names = append(a.names, c.GetPost().GetPosting().GetResources()...)
			for _, access := range c.GetSeal().GetRecords() {
				a.names = append(a.names, access.Base.GetResource())
			}
		}
	}
	for _, name := range a.names {
		a.sum += m.shelf.peek(name)
	}
	for _, w := range a.workflows {
		a.tries = append(a.tries, m.byWorkflow[w]...)
	}
	for _, e := range m.outbox.LookAhead(&a.Ahead, a.reports) {
		a.names = append(a.names, e.Links.Resources...)
		if e.Links.Try != 0 {
			if t := m.tries.Get(e.Links.Try); t != nil {
				a.tries = append(a.tries, t)
			}
		}
	}
	for _, t := range a.tries {
		a.sum += t.Id.Lease + t.Id.Digest + uint64(len(t.Waits)) + uint64(t.dueUs) + t.Ticket
		for _, p := range t.Postings {
			a.sum += p.Effect + uint64(p.Delta)
		}
	}
	for _, t := range a.tries {
		for _, p := range t.Postings {
			a.names = append(a.names, p.Resources...)
		}
	}
	a.rows = m.resources.Ahead(a.names, a.rows)
	a.sum += uint64(len(m.outcomes.Ahead(a.workflows, nil)))
	for _, r := range a.rows {
		a.sum += r.Changed + r.Version + uint64(len(r.holders)) + uint64(len(r.Reckoning.GetUnanswered()))
	}
}
