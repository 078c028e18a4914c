package claims

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/resources"
)

// Blocker is why a command has no reply yet.
type Blocker struct {
	Resource       string
	Holder         *attempts.Attempt           // nil when it waits for a service
	Holders        iter.Seq[*attempts.Attempt] // unless nil, all whose pending calls are in the way, of which Holder is the oldest
	AtGate         bool                        // for the holder's claim, and not for its pending call
	ForAnswers     bool                        // Resource is an account, and only the answers to requests in flight are needed
	InServiceQueue bool                        // Resource is a service
	InReadQueue    bool                        // for the advisory claims on the record that Resource names
	InOverflow     bool                        // as in wire.Wait
	Need           *int64                      // it waits in the queue of the account that Resource names, for this balance
	Reconciliation uint64                      // as in wire.Wait
	Behind, Urgent bool                        // as in wire.Wait
}

// Waiter is a command that waits, with its attempt.
type Waiter struct {
	Attempt *attempts.Attempt
	Wait    *wire.Wait
}

// Before orders waiters by the births of their attempts.
func (a Waiter) Before(b Waiter) bool {
	return cmp.Or(
		attempts.ByBirth(a.Attempt, b.Attempt),
		cmp.Compare(a.Wait.Gateway, b.Wait.Gateway),
		cmp.Compare(a.Wait.Command.Id, b.Wait.Command.Id),
	) < 0
}

// waits is an index of the attempts' Waits. No set or queue in it is empty.
type waits struct {
	// A wait that is not in a service's queue is in one of these.
	byHolder         waitSets[uint64]
	byReconciliation waitSets[uint64]
	byResource       waitSets[string]
	followers        waitSets[string] // by resource too, but nothing wakes these all at once
	forVerdicts      []Waiter         // see ForVerdict

	byCaller       waitSets[string]                 // snapshots' reads that name a holder, by the workflows that wait for them
	serviceQueues  map[string]*btree.BTreeG[queued] // by service
	queuedServices []string                         // their keys in order, which every command goes through
	sealQueues     map[string]*btree.BTreeG[Waiter] // by record
	queued         map[uint64]int                   // by gateway: see Queued
	lockWaits      int                              // the waits for another attempt's pending call

	verdict Blocker // as last returned

	// Empty between commands.
	woken, stale runQueue
	moved        []string // records whose seal queues have lost a member
	movedReads   []string // and those whose read queues have
}

func newWaits() waits {
	return waits{
		byHolder: waitSets[uint64]{}, byReconciliation: waitSets[uint64]{}, byResource: waitSets[string]{}, followers: waitSets[string]{},
		serviceQueues: map[string]*btree.BTreeG[queued]{}, sealQueues: map[string]*btree.BTreeG[Waiter]{}, queued: map[uint64]int{},
		byCaller: waitSets[string]{},
	}
}

type waitSets[K comparable] map[K]map[*wire.Wait]*attempts.Attempt

// update adds a wait if n is positive, and otherwise removes it.
func (s waitSets[K]) update(key K, t *attempts.Attempt, w *wire.Wait, n int) {
	if n > 0 {
		if s[key] == nil {
			s[key] = map[*wire.Wait]*attempts.Attempt{}
		}
		s[key][w] = t
		return
	}
	delete(s[key], w)
	if len(s[key]) == 0 {
		delete(s, key)
	}
}

// Enqueue makes one of an attempt's Waits wait for a blocker. The wait must have its own copy of its command.
// If it then names a holder, the caller looks for a Deadlock.
func (c *Table) Enqueue(t *attempts.Attempt, w *wire.Wait, o *Blocker) {
	cluster.Assert(w.Kept, "a command that waits does not borrow from its entry")
	w.Resource, w.AtGate, w.InServiceQueue = o.Resource, o.AtGate, o.InServiceQueue
	if o != &c.verdict {
		w.Resource = strings.Clone(o.Resource)
	}
	w.Need, w.Behind, w.Urgent, w.Reconciliation = o.Need, o.Behind, o.Urgent, o.Reconciliation
	w.InReadQueue, w.InOverflow = o.InReadQueue, o.InOverflow
	w.ForEverything = o.AtGate && o.Holder != nil && c.claimsEverything(o.Holder)
	if o.Holder != nil && !c.mayFollow(t, w) {
		w.Holder = o.Holder.Born
		if slices.ContainsFunc(o.Holder.Waits, Follows) {
			c.Wake(o.Holder) // to name its own holder
		}
	}
	c.index(t, w)
}

func (c *Table) index(t *attempts.Attempt, w *wire.Wait) {
	if w.InServiceQueue {
		c.joinServiceQueue(t, w)
		return
	}
	if queuesAsOverwrite(w) {
		c.joinSealQueue(t, w)
	}
	if w.InReadQueue {
		c.readQueue(w.Resource).waiters.ReplaceOrInsert(Waiter{t, w})
	}
	c.count(t, w, +1)
}

// Dequeue takes a wait out of every queue, because it is about to be tried again or answered.
func (c *Table) Dequeue(t *attempts.Attempt, w *wire.Wait) {
	if !w.Kept {
		return // it has just arrived
	}
	if w.InServiceQueue {
		c.leaveServiceQueue(t, w)
	}
	if queuesAsOverwrite(w) {
		c.leaveSealQueue(t, w)
	}
	if w.InReadQueue {
		c.readQueues[w.Resource].waiters.Delete(Waiter{t, w})
		c.movedReads = append(c.movedReads, w.Resource)
	}
	c.count(t, w, -1)
	w.Holder, w.Resource, w.AtGate, w.InServiceQueue, w.InReadQueue = 0, "", false, false, false
	w.Need, w.Behind, w.Urgent, w.Reconciliation, w.ForEverything, w.InOverflow = nil, false, false, 0, false, false
}

