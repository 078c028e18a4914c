package claims

import (
	"cmp"

	"sluice/internal/txn/attempts"
)

// StartBudget gives the attempt's claims their time anew, which doubles whenever it has
// run out: a frozen holder costs little, and a slow one wins in the end. A turn that has earned a rest is given no more time.
func (c *Table) StartBudget(t *attempts.Attempt, estimateMs uint32) {
	h := c.claimant(t)
	renews := !c.owesRest(h)
	c.startTurn(h, estimateMs)
	if renews {
		c.setBudget(h, estimateMs)
	}
}

func (c *Table) setBudget(h *claimant, estimateMs uint32) {
	c.budgets.Delete(h)
	budgetUs := max(c.log.Settings.BudgetUs, int64(min(estimateMs, maxBudgetMs))*1000, 1)
	h.ClaimsUntilUs = c.log.ClockUs + budgetUs<<min(h.Overruns, maxDoublings)
	if h.ClaimedUs == 0 {
		h.ClaimedUs = c.log.ClockUs
	}
	c.budgets.ReplaceOrInsert(h)
}

// Prolong adds a pause of the attempt's gateway to its budget, if that is running.
func (c *Table) Prolong(t *attempts.Attempt, pauseMs uint32) {
	if c.HasBudget(t) {
		h := c.claimant(t)
		c.budgets.Delete(h)
		h.ClaimsUntilUs += int64(min(pauseMs, maxBudgetMs)) * 1000
		c.budgets.ReplaceOrInsert(h)
	}
}

// KeepUntil moves the end of an attempt's budget, if that is running. Claims that are kept for a person do not count as a repair's time.
func (c *Table) KeepUntil(t *attempts.Attempt, us int64) {
	if c.HasBudget(t) {
		h := c.claimant(t)
		c.budgets.Delete(h)
		h.ClaimedUs, h.ClaimsUntilUs = untimed, us
		c.budgets.ReplaceOrInsert(h)
	}
}

// untimed stands for the start of such claims.
const untimed = -1

// HasBudget reports whether the attempt's budget is running.
func (c *Table) HasBudget(t *attempts.Attempt) bool { return c.of(t).GetClaimsUntilUs() != 0 }

// HeldUs returns for how long the attempt has had its claims, apart from its scope.
func (c *Table) HeldUs(t *attempts.Attempt) int64 {
	if !c.HasBudget(t) {
		return 0
	}
	return c.log.ClockUs - c.of(t).ClaimedUs
}

func (c *Table) keepBudget(h *claimant) {
	if h.ClaimsUntilUs == 0 {
		c.setBudget(h, 0)
	}
}

func endsSooner(a, b *claimant) bool {
	return cmp.Or(cmp.Compare(a.ClaimsUntilUs, b.ClaimsUntilUs), cmp.Compare(a.Attempt, b.Attempt)) < 0
}

// FirstOverrun returns the attempt whose budget ran out first, and when. It returns nil if none has run out.
func (c *Table) FirstOverrun() (t *attempts.Attempt, atUs int64) {
	if h, found := c.budgets.Min(); found && h.ClaimsUntilUs <= c.log.ClockUs {
		return h.attempt, h.ClaimsUntilUs
	}
	return nil, 0
}

// Overrun is Release for an attempt whose budget has run out.
func (c *Table) Overrun(t *attempts.Attempt) {
	h := c.claimant(t)
	h.Overruns++
	c.raiseNeed(h)
	c.Release(t)
}
