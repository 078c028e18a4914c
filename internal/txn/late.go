package txn

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// This file tells operators why an effect is late.

// errorMemoryUs is how long the status shows a service's last error.
const errorMemoryUs = 3_600_000_000

// lastErrors is by service. It decides nothing, and a service that goes on failing is reported again, so it is not in checkpoints.
type lastErrors map[string]lastError

type lastError struct {
	reason  string
	clockUs int64
}

func (m *Machine) noteErrors(errors []*wire.ServiceError) {
	for _, e := range errors {
		m.lastErrors[strings.Clone(e.Service)] = lastError{strings.Clone(e.Reason), m.log.ClockUs}
	}
	maps.DeleteFunc(m.lastErrors, func(_ string, last lastError) bool { return m.log.ClockUs-last.clockUs > errorMemoryUs })
}

func (m *Machine) addErrors(s *api.Status) {
	for name, last := range m.lastErrors {
		service := serviceIn(s, name)
		service.LastError, service.LastErrorAgoMs = last.reason, (m.log.ClockUs-last.clockUs)/1000
	}
	for _, name := range m.intents.Lanes() {
		if holdUp := m.intents.HoldUp(name); holdUp != "" {
			serviceIn(s, name).HoldUp = holdUp
		}
	}
}

// serviceIn adds a service that is owed nothing to a status.
func serviceIn(s *api.Status, name string) *api.ServiceStatus {
	i, found := slices.BinarySearchFunc(s.Services, name, func(s *api.ServiceStatus, name string) int { return cmp.Compare(s.Name, name) })
	if !found {
		s.Services = slices.Insert(s.Services, i, &api.ServiceStatus{Name: name})
	}
	return s.Services[i]
}

func (m *Machine) listOwed(q *wire.OwedTo) []*api.Owed {
	owed := m.outbox.ListOwed(q)
	for _, t := range m.attempts.Branches(q.Workflow) {
		for _, c := range t.PendingCalls {
			if c.First.Grant != 0 { // so it has no row in the outbox
				owed = append(owed, &api.Owed{Effect: c.Effect, Round: 1, Service: c.Service, Tool: c.Tool, State: api.Owed_SENDING})
			}
		}
	}
	return owed
}
