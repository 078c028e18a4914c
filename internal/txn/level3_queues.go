package txn

import (
	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// refusesWithoutCalling is the rule of level 3: a full record or lane aborts a seal, whose workflow tries again when it likes.
func (m *Machine) refusesWithoutCalling() bool { return m.log.Level() < 4 }

const laneBound = "lane "

// sealQueueFull reports whether a newcomer must overwrite a record that has too many repairs queued already.
func (m *Machine) sealQueueFull(t *attempts.Attempt, w *wire.Wait) bool {
	others, limit := m.claims.SealQueue(w)
	return t.Repairs == 0 && limit > 0 && !m.waitingLists.Admits("seals "+w.Resource, t.Id.Workflow, others, limit)
}

// shed refuses new work for a lane that does not keep up. A repair is not new work.
func (m *Machine) shed(t *attempts.Attempt, decider *wire.Decider) *api.Error {
	if decider == nil || decider.Kind != wire.Decider_LANE || t.Repairs > 0 || !m.refusesWithoutCalling() {
		return nil
	}
	err := m.intents.Shed(decider.Service)
	if err != nil {
		m.noteRefusal(laneBound+decider.Service, t.Id.Workflow)
	}
	return err
}

// repairsReadersAtOnce is the rule of level 3, at which a stale reader does not wait for the overwrites that are queued before it.
func (m *Machine) repairsReadersAtOnce() bool { return m.refusesWithoutCalling() }
