package claims

import (
	"iter"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
	"sluice/internal/txn/search"
)

// Gate returns an older attempt whose claim conflicts with a seal's footprint, or nil if the seal may pass (I17).
//
// Whoever has no claim on the footprint can only get a later epoch. So once no older claim conflicts, no earlier
// conflicting workflow can still arrive. Without the gate:
//
//	A declares that it will write order/7, and thinks     B reads order/7, commits, and its mail goes out
//	A writes order/7                                      the mail went while an earlier conflicting workflow was open
func (c *Table) Gate(t *attempts.Attempt, seal *wire.Seal) *Blocker {
	if c.frontier.Empty() || seal.Snapshot { // which has no effect to release, and whose own caller may be the older attempt
		return nil
	}
	for resource, mode := range footprint(t, seal) {
		if o := c.Blocker(t, resource, mode); o != nil {
			return o
		}
	}
	for _, s := range seal.Searches {
		// A scope names keys and not values, so an older attempt may yet give any record in its scope the value that was searched for.
		if o := c.Blocker(t, search.Range(s), frontier.Check); o != nil {
			return o
		}
	}
	return c.unnamedBlocker(t, seal)
}

// Blocker returns an older attempt whose claim conflicts with one use of a resource, or nil.
// t may be nil, for an attempt that has not opened.
func (c *Table) Blocker(t *attempts.Attempt, resource string, mode frontier.Mode) *Blocker {
	use := frontier.Claim{Timestamp: frontier.Newest, Resource: resource, Mode: mode}
	if t != nil {
		use.Timestamp = t.Age()
	}
	timestamp := c.frontier.Blocker(use)
	if timestamp == 0 {
		return nil
	}
	return &Blocker{Resource: resource, Holder: c.byTimestamp[timestamp].attempt, AtGate: true}
}

// footprint yields every use that a sealed run makes of a resource.
func footprint(t *attempts.Attempt, seal *wire.Seal) iter.Seq2[string, frontier.Mode] {
	return func(yield func(string, frontier.Mode) bool) {
		each := func(resources []string, mode frontier.Mode) bool {
			return !slices.ContainsFunc(resources, func(resource string) bool { return !yield(resource, mode) })
		}
		for _, a := range seal.Records {
			if !yield(a.Base.Resource, ModeOf(a)) || !each(a.IndexKeys, frontier.Add) {
				return
			}
		}
		for _, s := range seal.Searches {
			if !yield(search.Resource(s), frontier.Read) {
				return
			}
		}
		for _, opaqueRead := range seal.OpaqueReads {
			if !each(opaqueRead.Resources, frontier.OpaqueRead) {
				return
			}
		}
		for id := range seal.Calls() {
			if !each(t.PendingCall(id).Message().GetResources(), frontier.Settle) {
				return
			}
		}
		for _, held := range seal.Held {
			if !each(held.Resources, frontier.Write) {
				return
			}
		}
	}
}

// ModeOf says how an access uses its record. It leaves an account's entries to their pending calls.
func ModeOf(a *wire.Access) frontier.Mode {
	writes := slices.ContainsFunc(a.Ops, record.Writes)
	switch commutes := record.Commutes(a.Ops); {
	case commutes && !writes:
		return frontier.Check
	case commutes && a.Account:
		return frontier.Settle
	case commutes:
		return frontier.Add
	case writes && !a.Account:
		return frontier.Write
	default:
		return frontier.Read
	}
}
