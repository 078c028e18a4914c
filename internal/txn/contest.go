package txn

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/frontier"
)

// Entries on an account commute, but not if their attempts also make an opaque read of that account:
//
//	A debits account/9                            B debits account/9
//	A lists its entries, and waits for B's debit  B lists its entries, and waits for A's debit
//
// No configuration declares this, so the log learns it: from a deadlock, or from a seal whose pending calls were undone
// while it waited for approval. The resource is then the attempt's contested resource, or that of its id's next
// attempt (P5). Such an attempt waits to have the resource to itself before it makes its first pending call.
//
// The attempt waits only while it has no pending call, so this wait never gives anyone more to undo.

// queuesFor reports whether an attempt has yet to start its turn on a resource.
func queuesFor(t *attempts.Attempt, resource string) bool {
	return t.Contested != "" && len(t.PendingCalls) == 0 && frontier.Overlap(t.Contested, resource)
}

// changesAndReads returns an account that has one of the attempt's entries and one of the seal's opaque reads, or "".
func changesAndReads(t *attempts.Attempt, seal *wire.Seal) string {
	for _, p := range t.PendingCalls {
		for _, opaqueRead := range seal.OpaqueReads {
			if p.Account && slices.ContainsFunc(opaqueRead.Resources, func(r string) bool { return frontier.Overlap(r, p.Resources[0]) }) {
				return strings.Clone(p.Resources[0])
			}
		}
	}
	return ""
}

// contestedBlocker returns an attempt that the first pending call must wait for, whatever resource that is on. An older
// timestamp, such as an attempt has after its yes, puts it at the head of the queue but not in another's turn.
func (m *Machine) contestedBlocker(t *attempts.Attempt) *claims.Blocker {
	if !queuesFor(t, t.Contested) {
		return nil
	}
	if o := m.claims.Blocker(t, t.Contested, frontier.LogCall); o != nil {
		m.claims.TakeTimestamp(t)
		return o
	}
	m.resources.Watch(t.Contested)
	o := m.holder(t, t.Contested, nil)
	if o != nil {
		m.claims.ClaimQuiet(t, []string{t.Contested})
	}
	return o
}

// contestedReadBlocker returns an attempt that an opaque read must let go first. What it saw
// sooner would be stale by its own turn, and it would need a second.
func (m *Machine) contestedReadBlocker(t *attempts.Attempt, resource string) *claims.Blocker {
	if !queuesFor(t, resource) {
		return nil
	}
	return m.claims.Blocker(t, resource, frontier.LogCall)
}

// readsTooSoon is contestedReadBlocker for an opaque read that is not logged, whose attempt may not be open yet.
func (m *Machine) readsTooSoon(t *attempts.Attempt, opaqueRead *wire.OpaqueRead) bool {
	return opaqueRead.Since == 0 && slices.ContainsFunc(opaqueRead.Resources, func(resource string) bool {
		if t != nil {
			return m.contestedReadBlocker(t, resource) != nil
		}
		if m.claims.Blocker(nil, resource, frontier.LogCall) == nil {
			return false
		}
		retryState := m.dispatch.RetryState(opaqueRead.Attempt.GetWorkflow())
		return retryState.GetResource() != "" && frontier.Overlap(retryState.Resource, resource)
	})
}
