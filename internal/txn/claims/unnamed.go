package claims

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
)

// A statement or a trigger changes rows that its seal does not name, so it passes a claim on them. A repair that a database has
// found stale again therefore claims that database's **unnamed rows** too, for which such seals wait (P32). Otherwise:
//
//	A reads a popular row, and claims it for its repair     statements keep taking from it, so A never commits
//
// Other programs heed no claim. So a run that stays stale even then is repaired once with no claim, and then starts over. Otherwise:
//
//	another program keeps changing a row that A reads       all who would only add to it wait until A has given up

const (
	// staleBeforeUnnamed is how many stale verdicts show that the claims by name have not been enough.
	staleBeforeUnnamed = 2
	// staleBeforeYield is how many more, under all claims, show another program. The first may be due to intents that were in the lane already.
	staleBeforeYield = 3
)

const unnamedPrefix = "(unnamed rows of "

func unnamedRows(service string) string { return unnamedPrefix + service + ")" }

func databasesOf(seal *wire.Seal) []string {
	switch decider := seal.GetDecider(); {
	case decider == nil || decider.Kind != wire.Decider_LANE:
		return nil
	case len(decider.Databases) > 0:
		return decider.Databases
	default:
		return []string{decider.Service}
	}
}

// readsRows reports whether a seal rests on more of its databases than a yes or a no.
func readsRows(seal *wire.Seal) bool {
	return slices.ContainsFunc(seal.Records, func(a *wire.Access) bool { return a.Decided && record.Exact(a.Ops) }) ||
		slices.ContainsFunc(seal.OpaqueReads, (*wire.OpaqueRead).GetRechecked) || slices.ContainsFunc(seal.Searches, (*wire.Search).GetDecided)
}

// NoteStaleVerdict precedes a repair, and reports whether that must go without claims.
func (c *Table) NoteStaleVerdict(t *attempts.Attempt, seal *wire.Seal) (yields bool) {
	databases := databasesOf(seal)
	if len(databases) == 0 || !readsRows(seal) {
		return false
	}
	h := c.claimant(t)
	h.StaleVerdicts++
	if h.claimsRead(unnamedRows(databases[0])) && !seal.PassesIntents() { // which promises make stale
		h.StaleUnderAllClaims++
	}
	if h.StaleUnderAllClaims < staleBeforeYield {
		return false
	}
	h.StaleVerdicts, h.StaleUnderAllClaims = 0, 0
	return true
}

// UnnamedReads returns the unnamed rows that the repair of a seal claims, if any.
func (c *Table) UnnamedReads(t *attempts.Attempt, seal *wire.Seal) (resources []string) {
	if c.of(t).GetStaleVerdicts() < staleBeforeUnnamed {
		return nil
	}
	for _, service := range databasesOf(seal) {
		resources = append(resources, unnamedRows(service))
	}
	return resources
}

// unnamedBlocker returns an older attempt that has claimed unnamed rows which a seal may write.
func (c *Table) unnamedBlocker(t *attempts.Attempt, seal *wire.Seal) *Blocker {
	for _, service := range databasesOf(seal) {
		isStatement := func(held *wire.Held) bool { return held.Decided && held.Service == service }
		isAll := func(tables string) bool { return tables == wire.TableResource(service, "") }
		if !slices.ContainsFunc(seal.Held, isStatement) && !slices.ContainsFunc(seal.Decider.TablesWritten, isAll) {
			continue
		}
		if o := c.Blocker(t, unnamedRows(service), frontier.Add); o != nil {
			return o
		}
	}
	return nil
}
