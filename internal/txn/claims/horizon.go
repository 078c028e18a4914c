package claims

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// The horizon is the last change to anything that has been forgotten, and a read from before it is stale.
// A claim keeps others from changing a resource, but it does not keep the horizon still:
//
//	A's read of x takes longer than record_memory     others write y, which is forgotten
//	A's read is stale, so A claims x and reads again  others write z, which is forgotten, and so on
//
// So once a read has been too old, its attempt keeps a horizon of its own for each resource that it reads. That one moves only
// when the resource changes. It is a fact and not a claim: it holds nobody up, has no budget, and lasts until the decision.

// maxOldHorizons bounds the horizons that an attempt keeps from before its latest request for more.
const maxOldHorizons = 4096

// HasHorizons reports whether one of the attempt's reads has been too old.
func (c *Table) HasHorizons(t *attempts.Attempt) bool { return len(c.of(t).GetHorizons()) > 0 }

// KeepHorizons gives the attempt its own horizon for each of some resources, unless it has one.
func (c *Table) KeepHorizons(t *attempts.Attempt, resources []string) {
	if len(resources) == 0 {
		return
	}
	h := c.claimant(t)
	if len(h.Horizons) == 0 {
		h.HorizonsUs = c.log.ClockUs
	}
	var horizons []*wire.Unchanged
	for _, resource := range resources {
		since := c.LastChange(t, resource)
		horizons = append(horizons, &wire.Unchanged{Resource: strings.Clone(resource), Since: since, Through: c.log.Position})
	}
	if len(h.Horizons) <= maxOldHorizons {
		horizons = append(horizons, h.Horizons...)
	}
	slices.SortStableFunc(horizons, func(a, b *wire.Unchanged) int { return byResource(a, b.Resource) })
	before := h.horizonBytes()
	h.Horizons = slices.CompactFunc(horizons, func(a, b *wire.Unchanged) bool { return a.Resource == b.Resource })
	c.countMemory(h, h.horizonBytes()-before)
}

func (h *claimant) horizonBytes() (bytes int) {
	const each = 96
	for _, u := range h.Horizons {
		bytes += each + len(u.Resource)
	}
	return bytes
}

func byResource(u *wire.Unchanged, resource string) int { return strings.Compare(u.Resource, resource) }

// LastChange is the latest position at which anything that overlaps a resource may have changed, as far as
// the log and the attempt's own horizons show. t may be nil.
func (c *Table) LastChange(t *attempts.Attempt, resource string) uint64 {
	last := c.resources.LastChange(resource)
	if t == nil {
		return last
	}
	horizons := c.of(t).GetHorizons()
	if i, found := slices.BinarySearchFunc(horizons, resource, byResource); found {
		return lastChange(horizons[i], last)
	}
	return last
}

// lastChange improves on the last change that the log must assume. One at u.Through itself may have come after u.
func lastChange(u *wire.Unchanged, assumed uint64) uint64 {
	if assumed < u.Through {
		return u.Since
	}
	return assumed
}

// RenewHorizons must be called before resources are forgotten. It looks for
// changes once in half a record memory, and so sees each while that is remembered.
func (c *Table) RenewHorizons() {
	var through uint64 // a position that is after every change so far
	for h := range c.rows.All() {
		if len(h.Horizons) == 0 || c.log.ClockUs < h.HorizonsUs+c.log.Settings.RecordMemoryUs/2 {
			continue
		}
		if through == 0 {
			through = c.log.Next()
		}
		c.rows.Edit(h.Attempt).HorizonsUs = c.log.ClockUs
		for _, u := range h.Horizons {
			u.Since, u.Through = lastChange(u, c.resources.LastChange(u.Resource)), through
		}
	}
}
