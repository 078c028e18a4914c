package claims

import (
	"github.com/google/btree"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
)

// Seals that wait at the gate to overwrite a record that they read take turns, by timestamp.
//
// Whichever goes next makes all the others stale. To wake them all at each hand-over
// would make it the slower the longer the queue is, so a queue that had once grown
// would never shrink again. So only the oldest need name a holder and be woken by
// it. The rest follow: whatever blocks the oldest blocks them too.

func byTimestamp(a, b Waiter) bool { return a.Attempt.Timestamp < b.Attempt.Timestamp }

func queuesAsOverwrite(w *wire.Wait) bool {
	return w.AtGate && Overwrite(w.Command.GetSeal(), w.Resource) != nil
}

// Overwrite returns a seal's access to a record if it has read that exactly and changes it, and otherwise nil.
func Overwrite(seal *wire.Seal, resource string) *wire.Access {
	for _, a := range seal.GetRecords() {
		if a.Base.Resource == resource && overwrites(a) {
			return a
		}
	}
	return nil
}

func overwrites(a *wire.Access) bool { return record.Exact(a.Ops) && ModeOf(a) == frontier.Write }

// ReleaseOverwritten is Release for the decided records that a seal overwrites.
func (c *Table) ReleaseOverwritten(t *attempts.Attempt, seal *wire.Seal) {
	for _, a := range seal.Records {
		if h := c.rows.Get(t.Born); a.Decided && overwrites(a) && h.find(&h.Claims, a.Base.Resource, frontier.Read) != nil {
			c.noteRepair(h, a.Base.Resource)
			c.Drop(t, a.Base.Resource)
		}
	}
}

// MostCrowded returns, of the decided records that a seal overwrites, the one with the longest queue, and its length.
// It returns "" if none has a queue.
func (c *Table) MostCrowded(seal *wire.Seal) (resource string, seals int) {
	if len(c.sealQueues) == 0 {
		return "", 0
	}
	for _, a := range seal.Records {
		if !a.Decided || !overwrites(a) {
			continue
		}
		if queue := c.sealQueues[a.Base.Resource]; queue != nil && queue.Len() > seals {
			resource, seals = a.Base.Resource, queue.Len()
		}
	}
	return resource, seals
}

// AwaitOverwrites returns what a stale seal waits for if it only reads a record that older seals are queued to overwrite, or are being
// repaired in a chain to. Each of those would make its repair stale again.
func (c *Table) AwaitOverwrites(t *attempts.Attempt, seal *wire.Seal) *Blocker {
	for _, a := range seal.Records {
		if !record.Exact(a.Ops) || overwrites(a) {
			continue
		}
		var last *attempts.Attempt
		if a.Chains {
			last = c.lastWithTicket(t, a.Base.Resource)
		}
		if queue := c.sealQueues[a.Base.Resource]; queue != nil {
			queue.DescendLessOrEqual(Waiter{Attempt: t}, func(queued Waiter) bool {
				if last == nil || queued.Attempt.Timestamp > last.Timestamp {
					last = queued.Attempt
				}
				return false
			})
		}
		if last != nil {
			c.Claim(t, a.Base.Resource, frontier.Read)
			return &Blocker{Resource: a.Base.Resource, Holder: last, AtGate: true}
		}
	}
	return nil
}

// Follows reports whether a wait is for the seals, the debits or the reads before it, and so names no holder.
func Follows(w *wire.Wait) bool { return w.AtGate && w.Holder == 0 || w.Behind || w.InReadQueue }

// mayFollow is false for an attempt that another waits for. It could be part of a
// deadlock, and those are found by the holders that waits name.
func (c *Table) mayFollow(t *attempts.Attempt, w *wire.Wait) bool {
	queue := c.sealQueues[w.Resource]
	if queue == nil || !queuesAsOverwrite(w) || c.Awaited(t) {
		return false
	}
	first, _ := queue.Min()
	return first.Attempt.Timestamp < t.Timestamp
}

func (c *Table) joinSealQueue(t *attempts.Attempt, w *wire.Wait) {
	if c.sealQueues[w.Resource] == nil {
		c.sealQueues[w.Resource] = btree.NewG(16, byTimestamp)
	}
	c.sealQueues[w.Resource].ReplaceOrInsert(Waiter{t, w})
}

func (c *Table) leaveSealQueue(t *attempts.Attempt, w *wire.Wait) {
	queue := c.sealQueues[w.Resource]
	queue.Delete(Waiter{t, w})
	if queue.Len() == 0 {
		delete(c.sealQueues, w.Resource)
	} else {
		c.moved = append(c.moved, w.Resource)
	}
}

// WakeNextSeal wakes a follower that has nobody left to follow, and reports whether there was one.
func (c *Table) WakeNextSeal() bool {
	for len(c.moved) > 0 {
		queue := c.sealQueues[c.moved[len(c.moved)-1]]
		c.moved = c.moved[:len(c.moved)-1]
		if queue == nil {
			continue
		}
		if first, _ := queue.Min(); Follows(first.Wait) {
			c.Wake(first.Attempt)
			return true
		}
	}
	return false
}

// SealQueue returns how many others are in the queue that a seal has joined, and how many
// repairs its record can do in reasonable time. limit is 0 if the seal is in no queue, or that is not known.
func (c *Table) SealQueue(w *wire.Wait) (others, limit uint64) {
	if !queuesAsOverwrite(w) {
		return 0, 0
	}
	repairUs, known := c.resources.RepairTime(w.Resource)
	if !known {
		return 0, 0
	}
	return uint64(c.sealQueues[w.Resource].Len() - 1), uint64(1 + c.log.Settings.QueueUs/max(1, repairUs))
}

// Pace returns how long a newcomer to a record's queue can expect to wait, and how long one repair takes. Both are 0 if that is not known.
func (c *Table) Pace(record string) (waitUs, turnUs int64) {
	turnUs, _ = c.resources.RepairTime(record)
	if queue := c.sealQueues[record]; queue != nil {
		waitUs = int64(queue.Len()) * turnUs
	}
	return waitUs, turnUs
}
