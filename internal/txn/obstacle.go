package txn

import (
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// This file joins the obstacles of package submissions to attempts.

// noteFailedRead takes the read that has failed an attempt, or nil. The attempt may have run out of time already, while it waited for that.
func (m *Machine) noteFailedRead(workflow string, grant uint64, read *wire.Payload) {
	if read != nil {
		m.submissions.NoteObstacle(workflow, grant, &wire.Obstacle{Read: read})
	}
}

// noteStalledRead takes the read for which a running attempt is kept waiting, or nil. That read may yet be answered.
func (m *Machine) noteStalledRead(id *wire.Attempt, read *wire.Payload) {
	if read == nil {
		m.submissions.ForgetStall(id.Workflow, id.Grant)
	} else {
		m.submissions.NoteObstacle(id.Workflow, id.Grant, &wire.Obstacle{Read: read, StalledGrant: id.Grant})
	}
}

// stopsAtBound aborts an attempt before a new reversible call, if a bound that has refused its submission is still full.
func (m *Machine) stopsAtBound(t *attempts.Attempt) bool {
	bound := m.submissions.Obstacle(t.Id).GetBound()
	if bound == "" || !m.stillRefuses(bound) {
		return false
	}
	m.noteRefusal(bound, t.Id.Workflow)
	m.abort(t, api.Errorf(api.Error_OVERLOADED, "workflow %q makes no reversible call while the bound that refused it is still full: %s", t.Id.Workflow, bound))
	return true
}

func (m *Machine) stillRefuses(bound string) bool {
	if service, ok := strings.CutPrefix(bound, callsBound); ok {
		length, limit := m.claims.ServiceQueue(service)
		return length >= limit
	}
	return !m.hasEased(bound)
}
