package txn

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/submissions"
)

// logQueue is where the first seals of submitted workflows wait while the leader's machine lags (W33). See window/seals.go.
const logQueue = "(room in the log)"

// awaitLog returns the queue that a seal which has just arrived must join, or nil. One that others may wait for does not.
func (m *Machine) awaitLog(t *attempts.Attempt, seal *wire.Seal) *claims.Blocker {
	if t.Id.Grant == 0 || t.Repairs > 0 || seal.Ask != nil || seal.Decider.GetKind() != wire.Decider_LANE || m.logHasRoom() {
		return nil
	}
	if crowded, _ := m.claims.MostCrowded(seal); crowded != "" || m.claims.Awaited(t) {
		return nil
	}
	return &claims.Blocker{Resource: logQueue, InServiceQueue: true}
}

func (m *Machine) logHasRoom() bool {
	return m.submissions.HasRoomForSeal(m.intents.CountMoving)
}

// pace moves the windows on. It is part of each sweep.
func (m *Machine) pace(lagUs int64) {
	queues := submissions.Queues{ElapsedUs: m.log.ClockUs - m.log.SweptUs, LagUs: lagUs, Lanes: m.movingLanes()}
	held, _ := m.claims.ServiceQueue(logQueue)
	queues.SealsHeld, queues.Intents = int(held), m.intents.CountMoving()
	if lagUs > 0 || held > 0 {
		queues.DirectIntents = m.intents.CountDirect()
	}
	m.submissions.Pace(queues)
}
