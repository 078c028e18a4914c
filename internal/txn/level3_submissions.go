package txn

import (
	"sluice/api"
	"sluice/internal/txn/attempts"
)

// parksWhatItGivesUp is false at level 3, which takes the releases RAISED, PARK and UNFIT for RETRY.
func (m *Machine) parksWhatItGivesUp() bool { return m.log.Level() >= 4 }

// failsAtExpiry fails, at level 3, the submission of an attempt that nobody has approved in time. It reports whether it has.
func (m *Machine) failsAtExpiry(t *attempts.Attempt) bool {
	row := m.awaitsApproval(t)
	return row != nil && !m.parksWhatItGivesUp() && m.fail(row, api.Errorf(api.Error_FAILED, "%s", m.tooLate(t).Message))
}
