package txn

import (
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/outcome"
)

// parksWhatItGivesUp is false at level 3, which takes the releases RAISED, PARK and UNFIT for RETRY, and needs no offers.
func (m *Machine) parksWhatItGivesUp() bool { return m.log.Level() >= 4 }

// failsAtExpiry fails, at level 3, the submission of an attempt that nobody has approved in time. It reports whether it has.
func (m *Machine) failsAtExpiry(t *attempts.Attempt) bool {
	row := m.awaitsApproval(t)
	return row != nil && !m.parksWhatItGivesUp() && m.fail(row, api.Errorf(api.Error_FAILED, "%s", m.tooLate(t).Message))
}

// A gateway of level 2 counts the list of unset fields in an input's digest. One that was cut off at the switch to level 3
// serves for a moment when it is back, so what it says of such an input is refused with an error that passes. Otherwise:
//
//	a workflow is submitted with a list, through that gateway     a worker begins it through another, which has another digest
//	the worker is told ID_REUSED                                  the workflow fails for good

// checkDigest refuses a submission whose digest may count a list.
func (m *Machine) checkDigest(submit *wire.Submit) *api.Error {
	if submit.DigestOmitsUnset {
		return nil
	}
	return m.refuseUnsetList(submit.Request.Workflow, submit.Request.InputJson)
}

// otherInput is the reply to an attempt whose digest is not its submission's. If it has the grant, it was given the right input.
func (m *Machine) otherInput(id *wire.Attempt) *wire.Reply {
	if row := m.submissions.Holds(id.Workflow, id.Grant); row != nil {
		if err := m.refuseUnsetList(id.Workflow, m.submissions.Input(row)); err != nil {
			return &wire.Reply{Error: err}
		}
	}
	return outcome.Reused(id)
}

func (m *Machine) refuseUnsetList(workflow, input string) *api.Error {
	if m.log.Level() >= 4 || !strings.Contains(input, `"$unset"`) {
		return nil
	}
	return api.Errorf(api.Error_UNAVAILABLE, "the input of workflow %q has a member \"$unset\", and its gateway is not at protocol level 3: try again", workflow)
}
