package intents

import (
	"cmp"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/record"
	"sluice/internal/txn/search"
)

// A promise's call leaves before it has an epoch, so a seal of the same lane may pass it only if the two commute (I46). That leaves the
// adds and checks for which more is never worse, on a row that the promise shares. The database keeps those off its held units. Otherwise:
//
//	A holds one unit of ten, and calls     B counts ten units, and commits
//	A is applied, and commits              the call has left before an earlier workflow that conflicts with it was decided
//
// A popular row is always promised to somebody, and each promise lasts as long as a call. So the row has **phases** (P25).
// A seal that has waited for a promise keeps new ones off that row, and all the recounts that have gathered go in one pause.
// A recount that comes during the pause has waited for no promise, so it cannot make the pause longer.

const (
	// phaseUs is how long a seal may keep new promises waiting, once those that it waited for have ended.
	phaseUs = 2_000_000
	// wholeDatabase is the prefix under which a promise shares its databases, and a statement that may use any table needs them alone.
	wholeDatabase = "(database)/"
	// lockedRow is the prefix under which a promise that has a row's read lock meets one that only holds units of it, and so must update it. Otherwise:
	//
	//	A checks a count, and its call is accepted     B, C and D read that row in turn, each before the last has ended
	//	A's apply never gets the row, to lower `held`
	lockedRow = "(row)/"
	// creditedRow is the prefix under which a seal with a minimum waits for a promise whose credit shows before its epoch. Otherwise:
	//
	//	A's late credit is made     B spends it, and commits
	//	A's early writes commit, and A gets the later epoch
	creditedRow = "(credit)/"
)

// phases is the indexes of the promises' locks, and of the seals that have waited for them.
type phases struct {
	promises          map[uint64]*attempts.Attempt // by birth
	lateFirst         int                          // how many of those make their late writes first
	promised, overdue frontier.Table
	waiting, quick    frontier.Table // the uses of all PhaseRows, and of the quick ones
	waiters           map[frontier.Timestamp]*attempts.Attempt
}

// promiseUses returns what a seal does in its databases, in the terms of promises' locks.
func promiseUses(timestamp frontier.Timestamp, seal *wire.Seal) (uses []frontier.Claim) {
	add := func(mode frontier.Mode, resources ...string) {
		for _, resource := range resources {
			uses = append(uses, frontier.Claim{Timestamp: timestamp, Resource: resource, Mode: mode})
		}
	}
	for _, a := range seal.Records {
		if !a.Decided {
			continue
		}
		mode := modeOf(a, isPromise(seal))
		add(mode, a.Base.Resource)
		if seal.GetDecider().GetLateFirst() && mode == frontier.Add && slices.ContainsFunc(a.Ops, isCredit) {
			add(frontier.Add, creditedRow+a.Base.Resource)
		}
		if mode == frontier.Read && a.Reservation == wire.Reservation_EARLY {
			add(frontier.Read, lockedRow+a.Base.Resource)
		} else if mode == frontier.Answers && a.Reservation == wire.Reservation_SHARED {
			add(frontier.Add, lockedRow+a.Base.Resource)
		}
	}
	for _, read := range seal.OpaqueReads {
		if read.Rechecked {
			add(frontier.Read, read.Resources...)
		}
	}
	for _, s := range seal.Searches {
		if s.Decided {
			add(frontier.Read, search.Range(s))
		}
	}
	for _, held := range seal.Held {
		if appliedInLane(seal, held) {
			add(frontier.Write, held.Resources...)
		}
		if held.TouchesRecords {
			add(frontier.Write, wholeDatabase+held.Service)
		}
	}
	add(frontier.Add, seal.GetDecider().GetTablesWritten()...)
	if isPromise(seal) {
		add(frontier.Read, seal.Decider.ReadCollections...)
		add(frontier.Read, seal.Decider.TablesRead...)
		for _, service := range databasesOf(seal.Decider) {
			add(frontier.Add, wholeDatabase+service)
		}
	}
	return uses
}

func isCredit(op *wire.Op) bool { return op.Delta > 0 }