func (c *Table) count(t *attempts.Attempt, w *wire.Wait, n int) {
	switch {
	case isForVerdict(w):
		c.countForVerdict(t, w, n)
	case w.Holder != 0:
		c.byHolder.update(w.Holder, t, w, n)
		if caller := w.Command.GetOpaqueRead().GetCaller(); caller != nil {
			c.byCaller.update(caller.Workflow, t, w, n)
		}
	case w.Reconciliation != 0:
		c.byReconciliation.update(w.Reconciliation, t, w, n)
	case Follows(w):
		c.followers.update(w.Resource, t, w, n)
	default:
		c.byResource.update(w.Resource, t, w, n)
	}
	if w.Holder != 0 && !w.AtGate {
		c.lockWaits += n
	}
	if (w.AtGate || w.Need != nil || w.InReadQueue || w.InOverflow) && !w.ForEverything {
		c.queued[w.Gateway] += n
		if c.queued[w.Gateway] == 0 {
			delete(c.queued, w.Gateway)
		}
	}
}

// Queued counts a gateway's waits that admission control leaves out, because newcomers who need other resources can
// pass them. Nobody can pass a claim on everything. If those waits were left out, claims = "begin" would refuse no flood.
func (c *Table) Queued(gateway uint64) int { return c.queued[gateway] }

// Awaited reports whether some wait names t as its holder.
func (c *Table) Awaited(t *attempts.Attempt) bool { return len(c.byHolder[t.Born]) > 0 }

// AwaitedOn returns the resources of those waits.
func (c *Table) AwaitedOn(t *attempts.Attempt) (resources []string) {
	for w := range c.byHolder[t.Born] {
		resources = append(resources, w.Resource)
	}
	slices.Sort(resources)
	return slices.Compact(resources)
}

// WakeWaitersFor wakes the waits that name an attempt as their holder.
func (c *Table) WakeWaitersFor(t *attempts.Attempt) { c.wakeAll(c.byHolder[t.Born]) }

// Holders returns, oldest first, the chosen attempts that some wait names.
func (c *Table) Holders(chosen func(*attempts.Attempt) bool) (holders []*attempts.Attempt) {
	for born := range c.byHolder {
		if t := c.attempts.BornAt(born); t != nil && chosen(t) {
			holders = append(holders, t)
		}
	}
	slices.SortFunc(holders, attempts.ByBirth)
	return holders
}

// WakeWaitersOn wakes the waits for a resource, and for those above it, that name no holder.
func (c *Table) WakeWaitersOn(r *resources.Row) {
	if r == nil || len(c.byResource) == 0 {
		return
	}
	c.wakeAll(c.byResource[r.Name])
	if r.SummedUp() {
		for name := range frontier.Above(r.Name) {
			c.wakeAll(c.byResource[name])
		}
	}
}

// AnyWaitsOnName reports whether WakeWaitersOnName may have somebody to wake.
func (c *Table) AnyWaitsOnName() bool { return len(c.byResource) > 0 }

// WakeWaitersOnName is WakeWaitersOn for a resource that has no row, such as an ordering key.
func (c *Table) WakeWaitersOnName(resource string) { c.wakeAll(c.byResource[resource]) }

// WakeChosenWaitersOnName is WakeWaitersOnName for some of the attempts.
func (c *Table) WakeChosenWaitersOnName(resource string, chosen func(*attempts.Attempt) bool) {
	for _, t := range c.byResource[resource] {
		if chosen(t) {
			c.Wake(t)
		}
	}
}

// WakeWaitersOf wakes the waits for the reconciliation that started at a position.
func (c *Table) WakeWaitersOf(reconciliation uint64) { c.wakeAll(c.byReconciliation[reconciliation]) }

func (c *Table) wakeAll(waits map[*wire.Wait]*attempts.Attempt) {
	if len(waits) == 0 {
		return
	}
	for _, t := range waits {
		c.Wake(t)
	}
}

// Waiting yields, in no order, the waits that are not in a service's queue.
func (c *Table) Waiting() iter.Seq2[*wire.Wait, *attempts.Attempt] {
	return func(yield func(*wire.Wait, *attempts.Attempt) bool) {
		for _, w := range c.forVerdicts {
			if !yield(w.Wait, w.Attempt) {
				return
			}
		}
		_ = c.byHolder.each(yield) && c.byReconciliation.each(yield) && c.byResource.each(yield) && c.followers.each(yield)
	}
}

func (s waitSets[K]) each(yield func(*wire.Wait, *attempts.Attempt) bool) bool {
	for _, waits := range s {
		for w, t := range waits {
			if !yield(w, t) {
				return false
			}
		}
	}
	return true
}

// Empty reports whether nothing is claimed and nobody waits.
func (c *Table) Empty() bool {
	return c.frontier.Empty() && c.rows.Len()+len(c.byTimestamp)+c.budgets.Len()+len(c.byHolder)+len(c.byReconciliation)+
		len(c.byResource)+len(c.forVerdicts)+len(c.followers)+len(c.serviceQueues)+len(c.sealQueues)+len(c.queued)+c.lockWaits+
		len(c.readQueues)+c.readers.Len() == 0
}
