package txn

import (
	"slices"
	"strconv"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// A reversible call keeps its slot of its service's concurrency until it is answered. So the calls that cannot
// leave yet get only half of the slots. The rest wait in side queues, which have one cause each. Otherwise:
//
//	sixty calls for one account wait for its rate, in all sixteen slots     a call for an idle account waits for most of a minute
//	a gateway loses its route to the service, and its calls do the same     no other gateway gets a call through

// sideQueues starts the names of those queues.
const sideQueues = "(calls) "

func sideQueuesOf(service string) string { return sideQueues + service + " " }

// sideQueue returns the one that a call must join, or "".
func (m *Machine) sideQueue(t *attempts.Attempt, gateway uint64, logCall *wire.LogCall) string {
	service := logCall.PendingCall.Service
	hasHalf := m.outbox.CallsHaveHalf(service)
	if hasHalf && m.outbox.CutOffHaveHalf(gateway, service) {
		return sideQueuesOf(service) + "from gateway " + strconv.FormatUint(gateway, 16)
	}
	if logCall.RateKey == nil {
		return ""
	}
	key, busy := m.rates.BusyKey(service, *logCall.RateKey, m.log.ClockUs)
	queue := sideQueuesOf(service) + "with key " + strconv.FormatUint(key, 16)
	if first := m.claims.FirstInServiceQueue(queue); hasHalf && busy || first != nil && first.Born < t.Born {
		return queue
	}
	return ""
}

// refuseInSideQueue gives each side queue the bound of its service's own.
func (m *Machine) refuseInSideQueue(t *attempts.Attempt, queue, service string) *api.Error {
	length, _ := m.claims.ServiceQueue(queue)
	if _, limit := m.claims.ServiceQueue(service); m.waitingLists.Admits(queue, t.Id.Workflow, length, limit) {
		return nil
	}
	return api.Errorf(api.Error_OVERLOADED, "service %s has a full queue of calls that wait for the same key's rate, or whose gateway cannot reach it", service)
}

// sideQueueMoves reports whether the first in a side queue is the oldest of all who could now take one of its service's slots.
func (m *Machine) sideQueueMoves(queue string) bool {
	first, service, free := m.firstInSideQueue(queue)
	if !free || !m.outbox.MayCall(service) {
		return false
	}
	for other := range m.claims.ServiceQueuesFrom(sideQueuesOf(service)) {
		if rival, _, free := m.firstInSideQueue(other); free && rival.Born < first.Born {
			return false
		}
	}
	rival := m.claims.FirstInServiceQueue(service)
	return rival == nil || rival.Born >= first.Born
}

// firstInSideQueue also says whether that attempt's call is free to leave the queue.
func (m *Machine) firstInSideQueue(queue string) (t *attempts.Attempt, service string, free bool) {
	t = m.claims.FirstInServiceQueue(queue)
	w := t.Waits[slices.IndexFunc(t.Waits, func(w *wire.Wait) bool { return w.InServiceQueue && w.Resource == queue })]
	logCall := w.Command.GetLogCall()
	return t, logCall.PendingCall.Service, m.sideQueue(t, w.Gateway, logCall) != queue
}
