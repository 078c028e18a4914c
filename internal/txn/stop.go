package txn

import (
	"cmp"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// An operator's abort of a submission's attempt cancels the submission, so no other attempt starts and no handler runs.

// operatorStops reports whether a command is an operator's abort of a submission's attempt, since a worker's own has a grant.
// The attempt may have no worker, or one that never hears, so the log fails the submission. Otherwise:
//
//	a submitted workflow charges, asks, and leaves its worker     an operator aborts it, and it is refunded
//	it starts again, charges, and asks                            a colleague says yes
func (m *Machine) operatorStops(t *attempts.Attempt, command *wire.Command) bool {
	return command.GetAbort() != nil && command.Attempt.Grant == 0 && t.Id.Grant != 0 && command.Attempt.Attempt == t.Id.Attempt
}

// cancelSubmissionOf puts the cancellation off while another branch has an intent: see finishCancelling.
func (m *Machine) cancelSubmissionOf(t *attempts.Attempt, reason *api.Error) {
	if row := m.submissions.Get(t.Id.Workflow); row != nil && m.cancel(row, reason.GetMessage()).GetCode() == api.Error_SEALED {
		m.submissions.CancelLater(row, cmp.Or(reason.GetMessage(), "aborted on request"))
	}
}

// finishCancelling takes an id whose intent has ended.
func (m *Machine) finishCancelling(workflow string) {
	if row := m.submissions.Get(workflow); row.GetCancelled() != "" {
		m.cancel(row, row.Cancelled)
	}
}

// noteUnheardAbort takes an abort with no grant, of an attempt with none. That is somebody's direct run of the id,
// or else the submission's own attempt, of which the log has not heard. Only its worker's release will tell.
func (m *Machine) noteUnheardAbort(id *wire.Attempt) {
	if row := m.submissions.Get(id.Workflow); row.GetGrant() != 0 {
		m.submissions.NoteUnheardAbort(row, id.Attempt)
	}
}
