package txn

import (
	"fmt"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// If an operator gives up a reversible call that is in doubt, or an undo, the call may stand. So its id changes nothing more
// at that service until an operator retries the workflow (I12). Otherwise:
//
//	a submitted workflow charges, and aborts     the refund is refused, and an operator gives it up
//	the workflow runs again, and commits         two charges stand

// noteCallMayStand takes an effect that is about to be given up.
func (m *Machine) noteCallMayStand(e *wire.Effect) {
	ranOut := e.Undo && (e.Parked.HoldExpired || e.Links.HoldOverByUs != 0 && e.Links.HoldOverByUs <= m.log.ClockUs)
	if e.Links.Attempt == 0 || ranOut {
		return
	}
	row := m.givenUp.Edit(e.Workflow)
	if row == nil {
		row = m.givenUp.Insert(e.Workflow)
		row.Workflow = strings.Clone(e.Workflow)
	}
	row.SinceUs = m.log.ClockUs
	if !slices.Contains(row.Services, e.Service) {
		row.Services = append(row.Services, e.Service)
	}
	if len(m.attempts.Branches(e.Workflow)) == 0 { // otherwise an open attempt does this, if it calls the service
		m.parkIfSubmitted(e.Workflow, e.Service)
	}
}

// refuseAfterGiveUp aborts an attempt that would change something at such a service. It returns nil for any other.
func (m *Machine) refuseAfterGiveUp(t *attempts.Attempt, service string) *wire.Reply {
	if m.givenUp.Len() == 0 {
		return nil
	}
	row := m.givenUp.Get(t.Id.Workflow)
	if !slices.Contains(row.GetServices(), service) {
		service = row.GetDropped()
	}
	if service == "" {
		return nil
	}
	reason := api.Errorf(api.Error_SERVICE_FAILED, "workflow %q cannot go on: %s", row.Workflow, callMayStand(service))
	reason.Retryable = t.Id.Grant != 0 // a submission is parked, and has not failed
	outcome := m.abort(t, reason)
	m.parkIfSubmitted(row.Workflow, service)
	return &wire.Reply{Outcome: outcome}
}

// widenGiveUps keeps an id from every service once the next settings drop one of its own, which may come back under any name.
func (m *Machine) widenGiveUps(next *wire.Settings) {
	for _, service := range m.log.Settings.GetServices() {
		if next.Service(service.Name) != nil {
			continue
		}
		for _, row := range slices.Collect(m.givenUp.All()) {
			if slices.Contains(row.Services, service.Name) {
				m.givenUp.Edit(row.Workflow).Dropped = service.Name
			}
		}
	}
}

func (m *Machine) parkIfSubmitted(workflow, service string) {
	if row := m.submissions.Get(workflow); row != nil {
		m.submissions.Park(row, callMayStand(service))
	}
}

func callMayStand(service string) string {
	return fmt.Sprintf("its earlier call to %s may still stand, since an operator has given up that call or its undo. "+
		"See that it does not, and then run `sluice submissions retry` with the workflow's id", service)
}

// allowCalls takes an operator's retry of a workflow, and reports whether its id was refused any calls.
func (m *Machine) allowCalls(workflow string) bool {
	if m.givenUp.Get(workflow) == nil {
		return false
	}
	m.givenUp.Delete(workflow)
	return true
}

// forgetOldGiveUps keeps a row for as long as the id's outcome would be kept, and while the id has a submission.
func (m *Machine) forgetOldGiveUps() {
	for _, row := range slices.Collect(m.givenUp.All()) {
		if m.log.ClockUs-row.SinceUs > m.log.Settings.OutcomeMemoryUs && m.submissions.Get(row.Workflow) == nil {
			m.givenUp.Delete(row.Workflow)
		}
	}
}
