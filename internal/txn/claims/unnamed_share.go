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
// But what has made it stale may pass sooner. So it is repaired by name now and then, ever more seldom, since it has only so many runs. Otherwise:
//
//	in an overload, many runs are stale again and again, and earn a rest of minutes     the overload ends, and they wait on

// staleBeforeRest is how many stale verdicts show that a run starves.
const staleBeforeRest = 4

func isUnnamed(resource string) bool { return strings.HasPrefix(resource, unnamedPrefix) }

// starvesFor reports whether a resource is unnamed rows, without which an attempt keeps being stale.
func (c *Table) starvesFor(t *attempts.Attempt, resource string) bool {
	return c.of(t).GetStaleVerdicts() >= staleBeforeRest && isUnnamed(resource) && !c.rows.Get(t.Born).claimsRead(resource)
}

// allowanceUs covers two runs, since statements that are in the lane already may spoil the first.
func (c *Table) allowanceUs(t *attempts.Attempt) int64 { return 2 * max(c.of(t).GetNeedUs(), briefUs) }

// retriesByName reports whether a resource is unnamed rows, for which an attempt's seal has waited long enough.
// At first that is the rest which its own allowance would earn.
func (c *Table) retriesByName(t *attempts.Attempt, resource string) bool {
	patienceUs := restRatio * c.allowanceUs(t) << min(c.of(t).GetUnnamedRetries(), maxDoublings)
	return isUnnamed(resource) && slices.ContainsFunc(t.Waits, func(w *wire.Wait) bool { return c.log.ClockUs-w.SinceUs >= patienceUs })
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
		h.UnnamedUntilUs = c.log.ClockUs + c.allowanceUs(t)<<min(h.UnnamedLapses, maxDoublings)
	}
	if slices.ContainsFunc(resources, func(resource string) bool { return c.cameInRest(t, resource) && c.retriesByName(t, resource) }) {
		h.UnnamedRetries++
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
