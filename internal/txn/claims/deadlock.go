package claims

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
)

// Deadlock returns the attempts of a cycle that t closes by waiting for o, or nil. The caller breaks that, and asks again.
//
//	A locks doc/1 with a pending call      B locks doc/2 with a pending call
//	A calls on doc/2, and waits for B      B calls on doc/1, and would wait for A until a deadline
func (c *Table) Deadlock(t *attempts.Attempt, o *Blocker) []*attempts.Attempt {
	// Waits at the gate all point from younger to older, so alone they close no cycle. An intent waits for no attempt.
	if c.lockWaits == 0 || o.Holder == t || o.Holder.HasIntent || t.Decided || o.Holder.Decided {
		return nil
	}
	cycle := c.path(o.Holder, t, map[*attempts.Attempt]bool{})
	if cycle == nil && !o.AtGate && c.outranks(t, o.Holder) {
		cycle = []*attempts.Attempt{t, o.Holder}
	}
	return cycle
}

// maxStandBacks bounds the work of one command, whatever waits for the reader.
const maxStandBacks = 32

// MayStandBack reports whether an attempt holds nothing but the claims of a read that it waits to make.
// One that reads just what another in the cycle waits to write does not stand back, since those learn from a deadlock to take turns (P5).
func (c *Table) MayStandBack(t *attempts.Attempt, cycle []*attempts.Attempt) bool {
	writesTheSame := func(other *attempts.Attempt) bool {
		return other != t && slices.Equal(t.Waits[0].Command.GetOpaqueRead().Resources, []string{contestedBy(other)})
	}
	onlyWaitsToRead := len(t.Waits) == 1 && t.Waits[0].Command.GetOpaqueRead() != nil && t.Repairs == 0 && len(t.PendingCalls) == 0
	return onlyWaitsToRead && !slices.ContainsFunc(cycle, writesTheSame) && !c.HasScope(t) && len(c.of(t).GetAdvisory()) == 0 && c.of(t).GetOverruns() < maxStandBacks && c.readersStandBack()
}

// StandBack breaks a deadlock at no cost in work: such a reader claims again, behind all who wait now. Later newcomers still wait for it. Otherwise:
//
//	a report claims the orders and the accounts, and waits for A's order     A wants to charge an account, and is undone as the younger
func (c *Table) StandBack(t *attempts.Attempt) {
	t.Edit()
	c.Dequeue(t, t.Waits[0])
	c.Overrun(t) // so its next claims last longer, as they must for those that it lets in
	h := c.claimant(t)
	delete(c.byTimestamp, t.Age())
	t.Timestamp = c.log.Next()
	c.byTimestamp[t.Age()] = h
	c.Wake(t)
}

// Victim returns the youngest attempt of a deadlock over o, and what that attempt must leave to the next one of its id.
func Victim(cycle []*attempts.Attempt, o *Blocker) (*attempts.Attempt, *wire.RetryState) {
	victim := slices.MaxFunc(cycle, bySeniority)
	retryState := &wire.RetryState{Since: victim.Seniority(), Resource: strings.Clone(cmp.Or(contestedBy(victim), o.Resource))}
	if slices.ContainsFunc(cycle, awaitsFunds) {
		retryState.Resource = "" // Thousands may lose when two accounts run dry, and they cannot each have one to itself.
	}
	return victim, retryState
}

// Inherit gives a new attempt the retry state of its id, which is mostly left by a deadlock that it has just lost.
//
// As a newcomer it would be the youngest again, and could lose for ever. And where all
// make an entry on an account and then read it opaquely, each wave would have one winner and undo the
// rest. So it keeps its age, and queues for what it lost before it holds anything.
func (c *Table) Inherit(t *attempts.Attempt, scope []string, retryState *wire.RetryState) {
	if retryState == nil {
		return
	}
	t.Since, t.Contested = retryState.Since, retryState.Resource
	c.ClaimScope(t, scope)
	c.TakeTimestamp(t)
	if retryState.Resource != "" {
		c.addToScope(t, retryState.Resource, frontier.OpaqueRead)
	}
}

func bySeniority(a, b *attempts.Attempt) int {
	return cmp.Or(cmp.Compare(a.Seniority(), b.Seniority()), attempts.ByBirth(a, b))
}

// contestedBy returns a resource on which t waits for another attempt, if there is one.
func contestedBy(t *attempts.Attempt) string {
	for _, w := range t.Waits {
		if w.Holder != 0 && w.Holder != t.Born {
			return w.Resource
		}
	}
	return ""
}

func awaitsFunds(t *attempts.Attempt) bool {
	return slices.ContainsFunc(t.Waits, func(w *wire.Wait) bool { return w.Need != nil })
}

// outranks reports whether t's scope will stop another attempt at the gate because of its
// pending calls. If t waits for that attempt, they are in a deadlock that has merely not closed
// yet, and sitting it out lets the next wave of holders in behind.
func (c *Table) outranks(t, other *attempts.Attempt) bool {
	return t.Age() < other.Age() && slices.ContainsFunc(c.of(t).GetScope(), func(claim *wire.Claim) bool {
		return frontier.Mode(claim.Mode) == frontier.Write && other.Locks(claim.Resource, nil)
	})
}

// path returns the attempts on a chain of waits between two attempts, or nil.
func (c *Table) path(from, to *attempts.Attempt, seen map[*attempts.Attempt]bool) []*attempts.Attempt {
	if from == to {
		return []*attempts.Attempt{to}
	}
	if from == nil || seen[from] {
		return nil
	}
	seen[from] = true
	for _, w := range from.Waits {
		if rest := c.path(c.attempts.BornAt(w.Holder), to, seen); rest != nil {
			return append(rest, from)
		}
	}
	// A snapshot is left out of the chain, since it would only begin again if it were the victim.
	for _, read := range c.snapshotReadsOf(from) {
		if read.Attempt == to {
			return []*attempts.Attempt{from}
		}
		if rest := c.path(c.attempts.BornAt(read.Wait.Holder), to, seen); rest != nil {
			return append(rest, from)
		}
	}
	return nil
}

// snapshotReadsOf returns the waits of an attempt's snapshots, which are its own waits too:
//
//	A locks doc/1, and B locks doc/2     A's snapshot reads doc/2, and B's reads doc/1
func (c *Table) snapshotReadsOf(caller *attempts.Attempt) (reads []Waiter) {
	for w, t := range c.byCaller[caller.Id.GetWorkflow()] {
		if !caller.Decided && c.attempts.Get(w.Command.GetOpaqueRead().Caller) == caller {
			reads = append(reads, Waiter{t, w})
		}
	}
	sort.Slice(reads, func(i, j int) bool { return reads[i].Before(reads[j]) })
	return reads
}
