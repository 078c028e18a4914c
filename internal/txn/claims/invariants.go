package claims

import (
	"errors"
	"fmt"
	"slices"
)

// CheckInvariants returns something that must be true between entries and is not, or nil.
func (c *Table) CheckInvariants() error {
	claims, budgets := 0, 0
	for h := range c.rows.All() {
		if err := c.checkClaimant(h); err != nil {
			return fmt.Errorf("the claimant that was born at %d: %w", h.Attempt, err)
		}
		claims += len(h.Scope) + len(h.Claims)
		if h.ClaimsUntilUs != 0 {
			budgets++
		}
	}
	if claims != c.frontier.Len() || budgets != c.budgets.Len() || c.rows.Len() != len(c.byTimestamp) {
		return fmt.Errorf("%d claimants have %d claims and %d budgets, but the indexes have %d, %d and %d",
			c.rows.Len(), claims, budgets, len(c.byTimestamp), c.frontier.Len(), c.budgets.Len())
	}
	return c.checkWaits()
}

func (c *Table) checkClaimant(h *claimant) error {
	switch {
	case c.attempts.BornAt(h.Attempt) != h.attempt || !h.attempt.Claimant:
		return errors.New("it has outlived its attempt")
	case c.byTimestamp[h.attempt.Age()] != h:
		return errors.New("it is not found by its timestamp")
	case len(h.Claims) > 0 && !c.budgets.Has(h):
		return errors.New("no budget bounds its claims")
	}
	for _, claim := range slices.Concat(h.Scope, h.Claims) {
		if !c.frontier.Holds(h.claim(claim)) {
			return fmt.Errorf("the frontier lacks its claim on %s", claim.Resource)
		}
	}
	return nil
}

// checkWaits sees that each wait is in the index through which it will be woken, and that those have nothing else.
func (c *Table) checkWaits() error {
	unindexed := 0
	for t := range c.attempts.All() {
		unindexed += len(t.Waits)
	}
	for w, t := range c.Waiting() {
		if !slices.Contains(t.Waits, w) {
			return fmt.Errorf("command %d is queued, and does not wait", w.Command.Id)
		}
		if w.Holder != 0 && c.attempts.BornAt(w.Holder) == nil {
			return fmt.Errorf("workflow %q waits on %s for an attempt that has ended", t.Id.Workflow, w.Resource)
		}
		unindexed--
	}
	for _, queue := range c.serviceQueues {
		unindexed -= queue.Len()
	}
	if unindexed != 0 {
		return fmt.Errorf("%d more commands wait than are queued", unindexed)
	}
	return nil
}
