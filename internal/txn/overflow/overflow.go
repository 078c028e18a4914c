// Package overflow keeps the workflows that a record's queue or a database's lane could not take, and calls them back.
//
// A workflow that tried again whenever it liked would feed the queue that had refused it:
//
//	a charges, finds the queue full, and is refunded      it runs again, charges, and is refused again
//	those runs take the cores, so the queue moves slowly  more are refused, and the load that it used to carry now keeps it full
//
// So its id gets a place in the queue's **overflow**. The contract:
//
//   - A place waits, and then is called. The caller starts no attempt of an id that waits, and undoes no workflow twice for a queue that moves.
//   - Places are called in the order in which they were given, at the pace of their queue (pace.go). One that needs no turn takes none.
//   - A place outlasts its attempts. It ends with Leave, or when its workflow has been absent for a minute.
package overflow

import (
	"cmp"
	"strings"

	"github.com/google/btree"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

const (
	// maxPlaces bounds the memory, to about 100 MB.
	maxPlaces = 500_000
	// absenceUs is far longer than a caller waits before it tries an id again.
	absenceUs = 60_000_000
	// maxSweptPlaces bounds the places that one sweep calls for a queue, and those that it forgets.
	maxSweptPlaces = 1024
)

// Owner is the state machine around the overflows.
type Owner interface {
	// PaceOf says how a queue is moving.
	PaceOf(queue string) Pace
	// Present reports whether a workflow has an open attempt, or is a submission.
	Present(workflow string) bool
	// NeedsNoTurn reports whether something else paces a workflow, so that a queue which moves can call it at once.
	NeedsNoTurn(queue, workflow string) bool
	// Called has a workflow go on, if it is present.
	Called(workflow string)
}

type place = wire.OverflowPlaceRow

// Table is the overflows of all queues.
type Table struct {
	log    *cluster.State
	owner  Owner
	places *table.Table[string, place, *place]                       // by workflow
	queues *table.Table[string, wire.OverflowRow, *wire.OverflowRow] // those for which some place waits

	// Indexes.
	waiting map[string]*btree.BTreeG[*place] // by queue, in the order of their positions
	bySeen  *btree.BTreeG[*place]
}

// Load opens the tables, whose prefixes are '(' and ')'.
func Load(set *table.Set, log *cluster.State, owner Owner) *Table {
	o := &Table{
		log: log, owner: owner, places: table.Resident[string, place](set, '('), queues: table.Resident[string, wire.OverflowRow](set, ')'),
		waiting: map[string]*btree.BTreeG[*place]{}, bySeen: btree.NewG(16, seenEarlier),
	}
	for p := range o.places.All() {
		o.index(p)
	}
	return o
}

func seenEarlier(a, b *place) bool {
	return cmp.Or(cmp.Compare(a.SeenUs, b.SeenUs), cmp.Compare(a.Position, b.Position)) < 0
}

// Has reports whether a workflow has a place.
func (o *Table) Has(workflow string) bool { return o.find(workflow) != nil }

// Awaited returns the queue that has yet to call a workflow, or "".
func (o *Table) Awaited(workflow string) string { return o.find(workflow).GetQueue() }

// Awaits reports whether any workflow waits for a queue's call.
func (o *Table) Awaits(queue string) bool { return o.waiting[queue] != nil }

// IsCalled reports whether a workflow has a place that has been called.
func (o *Table) IsCalled(workflow string) bool { return o.Has(workflow) && o.Awaited(workflow) == "" }

func (o *Table) find(workflow string) *place {
	if o.places.Len() == 0 {
		return nil
	}
	return o.places.Get(workflow)
}

// Join has a workflow wait for a queue's call. One that has had a place keeps its position.
// It reports false if no place is left.
func (o *Table) Join(queue, workflow string) bool {
	p := o.places.Edit(workflow)
	switch {
	case p != nil:
		o.unindex(p)
	case o.places.Len() >= maxPlaces:
		return false
	default:
		p = o.places.Insert(workflow)
		p.Workflow, p.Position = strings.Clone(workflow), o.log.Next()
	}
	p.Queue, p.SeenUs = strings.Clone(queue), o.log.ClockUs
	o.index(p)
	if o.queues.Get(queue) == nil {
		q := o.queues.Insert(queue)
		q.Queue, q.CalledUs, q.BusyUs = p.Queue, o.log.ClockUs, o.log.ClockUs
	}
	return true
}

// ExpectAfter notes that a workflow has been told to come back after a time.
func (o *Table) ExpectAfter(workflow string, us int64) {
	if p := o.find(workflow); p != nil {
		o.see(p, p.Queue, o.log.ClockUs+us)
	}
}

// NoteUndone remembers that a workflow has paid for its place with its work.
func (o *Table) NoteUndone(workflow string) {
	if p := o.places.Edit(workflow); p != nil {
		p.Undone = true
	}
}

// WasUndone reports whether NoteUndone has been called for a workflow's place.
func (o *Table) WasUndone(workflow string) bool { return o.find(workflow).GetUndone() }

// Leave ends a workflow's place, if it has one.
func (o *Table) Leave(workflow string) {
	if p := o.find(workflow); p != nil {
		o.unindex(p)
		o.places.Delete(workflow)
	}
}

// Sweep calls those whose turn has come, and forgets those who have gone.
func (o *Table) Sweep() {
	o.callAll()
	for range maxSweptPlaces {
		switch p, found := o.bySeen.Min(); {
		case !found || o.log.ClockUs-p.SeenUs < absenceUs:
			return
		case o.owner.Present(p.Workflow):
			o.see(p, p.Queue, o.log.ClockUs)
		default:
			o.Leave(p.Workflow)
		}
	}
}

// see renews a place. queue is the one that it waits for from now on, or "" if it is called.
func (o *Table) see(p *place, queue string, atUs int64) {
	o.places.Edit(p.Workflow)
	o.unindex(p)
	p.Queue, p.SeenUs = queue, atUs
	o.index(p)
}

func (o *Table) index(p *place) {
	o.bySeen.ReplaceOrInsert(p)
	if p.Queue == "" {
		return
	}
	if o.waiting[p.Queue] == nil {
		o.waiting[p.Queue] = btree.NewG(16, func(a, b *place) bool { return a.Position < b.Position })
	}
	o.waiting[p.Queue].ReplaceOrInsert(p)
}

func (o *Table) unindex(p *place) {
	o.bySeen.Delete(p)
	if p.Queue == "" {
		return
	}
	o.waiting[p.Queue].Delete(p)
	if o.waiting[p.Queue].Len() == 0 {
		delete(o.waiting, p.Queue)
	}
}