// appendSpending adds the uses by which a seal could rely on a credit. They are never locks, since its verdict on them precedes any later promise's.
// A constraint may be a minimum too.
func appendSpending(uses []frontier.Claim, timestamp frontier.Timestamp, seal *wire.Seal) []frontier.Claim {
	for _, a := range seal.Records {
		if a.Decided && slices.ContainsFunc(a.Ops, func(op *wire.Op) bool { return op.Delta < 0 || op.Min != nil && !op.OnlyExists }) {
			uses = append(uses, frontier.Claim{Timestamp: timestamp, Resource: creditedRow + a.Base.Resource, Mode: frontier.Read})
		}
	}
	return uses
}

// appendHeld adds the uses by which a seal that has needed held units waits for their promises, as a recount does. Otherwise:
//
//	a take needs held units, and asks again     later promises have taken what came free, so it gets neither a yes nor a no
//
// A promise has no such use, since those that had waited would then call one at a time. Nobody waits so for one that is overdue, since a restock would do.
func (in *Table) appendHeld(uses []frontier.Claim, timestamp frontier.Timestamp, seal *wire.Seal) []frontier.Claim {
	for _, a := range seal.Records {
		if !a.MetHeld || isPromise(seal) || !in.queuesForHeldUnits() {
			continue
		}
		if use := (frontier.Claim{Timestamp: timestamp, Resource: a.Base.Resource, Mode: frontier.Write}); blockerIn(&in.overdue, use, frontier.Newest) == 0 {
			uses = append(uses, use)
		}
	}
	return uses
}

func modeOf(a *wire.Access, promised bool) frontier.Mode {
	shares := a.Reservation == wire.Reservation_SHARED || !promised && record.Monotone(a.Ops)
	switch writes := slices.ContainsFunc(a.Ops, record.Writes); {
	case shares && writes:
		return frontier.Add
	case shares:
		return frontier.Answers
	case writes:
		return frontier.Write
	}
	return frontier.Read
}

// blockerIn returns the youngest lock that conflicts with a use and is older than a timestamp, or 0.
func blockerIn(locks *frontier.Table, use frontier.Claim, than frontier.Timestamp) frontier.Timestamp {
	if use.Mode == frontier.Answers {
		use.Mode = frontier.Check
	}
	use.Timestamp = than
	return locks.Blocker(use)
}

func addAll(locks *frontier.Table, uses []frontier.Claim) {
	for _, use := range uses {
		locks.Add(use)
	}
}

func removeAll(locks *frontier.Table, uses []frontier.Claim) {
	for _, use := range uses {
		locks.Remove(use)
	}
}

func (in *Table) lockPromise(t *attempts.Attempt, p *wire.Promise) {
	in.promises[t.Born] = t
	if t.Seal().Decider.LateFirst {
		in.lateFirst++
	}
	in.changeLocks(t, p, addAll)
}

func (in *Table) unlockPromise(t *attempts.Attempt, p *wire.Promise) {
	delete(in.promises, t.Born)
	if t.Seal().Decider.LateFirst {
		in.lateFirst--
	}
	in.changeLocks(t, p, removeAll)
}

func (in *Table) changeLocks(t *attempts.Attempt, p *wire.Promise, change func(*frontier.Table, []frontier.Claim)) {
	uses := promiseUses(t.Age(), t.Seal())
	change(&in.promised, uses)
	if p.OverdueUs == 0 {
		change(&in.overdue, uses)
	}
}

