package claims

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
)

// A claim on unnamed rows stops all statements of a database, on a guess. So it lasts for an **allowance**, and all of that earns
// a rest (rest.go), however quick the run. Past its allowance it lapses once it holds anybody up, and the next is twice as long (P32). Otherwise:
//
//	A's quick repair claims unnamed rows, and waits in a full lane     all statements wait too, and then for B's repair, and C's
//
// During a rest, a quick run is repaired with its claims by name, which mostly suffice. Only one that starves waits for the end.

// staleBeforeRest is how many stale verdicts show that a run starves.
const staleBeforeRest = 4

func isUnnamed(resource string) bool { return strings.HasPrefix(resource, unnamedPrefix) }

// starvesFor reports whether a resource is unnamed rows, without which an attempt keeps being stale.
func (c *Table) starvesFor(t *attempts.Attempt, resource string) bool {
	return c.of(t).GetStaleVerdicts() >= staleBeforeRest && isUnnamed(resource) && !c.rows.Get(t.Born).claimsRead(resource)
}

// ClaimUnnamed claims those of a repair's UnnamedReads that their rests allow. It follows StartBudget.
func (c *Table) ClaimUnnamed(t *attempts.Attempt, seal *wire.Seal) {
	resources := c.UnnamedReads(t, seal)
	if len(resources) == 0 {
		return
	}
	h := c.claimant(t)
	rests := func(resource string) bool { return c.log.ClockUs < c.rests.Get(resource).GetUntilUs() }
	if !slices.ContainsFunc(resources, func(resource string) bool { return rests(resource) && h.claimsRead(resource) }) {
		// It covers two runs, since statements that are in the lane already may spoil the first.
		h.UnnamedUntilUs = c.log.ClockUs + (2*max(h.NeedUs, briefUs))<<min(h.UnnamedLapses, maxDoublings)
	}
	for _, resource := range resources {
		sharesTurn := (h.NeedUs > briefUs || c.starvesFor(t, resource)) && !c.cameInRest(t, resource)
		if !rests(resource) || sharesTurn {
			c.Claim(t, resource, frontier.Read)
		}
	}
}

func (h *claimant) earnsRestUntilUs(resource string) int64 {
	if isUnnamed(resource) {
		return h.UnnamedUntilUs
	}
	return h.TurnUntilUs
}

// lapseUnnamed ends the claims on unnamed rows with which some attempts hold others up past their allowances.
func (c *Table) lapseUnnamed(holders []uint64) {
	for _, born := range holders {
		h := c.rows.Get(born)
		if h == nil || h.UnnamedUntilUs == 0 || c.log.ClockUs < h.UnnamedUntilUs {
			continue
		}
		var awaited []string
		for w := range c.byHolder[born] {
			if isUnnamed(w.Resource) && h.claimsRead(w.Resource) {
				awaited = append(awaited, w.Resource)
			}
		}
		if len(awaited) == 0 {
			continue
		}
		c.rows.Edit(born).UnnamedLapses++
		slices.Sort(awaited)
		for _, resource := range slices.Compact(awaited) {
			c.Drop(h.attempt, resource)
		}
	}
}
