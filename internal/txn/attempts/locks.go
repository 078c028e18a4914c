package attempts

import (
	"iter"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/resources"
)

// Locks reports whether the attempt has a pending call that overlaps a resource, and of which shares is false.
// shares may be nil.
func (t *Attempt) Locks(resource string, shares func(*wire.PendingCall) bool) bool {
	for _, c := range t.PendingCalls {
		overlaps := slices.ContainsFunc(c.Resources, func(held string) bool { return frontier.Overlap(held, resource) })
		if overlaps && (shares == nil || !shares(&c.PendingCall)) {
			return true
		}
	}
	return false
}

// LocksAll reports whether the attempt has a pending call on the whole of a resource.
func (t *Attempt) LocksAll(resource string) bool {
	covers := func(held string) bool { return len(held) <= len(resource) && frontier.Overlap(held, resource) }
	return slices.ContainsFunc(t.PendingCalls, func(c *Call) bool { return slices.ContainsFunc(c.Resources, covers) })
}

// OldestLocker returns the oldest attempt but t of which Locks is true, or nil. Only watched resources have one.
//
// shares may also be asked about a call that has only a Tool. It must then be true only if it is
// of every call of that tool that is not exclusive.
func (a *Table) OldestLocker(t *Attempt, resource string, shares func(*wire.PendingCall) bool) (oldest *Attempt) {
	a.resources.EachLock(resource, shares, func(l *resources.Lock) {
		c := a.calls.At(l.Call)
		if c.Attempt != t && (oldest == nil || c.Attempt.Born < oldest.Born) && (shares == nil || !shares(&c.PendingCall)) {
			oldest = c.Attempt
		}
	})
	return oldest
}

// Lockers yields the attempts of which OldestLocker returns the oldest, once for each of their locks.
func (a *Table) Lockers(t *Attempt, resource string, shares func(*wire.PendingCall) bool) iter.Seq[*Attempt] {
	return func(yield func(*Attempt) bool) {
		more := true
		a.resources.EachLock(resource, shares, func(l *resources.Lock) {
			if c := a.calls.At(l.Call); more && c.Attempt != t && (shares == nil || !shares(&c.PendingCall)) {
				more = yield(c.Attempt)
			}
		})
	}
}

// AllOn is to OldestOn what Lockers is to OldestLocker.
func (a *Table) AllOn(r *resources.Row, t *Attempt, chosen func(*Call) bool) iter.Seq[*Attempt] {
	return func(yield func(*Attempt) bool) {
		for _, l := range r.Locks() {
			if c := a.calls.At(l.Call); c.Attempt != t && chosen(c) && !yield(c.Attempt) {
				return
			}
		}
	}
}

// OldestOn returns the oldest attempt but t that has a chosen call on a resource itself, or nil.
func (a *Table) OldestOn(r *resources.Row, t *Attempt, chosen func(*Call) bool) (oldest *Attempt) {
	for _, l := range r.Locks() {
		c := a.calls.At(l.Call)
		if c.Attempt != t && chosen(c) && (oldest == nil || c.Attempt.Born < oldest.Born) {
			oldest = c.Attempt
		}
	}
	return oldest
}

// YoungestFirstOn lists the attempts that have a call on a resource itself.
func (a *Table) YoungestFirstOn(r *resources.Row) (list []*Attempt) {
	for _, l := range r.Locks() {
		list = append(list, a.calls.At(l.Call).Attempt)
	}
	slices.SortFunc(list, func(a, b *Attempt) int { return ByBirth(b, a) })
	return slices.Compact(list)
}
