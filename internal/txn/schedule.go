package txn

import (
	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/schedules"
	"sluice/internal/txn/submissions"
)

// tick submits a schedule's run and sets its next tick, in one step (W24).
//
// Like a commit, it does not ask the homes about the run's id. If somebody has used that by hand, the run's Begin finds out.
func (m *Machine) tick(tick *wire.Tick) {
	schedule := m.schedules.Awaiting(tick)
	if schedule == nil || tick.ConfigurationVersion != m.configurationVersion() {
		return
	}
	switch last := m.submissions.Get(schedule.LastWorkflow); {
	case tick.Run == nil || schedules.HasHad(schedule, tick.AtMs) || m.isKnown(tick.Run.Workflow):
		m.schedules.Advance(tick)
	case last.GetState() == api.Submission_WAITING && last.Starts == 0 && last.Name == tick.Run.Name: // an earlier name may never be offered
		m.schedules.Advance(tick).Skipped++
	case m.submissions.HasRoomForRun(tick.Run): // or the tick stays due
		run := m.submissions.Add(&wire.Submit{Request: tick.Run, Digest: tick.Digest, ExactDigest: tick.ExactDigest})
		schedule = m.schedules.Advance(tick)
		schedule.LastWorkflow = run.Workflow
		schedule.Runs++
		if tick.AtMs <= schedule.RestoredMs {
			m.submissions.Park(run, submissions.RestoredTickReason)
		}
	}
}

// isKnown reports whether an id is submitted, or has ended lately.
func (m *Machine) isKnown(workflow string) bool {
	_, ended := m.find(&wire.Attempt{Workflow: workflow})
	return ended.GetOutcome() != nil || m.submissions.Get(workflow) != nil || m.unconfirmed.Get(workflow) != nil
}

func (m *Machine) listSchedules() *api.ListSchedulesResponse {
	list := m.schedules.List()
	if len(list) == 0 {
		return &api.ListSchedulesResponse{}
	}
	offered := m.submissions.Offered()
	for _, s := range list {
		disowned := s.WorkflowName[len(wire.OwnerOf(s.WorkflowName)):] // as a gateway without tokens submits it
		s.Offered = offered[s.WorkflowName] || m.configuration().Callers.GetAnyone() && offered[disowned]
	}
	return &api.ListSchedulesResponse{Schedules: list}
}
