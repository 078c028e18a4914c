package intents

import (
	"sluice/internal/gotune/prefetch"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// expectedVerdicts is how many verdicts have their trips to memory together: see txn/prefetch.go.
const expectedVerdicts = 8

// expect starts to load what the first few of some verdicts will use, given the intents that they are probably for. It changes nothing.
func (in *Table) expect(intents []*attempts.Attempt, verdicts []*wire.Verdict) {
	n := min(len(intents), len(verdicts), expectedVerdicts)
	for _, v := range verdicts[:n] {
		for _, row := range v.Rows[:min(len(v.Rows), expectedRows)] {
			in.resources.ExpectHint(row.Resource)
		}
	}
	in.attempts.FetchSeals(intents[:n])
	in.fetchLocks(intents[:n])
	in.resources.FetchExpected(nil)
	in.owner.ExpectCommits(intents[:n])
}

// expectedRows bounds that for one verdict.
const expectedRows = 16

func (in *Table) fetchLocks(intents []*attempts.Attempt) {
	for _, t := range intents {
		in.rows.Prefetch(t.Born)
		prefetch.Of(in.trips, in.holdingOf(t))
	}
	in.trips.Start()
	for _, t := range intents {
		in.rows.PrefetchRow(t.Born)
		in.locks.PrefetchHeld(in.trips, in.holdingOf(t).locks)
	}
	in.trips.Start()
	for _, t := range intents {
		in.locks.PrefetchIndexed(in.trips, in.holdingOf(t).locks)
	}
}

// ExpectNew starts to load the memory for the locks of some new intents. About half need none.
func (in *Table) ExpectNew(locks int) { in.locks.PrefetchNew(in.trips, locks/2) }
