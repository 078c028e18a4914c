package attempts

import (
	"cmp"
	"iter"
	"slices"

	"sluice/internal/gotune/prefetch"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/resources"
	"sluice/internal/txn/table"
)

// Table is the open attempts.
type Table struct {
	log       *cluster.State
	resources *resources.Table
	rows      *table.Slab[Attempt, *Attempt]
	calls     *table.Slab[Call, *Call]

	byWorkflow, byBirth table.Index
	firstSends          table.Index // the calls that have one, by effect
	kinds               map[string]*wire.PendingCall
	deadlines           deadlines

	rooms    rooms
	branches []*Attempt
	expected expected
	trips    *prefetch.Queue
}

// Attempt is one open attempt of a workflow, or one of its branches.
type Attempt struct {
	table.Slot
	wire.AttemptRow

	// PendingCalls is in the order in which they were logged.
	PendingCalls []*Call
	// Decided is set as the attempt starts to end.
	Decided bool
	// Woken and Stale say that it is in a queue of attempts that can move. Only package claims uses them.
	Woken, Stale bool
	// Claimant says that package claims has a row for it, which few attempts have.
	Claimant bool
	// VerdictPlace is its place in that package's list of the seals that wait for verdicts.
	VerdictPlace int32

	nearDeadline bool
	hash         table.Hash // of its workflow id
	sealRoom     *wire.SealRoom

	id       wire.Attempt
	callRoom [3]*Call
	waitRoom [1]*wire.Wait
	nameRoom [48]byte
}

// Load opens the tables, whose prefixes are 't' and 'k'.
func Load(set *table.Set, log *cluster.State, resources *resources.Table) *Table {
	a := &Table{
		log: log, resources: resources, rows: table.LoadSlab[Attempt](set, 't'), calls: table.LoadSlab[Call](set, 'k'),
		kinds: map[string]*wire.PendingCall{}, deadlines: newDeadlines(), trips: &set.Trips,
	}
	for t := range a.rows.All() {
		a.index(t)
		for _, w := range t.Waits {
			log.CountKept(t.Id.Workflow, int(w.KeptBytes))
		}
	}
	for _, c := range slices.SortedFunc(a.calls.All(), byEffect) {
		a.indexCall(a.rows.At(c.attempt), c)
	}
	return a
}

// Open adds an attempt, which is born at the next position.
func (a *Table) Open(id *wire.Attempt) *Attempt {
	t := a.rows.New()
	room := table.Room(t.nameRoom[:])
	wire.Overwrite(&t.id, id)
	t.id.Workflow = room.String(id.Workflow)
	t.Id, t.Born, t.BornUs, t.Waits = &t.id, a.log.Next(), a.log.ClockUs, t.waitRoom[:0]
	a.index(t)
	return t
}

func (a *Table) index(t *Attempt) {
	t.hash, t.PendingCalls = table.HashName(t.Id.Workflow), t.callRoom[:0]
	a.byWorkflow.Add(t.hash, t.Number())
	a.byBirth.Add(table.HashPosition(t.Born), t.Number())
	a.deadlines.add(t)
}

// Close removes an attempt that has been decided.
func (a *Table) Close(t *Attempt) {
	cluster.Assert(t.Decided && !t.HasIntent, "an attempt is removed only after its decision")
	cluster.Assert(len(t.PendingCalls)+len(t.Waits) == 0, "a decided attempt has settled every call, and answered every command")
	a.byWorkflow.Remove(t.hash, t.Number())
	a.byBirth.Remove(table.HashPosition(t.Born), t.Number())
	a.deadlines.remove(t)
	a.rows.Remove(t)
}

// Branches returns the open attempts of a workflow id, oldest first. The list is valid until the next call.
func (a *Table) Branches(workflow string) []*Attempt {
	a.branches = a.branches[:0]
	for number := range a.byWorkflow.Candidates(table.HashName(workflow)) {
		if t := a.rows.At(number); t.Id.Workflow == workflow {
			a.branches = append(a.branches, t)
		}
	}
	if len(a.branches) > 1 {
		slices.SortFunc(a.branches, ByBirth)
	}
	return a.branches
}

// Get returns an attempt if it is open, and otherwise nil. id may be nil.
func (a *Table) Get(id *wire.Attempt) *Attempt {
	for _, t := range a.Branches(id.GetWorkflow()) {
		if t.Id.Attempt == id.GetAttempt() {
			return t
		}
	}
	return nil
}

// BornAt returns the open attempt that was born at a position, or nil.
func (a *Table) BornAt(position uint64) *Attempt {
	if position == 0 {
		return nil
	}
	for number := range a.byBirth.Candidates(table.HashPosition(position)) {
		if t := a.rows.At(number); t.Born == position {
			return t
		}
	}
	return nil
}

// Len counts the open attempts.
func (a *Table) Len() int { return a.rows.Len() }

// Empty reports whether no attempt or call is left, in the rows or in any index.
func (a *Table) Empty() bool {
	return a.rows.Len()+a.calls.Len()+a.byWorkflow.Len()+a.byBirth.Len()+a.firstSends.Len()+a.deadlines.near.Len() == 0
}

// All yields the open attempts, in an order that means nothing but is the same in every replica.
// It takes some milliseconds for each 100,000.
func (a *Table) All() iter.Seq[*Attempt] { return a.rows.All() }

// ByBirth orders attempts, the oldest first.
func ByBirth(a, b *Attempt) int { return cmp.Compare(a.Born, b.Born) }

// Age is the attempt's timestamp. Until it takes one it is younger than everybody.
func (t *Attempt) Age() frontier.Timestamp {
	if t.Timestamp == 0 {
		return frontier.Newest
	}
	return frontier.Timestamp(t.Timestamp)
}

// Seniority is the attempt's rank in a deadlock: its birth, or the one that it has inherited.
func (t *Attempt) Seniority() uint64 { return cmp.Or(t.Since, t.Born) }

// Seal returns the attempt's seal while that is waiting.
func (t *Attempt) Seal() *wire.Seal {
	for _, w := range t.Waits {
		if seal := w.Command.GetSeal(); seal != nil {
			return seal
		}
	}
	return nil
}
