package claims

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
)

// ClaimScope is done once, by the first Begin. The scope is claimed in the step that gives the attempt its timestamp,
// so no younger attempt can have passed the gate on it.
func (c *Table) ClaimScope(t *attempts.Attempt, scope []string) {
	if t.Timestamp != 0 {
		return
	}
	for _, resource := range scope {
		c.addToScope(t, resource, frontier.Write)
	}
}

// Rejoin puts an attempt that has no claim at the back of all queues, so that its next Begin claims its scope. Its old
// timestamp would not do, since younger attempts may have passed the gate while it was paused.
func (c *Table) Rejoin(t *attempts.Attempt) {
	if len(c.Of(t)) == 0 {
		c.End(t)
		t.Edit()
		t.Timestamp = 0
	}
}

func (c *Table) addToScope(t *attempts.Attempt, resource string, mode frontier.Mode) {
	h := c.claimant(t)
	c.add(h, &h.Scope, resource, mode)
}

func (c *Table) claimsEverything(t *attempts.Attempt) bool {
	return slices.ContainsFunc(c.of(t).GetScope(), func(claim *wire.Claim) bool { return claim.Resource == "" })
}

// NarrowScope shrinks a claim on everything to the footprint, now that it is known.
func (c *Table) NarrowScope(t *attempts.Attempt, seal *wire.Seal) {
	if !c.claimsEverything(t) {
		return
	}
	c.ReleaseScope(t)
	for resource, mode := range footprint(t, seal) {
		switch mode {
		case frontier.OpaqueRead:
			mode = frontier.Read // so that younger reversible effects cannot commit first
		case frontier.Settle, frontier.Check: // a repair may turn a refused add into a granted one
			mode = frontier.Add
		}
		c.addToScope(t, resource, mode)
	}
}

// HasScope reports whether an attempt has claims that last until it is decided.
func (c *Table) HasScope(t *attempts.Attempt) bool { return len(c.of(t).GetScope()) > 0 }

// ReleaseScope ends the attempt's scope, for good unless it rejoins.
func (c *Table) ReleaseScope(t *attempts.Attempt) {
	if c.HasScope(t) {
		h := c.claimant(t)
		c.remove(h, &h.Scope)
	}
}
