package txn

import (
	"maps"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/resources"
)

// An opaque resource has no measured turn, so its queue is judged by how long its calls have waited (P17). Otherwise:
//
//	500 workflows each need one resource for a second     most of them wait until their deadlines, which is a final error
//	the last to get it have no time left to use it        they are undone, and the others wait for that too

// leastCrowd calls must be waiting in one collection. Fewer wait for a holder, and not for each other.
const leastCrowd = 8

// thinCrowds turns away the first reversible calls that have waited in a crowd for half of their attempts' time. They have nothing to undo.
// Their ids are called back as from an obstacle, once nobody there has waited for repair_queue. It looks at every wait, so it is done only once a second.
//
// A scope is a place in an order, which its attempt would lose. So is what the loser of a deadlock has inherited.
func (m *Machine) thinCrowds() {
	if m.keepsCrowds() {
		return
	}
	crowds := map[string][]*attempts.Attempt{}
	for w, t := range m.claims.Waiting() {
		if isFirstCall(t, w) && !m.claims.HasScope(t) && m.log.ClockUs-w.SinceUs > m.log.Settings.QueueUs {
			collection := resources.Root(w.Command.GetLogCall().PendingCall.Resources[0])
			crowds[collection] = append(crowds[collection], t)
		}
	}
	for _, collection := range slices.Sorted(maps.Keys(crowds)) {
		queue := obstacleOverflow + "the other workflows that use " + collection
		if len(crowds[collection]) < leastCrowd && !m.overflow.Awaits(queue) {
			continue
		}
		for _, t := range slices.SortedFunc(slices.Values(crowds[collection]), attempts.ByBirth) {
			if m.hasWaitedInCrowd(t, t.Waits[0]) {
				m.turnAway(t, queue)
			}
		}
		m.overflow.NoteBusy(queue)
	}
}

// hasWaitedInCrowd gives a direct workflow that has been called back half of its time, however long that is. Otherwise:
//
//	twenty workflows with an hour's time each need a resource for a minute     each is turned away every 30 s, and soon has no attempt left
func (m *Machine) hasWaitedInCrowd(t *attempts.Attempt, w *wire.Wait) bool {
	if t.Id.Grant == 0 && m.overflow.IsCalled(t.Id.Workflow) {
		return m.log.ClockUs-w.SinceUs >= (t.Id.DeadlineUs-w.SinceUs)/2
	}
	return m.hasWaitedEnough(t, w)
}

func isFirstCall(t *attempts.Attempt, w *wire.Wait) bool {
	call := w.Command.GetLogCall().GetPendingCall()
	return len(call.GetResources()) > 0 && !call.Account && len(t.Waits) == 1 && len(t.PendingCalls) == 0 && t.Repairs == 0 && !w.InOverflow && !t.HasIntent
}
