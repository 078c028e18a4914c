package claims

import (
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
)

// SetTicket notes the ticket of a repair in a chain (txn/ticket.go), or 0 for any other repair.
func (c *Table) SetTicket(t *attempts.Attempt, ticket uint64) {
	if ticket != 0 || c.of(t).GetTicket() != 0 {
		h := c.claimant(t)
		h.Ticket, h.AfterTicket, h.TicketsAhead = ticket, 0, 0
	}
}

// FollowTicket comes after SetTicket, with what TicketToFollow has returned.
func (c *Table) FollowTicket(t *attempts.Attempt, last uint64, repairs int) {
	if c.of(t).GetTicket() != 0 {
		h := c.claimant(t)
		h.AfterTicket, h.TicketsAhead = last, uint32(repairs)
	}
}

// noteRepair leaves out the turns of the repairs ahead. Otherwise a full row would call those who wait at a quarter of its pace.
func (c *Table) noteRepair(h *claimant, resource string) {
	if h.ClaimedUs != untimed {
		c.resources.NoteRepair(resource, (c.log.ClockUs-h.ClaimedUs)/int64(1+h.TicketsAhead))
	}
}

// NoteMiss counts a verdict that returns an attempt to a chain.
func (c *Table) NoteMiss(t *attempts.Attempt) { c.claimant(t).Misses++ }

// Misses returns that count.
func (c *Table) Misses(t *attempts.Attempt) uint32 { return c.of(t).GetMisses() }

// TicketToFollow returns the last ticket of the repairs that have claimed a row before t, and how many those are. That is 0 unless
// t is next, and each of them is under way and follows the one before it. The first may follow none, if it has taken less than quickUs.
// So a chain that has missed is not made longer, and no add waits for more repairs than it has found.
func (c *Table) TicketToFollow(t *attempts.Attempt, row string, quickUs int64) (last uint64, repairs int) {
	if queue := c.sealQueues[row]; queue != nil {
		if first, _ := queue.Min(); first.Attempt.Timestamp < t.Timestamp {
			return 0, 0
		}
	}
	for timestamp := range c.frontier.Older(frontier.Claim{Timestamp: t.Age(), Resource: row, Mode: frontier.Read}) {
		h := c.byTimestamp[timestamp]
		follows := h.AfterTicket == last
		if repairs == 0 {
			follows = h.AfterTicket != 0 || c.HeldUs(h.attempt) < quickUs
		}
		if h.Ticket == 0 || !follows || h.attempt.Seal() != nil || c.holdsUpMoreThanOverwrites(h.attempt) {
			return 0, 0
		}
		last, repairs = h.Ticket, repairs+1
	}
	return last, repairs
}

// lastWithTicket returns the youngest repair in a chain that has claimed a row before t, or nil. It looks past only a few readers.
func (c *Table) lastWithTicket(t *attempts.Attempt, row string) *attempts.Attempt {
	const mostReaders = 16
	write := frontier.Claim{Timestamp: t.Age(), Resource: row, Mode: frontier.Write}
	for range mostReaders {
		if write.Timestamp = c.frontier.Blocker(write); write.Timestamp == 0 {
			break
		}
		if h := c.byTimestamp[write.Timestamp]; h.Ticket != 0 {
			return h.attempt
		}
	}
	return nil
}

func (c *Table) holdsUpMoreThanOverwrites(t *attempts.Attempt) bool {
	for w := range c.byHolder[t.Born] {
		if !queuesAsOverwrite(w) {
			return true
		}
	}
	return false
}

// WakeFirstSeal wakes the first in a record's queue of overwrites, if it has one.
func (c *Table) WakeFirstSeal(record string) {
	if queue := c.sealQueues[record]; queue != nil {
		first, _ := queue.Min()
		c.Wake(first.Attempt)
	}
}
