package attempts

import (
	"unsafe"

	"sluice/internal/gotune/prefetch"
	"sluice/internal/txn/resources"
	"sluice/internal/txn/table"
)

// expected is the attempts and calls that are about to be used. They are only guesses.
type expected struct {
	workflows []table.Hash
	effects   []uint64
	attempts  []*Attempt
	calls     []*Call
}

// Expect starts to load the attempts of a workflow id that is about to be used, given its hash. It changes nothing.
// Call it and ExpectAnswer for many, and then the three Fetch methods in their order, with other work in between.
func (a *Table) Expect(workflow table.Hash) {
	a.byWorkflow.Prefetch(a.trips, workflow)
	a.expected.workflows = append(a.expected.workflows, workflow)
}

// ExpectAnswer is Expect for the call with an effect id.
func (a *Table) ExpectAnswer(effect uint64) {
	a.firstSends.Prefetch(a.trips, table.HashPosition(effect))
	a.expected.effects = append(a.expected.effects, effect)
}

// FetchExpected starts to load the attempts and the calls themselves. It passes on the effect ids that are no call's first send.
func (a *Table) FetchExpected(other func(effect uint64)) {
	x := &a.expected
	x.attempts, x.calls = x.attempts[:0], x.calls[:0]
	for _, hash := range x.workflows {
		if number := a.byWorkflow.Likely(hash); number != 0 {
			x.attempts = append(x.attempts, a.rows.At(number))
			prefetch.Of(a.trips, x.attempts[len(x.attempts)-1])
		}
	}
	for _, effect := range x.effects {
		if number := a.firstSends.Likely(table.HashPosition(effect)); number != 0 {
			x.calls = append(x.calls, a.calls.At(number))
			x.calls[len(x.calls)-1].prefetch(a.trips)
		} else {
			other(effect)
		}
	}
	x.workflows, x.effects = x.workflows[:0], x.effects[:0]
}

// FetchRelated starts to load the calls of those attempts, and the attempts of those calls.
func (a *Table) FetchRelated() {
	x := &a.expected
	for _, c := range x.calls {
		prefetch.Of(a.trips, c.Attempt)
	}
	for _, t := range x.attempts {
		a.byBirth.Prefetch(a.trips, table.HashPosition(t.Born))
		for _, c := range t.PendingCalls {
			c.prefetch(a.trips)
			x.calls = append(x.calls, c)
		}
	}
}

// FetchLocked starts to load the resources of all those calls, and appends their rows to a list.
func (a *Table) FetchLocked(rows []*resources.Row) []*resources.Row {
	for _, c := range a.expected.calls {
		for i := range c.locks {
			rows = append(rows, c.Row(i))
			prefetch.Of(a.trips, c.Row(i))
		}
	}
	return rows
}

// prefetch leaves out the payload, which only an undo needs.
func (c *Call) prefetch(trips *prefetch.Queue) { prefetch.Front(trips, c, unsafe.Offsetof(c.room)+32) }

// ExpectNew starts to load the memory for so many new attempts and calls, which will take positions up to so far ahead.
func (a *Table) ExpectNew(attempts, calls, positions int) {
	a.rows.PrefetchNew(attempts)
	a.calls.PrefetchNew(calls)
	for ahead := 0; ahead < positions && attempts > 0; ahead += table.PositionsTogether {
		hash := table.HashPosition(a.log.Position + uint64(ahead))
		a.byBirth.Prefetch(a.trips, hash)
		a.firstSends.Prefetch(a.trips, hash)
	}
}