// awaitPromises returns a promise that a seal must wait for, or a seal whose phase comes first.
// A seal that needs a row of an overdue promise keeps nobody waiting, since that promise may last until an operator ends it.
func (in *Table) awaitPromises(t *attempts.Attempt, seal *wire.Seal) (o *claims.Blocker) {
	if len(in.promises)+len(in.waiters) == 0 {
		return nil
	}
	uses := in.appendHeld(promiseUses(t.Age(), seal), t.Age(), seal)
	if in.lateFirst > 0 {
		uses = appendSpending(uses, t.Age(), seal)
	}
	var blocked []frontier.Claim
	for _, use := range uses {
		if holder := blockerIn(&in.overdue, use, frontier.Newest); holder != 0 {
			in.LeavePhase(t)
			return &claims.Blocker{Resource: use.Resource, Holder: in.byTimestamp[holder], AtGate: true}
		}
		if holder := blockerIn(&in.promised, use, frontier.Newest); holder != 0 {
			blocked = append(blocked, use)
			o = cmp.Or(o, &claims.Blocker{Resource: use.Resource, Holder: in.byTimestamp[holder], AtGate: true})
		}
	}
	if o != nil {
		in.joinPhase(t, blocked, !isPromise(seal))
		return o
	}
	if !isPromise(seal) || len(in.waiters) == 0 {
		return nil
	}
	for _, use := range uses {
		first := blockerIn(&in.waiting, use, t.Age())
		if first == 0 && len(in.claims.Of(t)) == 0 { // or a younger seal might be waiting for one of those claims
			first = blockerIn(&in.quick, use, frontier.Newest)
		}
		if first != 0 && in.waiters[first] != t {
			return &claims.Blocker{Resource: use.Resource, Holder: in.waiters[first], AtGate: true}
		}
	}
	return nil
}

// joinPhase adds to the uses for which an attempt has waited already, or one that needs two rows might get each by turns.
func (in *Table) joinPhase(t *attempts.Attempt, uses []frontier.Claim, quick bool) {
	row := in.phaseRows.Edit(t.Born)
	if row == nil {
		row = in.phaseRows.Insert(t.Born)
	} else {
		in.unindexPhase(row)
	}
	row.Attempt, row.Timestamp, row.Quick, row.UntilUs = t.Born, uint64(t.Age()), quick, in.log.ClockUs+phaseUs
	had := map[frontier.Claim]bool{}
	for _, use := range usesOfPhase(row) {
		had[use] = true
	}
	for _, use := range uses {
		if !had[use] {
			row.Uses = append(row.Uses, &wire.PhaseRow_Use{Resource: strings.Clone(use.Resource), Mode: uint32(use.Mode)})
		}
	}
	in.indexPhase(row)
}

func usesOfPhase(row *wire.PhaseRow) (uses []frontier.Claim) {
	for _, use := range row.Uses {
		uses = append(uses, frontier.Claim{Timestamp: frontier.Timestamp(row.Timestamp), Resource: use.Resource, Mode: frontier.Mode(use.Mode)})
	}
	return uses
}

func (in *Table) indexPhase(row *wire.PhaseRow) {
	in.waiters[frontier.Timestamp(row.Timestamp)] = in.attempts.BornAt(row.Attempt)
	addAll(&in.waiting, usesOfPhase(row))
	if row.Quick {
		addAll(&in.quick, usesOfPhase(row))
	}
}

func (in *Table) unindexPhase(row *wire.PhaseRow) {
	delete(in.waiters, frontier.Timestamp(row.Timestamp))
	removeAll(&in.waiting, usesOfPhase(row))
	if row.Quick {
		removeAll(&in.quick, usesOfPhase(row))
	}
}

// LeavePhase lets go the promises that an attempt has kept waiting, if there are any. The end of an attempt must call it.
func (in *Table) LeavePhase(t *attempts.Attempt) {
	if len(in.waiters) == 0 {
		return
	}
	if row := in.phaseRows.Get(t.Born); row != nil {
		in.unindexPhase(row)
		in.phaseRows.Delete(t.Born)
		in.claims.WakeWaitersFor(t)
	}
}

// tendPhases takes away the places of those that have had their time, and of those that wait for an overdue promise.
func (in *Table) tendPhases() {
	byBirth := func(a, b *wire.PhaseRow) int { return cmp.Compare(a.Attempt, b.Attempt) }
	for _, row := range slices.SortedFunc(in.phaseRows.All(), byBirth) {
		meets := func(locks *frontier.Table) bool {
			return slices.ContainsFunc(usesOfPhase(row), func(use frontier.Claim) bool { return blockerIn(locks, use, frontier.Newest) != 0 })
		}
		switch t := in.attempts.BornAt(row.Attempt); {
		case meets(&in.overdue), row.UntilUs <= in.log.ClockUs:
			in.LeavePhase(t)
		case meets(&in.promised):
			in.phaseRows.Edit(row.Attempt).UntilUs = in.log.ClockUs + phaseUs
		}
	}
}
