package txn

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/record"
	"sluice/internal/txn/resources"
)

// tellWatchers takes a seal whose changes are about to be made. Packages traces and accounts watch answers that it may change,
// and package approvals watches resources that rest.
func (m *Machine) tellWatchers(t *attempts.Attempt, seal *wire.Seal) {
	m.tellCovers(t, seal)
	if !m.traces.KnowsAnswers() && !m.accounts.Watches() && !m.approvals.AnyResting() {
		return
	}
	var changed []string
	for _, id := range seal.PendingCalls {
		changed = append(changed, t.PendingCall(id).Resources...)
	}
	for _, held := range seal.Held {
		changed = append(changed, held.Resources...)
	}
	for _, a := range seal.Records {
		if !slices.ContainsFunc(a.Ops, record.Writes) {
			continue
		}
		changed = append(append(changed, a.Base.Resource), a.IndexKeys...)
		if a.Embedded && m.accounts.Watches() { // a blind write does not name the keys that its record leaves
			changed = append(changed, m.embedded.IndexKeys(a.Base.Resource)...)
		}
	}
	for _, resource := range changed {
		m.traces.Changed(resource)
		m.approvals.NoteChange(t, resource)
		m.accounts.BeforeChange(resource, m.holdsNow)
	}
}

// holdsNow reports whether a watched answer is known to be true. The log has no copy of an exact or an opaque one.
func (m *Machine) holdsNow(w *wire.Watched) bool {
	if w.Search != nil {
		return m.embedded.StillFinds(w.Search)
	}
	return w.Bounds != nil && resources.StillValid(w.Bounds, m.resources.Latest(w.Bounds))
}

// askForOvertakenBalances takes the repair of a seal that is otherwise valid, and reports whether it has found any.
func (m *Machine) askForOvertakenBalances(t *attempts.Attempt, repair *wire.Reply) (found bool) {
	for i, b := range repair.Bases {
		if m.accounts.Watches() && m.accounts.Overtaken(t, b.Resource) {
			repair.Bases[i], found = m.resources.AskService(b.Resource), true
		}
	}
	return found
}
