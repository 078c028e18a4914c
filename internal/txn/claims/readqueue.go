package claims

import (
	"slices"
	"strings"

	"github.com/google/btree"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
)

// Where models read a record and then overwrite it, all but one of those that read it together must think again. A
// queued read waits before the model thinks instead. It takes an advisory claim, which holds up the queued reads of
// younger attempts until its attempt is decided. It holds up nothing else, so an add to a popular record never waits
// for a model. Validation knows nothing of these claims, so a read may stop waiting at any time.
//
// A read waits only for older attempts, and only while no attempt waits for its own. So it is never part of a deadlock:
//
//	A reads order/1, and claims it         B locks doc/1 with a pending call
//	A calls on doc/1, and waits for B      B reads order/1, and would wait for A until a deadline

// exclusiveReaders is how many holders in a row may leave a record unchanged before its readers are let in together.
// Each further one doubles their number. Otherwise workflows that all consult one record would run one at a time.
const exclusiveReaders = 4

// readQueue is an index of one record's advisory claims, and of the reads that wait for them.
type readQueue struct {
	holders, waiters *btree.BTreeG[Waiter] // by timestamp. A holder has no Wait
}

func readsFirst(a, b Waiter) bool {
	if a.Attempt != b.Attempt || a.Wait == nil {
		return byTimestamp(a, b)
	}
	return a.Before(b)
}

func (c *Table) readQueue(record string) *readQueue {
	q := c.readQueues[record]
	if q == nil {
		q = &readQueue{holders: btree.NewG(16, byTimestamp), waiters: btree.NewG(16, readsFirst)}
		c.readQueues[strings.Clone(record)] = q
	}
	return q
}

// QueueRead returns what a queued read must wait for. If that is nothing, the attempt has its advisory claim.
// From untilUs on the read does not wait, so that a long queue costs repairs and not failures.
func (c *Table) QueueRead(t *attempts.Attempt, record string, untilUs int64) *Blocker {
	if slices.Contains(c.of(t).GetAdvisory(), record) {
		return nil
	}
	c.TakeTimestamp(t)
	q := c.readQueue(record)
	first, others := q.waiters.Min()
	behind := others && first.Attempt.Timestamp < t.Timestamp
	if (behind || c.isFull(record, t)) && c.log.ClockUs < untilUs && !c.Awaited(t) {
		return &Blocker{Resource: record, InReadQueue: true}
	}
	h := c.claimant(t)
	h.Advisory = append(h.Advisory, strings.Clone(record))
	q.holders.ReplaceOrInsert(Waiter{Attempt: t})
	c.countMemory(h, frontier.Bytes(record))
	return nil
}

// isFull reports whether attempts that are older than t have all the claims that a record gives out at once.
func (c *Table) isFull(record string, t *attempts.Attempt) bool {
	readers := c.readers.Get(record).GetReaders()
	room := 1 << (max(readers+1, exclusiveReaders) - exclusiveReaders)
	holders := c.readQueues[record].holders
	if holders.Len() < room {
		return false
	}
	// It is quicker to count the younger holders, of which there are usually none.
	older := holders.Len()
	holders.AscendGreaterOrEqual(Waiter{Attempt: t}, func(Waiter) bool {
		older--
		return older >= room
	})
	return older >= room
}

// FirstReader returns the oldest attempt with an advisory claim on a record for which reads are waiting.
func (c *Table) FirstReader(record string) *attempts.Attempt {
	first, _ := c.readQueues[record].holders.Min()
	return first.Attempt
}

// ReleaseAdvisory ends an attempt's advisory claims. seal is what it has committed, or nil.
func (c *Table) ReleaseAdvisory(t *attempts.Attempt, seal *wire.Seal) {
	if len(c.readQueues) == 0 || len(c.of(t).GetAdvisory()) == 0 {
		return
	}
	h := c.claimant(t)
	for _, name := range h.Advisory {
		row := c.readers.Edit(name)
		if row == nil {
			row = c.readers.Insert(name)
		}
		row.Readers = min(row.Readers+1, exclusiveReaders+2*maxDoublings)
		if changes(seal, name) {
			row.Readers = 0
		}
		c.readQueues[name].holders.Delete(Waiter{Attempt: t})
		c.countMemory(h, -frontier.Bytes(name))
		c.movedReads = append(c.movedReads, name)
	}
	h.Advisory = nil
}

func changes(seal *wire.Seal, name string) bool {
	return slices.ContainsFunc(seal.GetRecords(), func(a *wire.Access) bool {
		return a.Base.Resource == name && slices.ContainsFunc(a.Ops, record.Writes)
	})
}

// WakeNextRead wakes a read that is first in its queue and has room, and reports whether there was one.
// It also forgets the records whose queues have emptied.
func (c *Table) WakeNextRead() bool {
	for len(c.movedReads) > 0 {
		record := c.movedReads[len(c.movedReads)-1]
		c.movedReads = c.movedReads[:len(c.movedReads)-1]
		q := c.readQueues[record]
		if q == nil {
			continue
		}
		first, waits := q.waiters.Min()
		if waits && (!c.isFull(record, first.Attempt) || q.holders.Has(first)) {
			c.Wake(first.Attempt)
			return true
		}
		if !waits && q.holders.Len() == 0 {
			delete(c.readQueues, record)
			if c.readers.Get(record) != nil {
				c.readers.Delete(record)
			}
		}
	}
	return false
}

// TendReadQueues takes their claims from holders that are idle or absent, and wakes the reads that have waited long enough.
func (c *Table) TendReadQueues() {
	var idle []*attempts.Attempt
	for _, q := range c.readQueues {
		if q.waiters.Len() == 0 {
			continue
		}
		q.holders.Ascend(func(holder Waiter) bool {
			if t := holder.Attempt; t.Absent || len(t.Waits) == 0 && t.ActiveUs+c.log.Settings.IdleUs <= c.log.ClockUs {
				idle = append(idle, t)
			}
			return true
		})
		q.waiters.Ascend(func(w Waiter) bool {
			if w.Wait.Command.GetRead().QueueUntilUs <= c.log.ClockUs {
				c.Wake(w.Attempt)
			}
			return true
		})
	}
	slices.SortFunc(idle, attempts.ByBirth)
	for _, t := range idle {
		c.ReleaseAdvisory(t, nil)
	}
}
