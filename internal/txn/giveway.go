package txn

import (
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/intents"
	"sluice/internal/txn/overflow"
)

// A submitted workflow that meets a service which does not answer, or another program's lock, gives its worker's slot up (W32).
// It gets a place in that obstacle's overflow, as it would in a halted lane's. The log cannot see such an obstacle go.
// So the overflow calls one workflow now and then, and ever more while none gives way again.

const (
	// obstacleOverflow starts the name of an obstacle's overflow.
	obstacleOverflow = "(blocked by) "
	// calleeObstacle starts that of a service whose deciding calls fail. The log sees those itself.
	calleeObstacle = "service "
	// An obstacle counts as halted for so long after a workflow has met it.
	obstacleLastsUs = 2_000_000
)

// giveWay aborts an attempt, and reports true, unless its workflow would lose too much by that: a person's word, or its reversible calls once more.
func (m *Machine) giveWay(t *attempts.Attempt, g *wire.GiveWay) bool {
	row, queue := m.submissions.Holds(t.Id.Workflow, t.Id.Grant), obstacleOverflow+g.To
	if row == nil {
		return false
	}
	hasCalls := len(t.PendingCalls) > 0
	if row.Attempt != 0 || row.Branches > 1 || t.HasIntent || t.Seal().GetAsk() != nil || hasCalls && m.overflow.WasUndone(row.Workflow) ||
		!m.overflow.Join(queue, row.Workflow) {
		m.overflow.NoteBusy(queue)
		return false
	}
	if hasCalls {
		m.overflow.NoteUndone(row.Workflow)
	}
	m.overflow.NoteBusy(queue)
	m.submissions.NoteHalted(row.Workflow, queue)
	m.abort(t, api.Errorf(api.Error_OVERLOADED, "%s, so it waits without a worker", g.Reason))
	return true
}

// givesWayToCallee takes a valid seal, which may need a deciding call of a service that is failing.
func (m *Machine) givesWayToCallee(t *attempts.Attempt, seal *wire.Seal) bool {
	service := intents.CalleeOf(seal)
	return service != "" && m.intents.SparesCallee(service) &&
		m.giveWay(t, &wire.GiveWay{To: calleeObstacle + service, Reason: "service " + service + " has stopped answering"})
}

func (m *Machine) paceOfObstacle(obstacle string) overflow.Pace {
	service, isCallee := strings.CutPrefix(obstacle, calleeObstacle)
	pace := overflow.Pace{Unseen: true, Halted: isCallee && m.intents.SparesCallee(service)}
	pace.Starts, pace.HasRoom = m.submissions.Spare()
	return pace
}

func (m owner) IsHalted(queue string) bool {
	if strings.HasPrefix(queue, obstacleOverflow) {
		return m.overflow.WasBusyWithin(queue, obstacleLastsUs)
	}
	return m.paceOf(queue).Halted
}
