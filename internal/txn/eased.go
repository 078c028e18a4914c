package txn

import (
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/submissions"
)

// A submission whose attempts keep being compensated pauses for longer and longer, since nobody can tell when an outage
// ends. But the log can tell when one of its own bounds has room again, and the pause ends then (W10). Otherwise:
//
//	a workflow charges, and a hot record's queue refuses it     it is refunded, 17 times
//	the load goes away                                          it sleeps for another minute on an idle cluster

// These start the names of bounds, beside those that gateways know too.
const (
	writesBound = "writes "
	callsBound  = "calls "
	// deadlockBound stands for a bound when a workflow has lost a deadlock.
	deadlockBound = "deadlock"
)

func (m *Machine) noteRefusal(bound, workflow string) {
	m.submissions.NoteRefusal(bound, workflow)
	m.submissions.NoteObstacle(workflow, m.submissions.Get(workflow).GetGrant(), &wire.Obstacle{Bound: bound})
}

// hasEased reports whether a workflow that a bound has refused has reason to come back.
//
// An outage, or a person who does not answer, can keep the bounds that are named here full for any time. The rest are queues
// of attempts, which all have deadlines. A workflow gets through those in its turn, but only if it keeps coming back.
func (m *Machine) hasEased(bound string) bool {
	if bound == submissions.UntilCalled {
		return false
	}
	if service, ok := strings.CutPrefix(bound, wire.BacklogBound("")); ok {
		return m.dispatch.Owed(service) < m.log.Settings.LimitsOf(service).MaxBacklog && m.rates.RefuseCommit(service, m.log.ClockUs) == nil
	}
	if record, ok := strings.CutPrefix(bound, writesBound); ok {
		r := m.resources.Get(record)
		return r == nil || r.Owed < maxOwedRefusableWrites
	}
	if service, ok := strings.CutPrefix(bound, callsBound); ok {
		return m.outbox.MayCall(service)
	}
	return bound != wire.ApprovalBound || uint64(m.approvals.Len()) < uint64(m.log.Settings.MaxApprovals)
}
