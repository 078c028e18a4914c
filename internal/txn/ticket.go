package txn

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
)

// A chain's next repair needs only the value that the repair before it will write. To wait until the log has that seal would put a
// round of consensus, and the applying thread's queue, in every turn. So each repair in a chain has a **ticket**, and the next few
// seals in the row's queue are sent back at once, each with the ticket before its own. A gateway posts what its seal writes under
// its ticket, in the leader's mailbox, where the next one is waiting for it. A turn is then two round trips.
//
// The log relies on none of this. Each of those seals comes back by itself, passes the gate in its order, and is checked by the database.

const (
	// maxTickets is how many repairs of one row may be under way. They must outlast a seal's way through the log, and a miss wastes them all.
	maxTickets = 4
	// ticketWaitUs is how long a gateway waits for each repair ahead of it.
	ticketWaitUs = 50_000
)

// issueTicket follows the claims of any repair.
func (m *Machine) issueTicket(t *attempts.Attempt, seal *wire.Seal, repair *wire.Reply) {
	overwrites := func(a *wire.Access) bool { return a.Chains && claims.Overwrite(seal, a.Base.Resource) != nil }
	if m.passesTurnsEarly() && m.mayChain(t, seal) && m.claims.HasBudget(t) && slices.ContainsFunc(seal.Records, overwrites) {
		repair.Stale.Ticket = m.log.Next()
	}
	m.claims.SetTicket(t, repair.Stale.Ticket)
}

// sendAlong returns the reply to a seal that waits at the gate for repairs in a chain, or nil if it must wait there.
func (m *Machine) sendAlong(t *attempts.Attempt, seal *wire.Seal, o *claims.Blocker) *wire.Reply {
	if !claims.Overwrite(seal, o.Resource).GetChains() || !m.mayChain(t, seal) || seal.LostTicket || m.restingRead(t, seal) != "" {
		return nil
	}
	last, ahead := m.claims.TicketToFollow(t, o.Resource, quickRepairUs)
	if ahead == 0 || ahead >= maxTickets {
		return nil
	}
	repair, _ := m.validate(t, seal)
	repair.Stale.Changing = &wire.Changing{Resource: o.Resource, AfterTicket: last, WithinUs: int64(ahead+1) * ticketWaitUs}
	m.startRepair(t, seal, repair)
	m.claims.FollowTicket(t, last, ahead)
	return repair
}

// callNextInChain follows the start of an intent, whose ticket the first seal in its row's queue may now have.
func (m *Machine) callNextInChain(seal *wire.Seal) {
	for _, a := range seal.Records {
		if a.Chains && m.passesTurnsEarly() {
			m.claims.WakeFirstSeal(a.Base.Resource)
		}
	}
}
