package txn

import (
	"cmp"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outcome"
	"sluice/internal/txn/submissions"
)

// checksEveryID is false at level 4. There a seal's submissions need no lookup, their first_tried_ms is ignored,
// an id's spelling says whether it is derived, and a stage's id is free once its outcome has expired.
func (m *Machine) checksEveryID() bool { return m.log.Level() >= 5 }

func (m *Machine) unsubmittableAtLevel4(seal *wire.Seal) *api.Error {
	for _, submit := range seal.Submissions {
		if err := cmp.Or(m.checkDigest(submit), m.submissions.CheckChild(submit)); err != nil {
			return err
		}
		_, ended := m.find(&wire.Attempt{Workflow: submit.Request.Workflow, Digest: submit.Digest})
		if ended.GetError().GetCode() == api.Error_ID_REUSED {
			return ended.Error
		}
		if id := submit.Request.Workflow; submissions.LooksDerived(id) && (m.submissions.Get(id) != nil || outcome.Final(ended.GetOutcome())) {
			return parentHasCommitted(id)
		}
	}
	return nil
}

// submitsThoughEnded is true at level 4 of an id that looks derived.
func (m *Machine) submitsThoughEnded(workflow string) bool {
	return !m.hasStages() || !m.checksEveryID() && submissions.LooksDerived(workflow)
}

// attemptsAwaitVerdicts is false at level 4, where only the seal of a commit waits for another attempt's intent.
func (m *Machine) attemptsAwaitVerdicts() bool { return m.log.Level() >= 5 }

// failureDropsYeses is false at level 4, where a submission's failure leaves its late yeses to expire.
func (m *Machine) failureDropsYeses() bool { return m.log.Level() >= 5 }

// remembersOperatorsAborts is false at level 4, where an operator's abort cancels a submission at once or never.
func (m *Machine) remembersOperatorsAborts() bool { return m.log.Level() >= 5 }
