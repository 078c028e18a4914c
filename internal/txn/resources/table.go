package resources

import (
	"sluice/internal/gotune/prefetch"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/embedded"
	"sluice/internal/txn/table"
)

// Owner is the state machine around the table.
type Owner interface {
	// Freed says that a command which waits for a resource, or for one above it, may be able to go on.
	Freed(r *Row)
	// DropTracker says that the row of an account no longer has its balance tracker.
	DropTracker(tracker uint32)
	// Watching says that more resources have just come to be watched.
	Watching()
}

// Table is all that is remembered of resources.
type Table struct {
	log   *cluster.State
	owner Owner
	store *embedded.Store
	all   table.Single[wire.ResourcesRow, *wire.ResourcesRow]
	rows  *table.Slab[Row, *Row]
	cache *table.Pages

	narrowed *table.Table[uint64, wire.NarrowedRow, *wire.NarrowedRow] // by effect

	byName  table.Index
	deep    deepIndex
	watched map[string]bool // as in all
	unused  []*Row          // may be ready for the cache. It is empty between entries

	bases    wire.Arena[wire.Base]
	writes   wire.Arena[wire.Write]
	encoded  []byte
	hint     []byte // starts with hints
	expected []table.Hash
	trips    *prefetch.Queue
}

// Row is a resource that is in use. Package accounts may set its Tracker.
type Row struct {
	table.Slot
	wire.ResourceRow

	hash   table.Hash
	unused bool // it is in Table.unused
	tree

	nameRoom  [40]byte
	valueRoom [24]byte
}

// Load opens the tables, whose prefixes are 'r', 's', 'w' and 'Z'.
func Load(set *table.Set, log *cluster.State, owner Owner, store *embedded.Store) *Table {
	t := &Table{
		log: log, owner: owner, store: store, all: table.LoadSingle[wire.ResourcesRow](set, 'w'),
		rows: table.LoadSlab[Row](set, 'r'), cache: table.LoadPages(set, 's'), watched: map[string]bool{},
		narrowed: table.Resident[uint64, wire.NarrowedRow](set, 'Z'), trips: &set.Trips, hint: []byte(hints),
	}
	for _, root := range t.all.Row.Watched {
		t.watched[root] = true
	}
	for r := range t.rows.All() {
		r.hash = table.HashName(r.Name)
		t.byName.Add(r.hash, r.Number())
		if isDeep(r.Name) {
			r.deep = &t.deep
			t.deep.noteOwed(r)
		}
	}
	t.loadDeepChanges()
	for r := range t.rows.All() {
		t.link(r)
	}
	return t
}

// Get returns the row of a resource, or nil if that is not in use.
func (t *Table) Get(name string) *Row { return t.find(table.HashName(name), name) }

func (t *Table) find(hash table.Hash, name string) *Row {
	for number := range t.byName.Candidates(hash) {
		if r := t.rows.At(number); r.Name == name {
			return r
		}
	}
	return nil
}

// Use returns the row of a resource, and makes it from what is remembered if need be.
func (t *Table) Use(name string) *Row {
	hash := table.HashName(name)
	if r := t.find(hash, name); r != nil {
		return r
	}
	was := decodeMemory(t.cache.Get(hash, name))
	r := t.rows.New()
	room := table.Room(r.nameRoom[:])
	r.Name, r.hash = room.String(name), hash
	r.Changed, r.ChangedBelow, r.RepairTimesUs = was.changed, was.changedBelow, was.repairTimes()
	r.Set(was.known, was.value, was.version)
	t.byName.Add(hash, r.Number())
	if isDeep(name) {
		r.deep = &t.deep
	}
	t.link(r)
	t.noteUnused(r) // in case the caller leaves it unused
	return r
}

// InUse reports whether anything is undelivered or unsettled on the resource itself.
func (r *Row) InUse() bool { return r.Owed > 0 || len(r.locks) > 0 || r.Pins > 0 }

// Pin keeps a row until Unpin.
func (t *Table) Pin(r *Row) {
	r.Edit()
	r.Pins++
}

// Unpin follows Pin.
func (t *Table) Unpin(r *Row) {
	cluster.Assert(r.Pins > 0, "a resource is unpinned only after it was pinned")
	r.Edit()
	r.Pins--
	t.NoteFreed(r)
}

// NoteFreed follows anything that may let a waiter on a resource go on, or that may have been its last use.
func (t *Table) NoteFreed(r *Row) {
	t.owner.Freed(r)
	if r.InUse() {
		return
	}
	if r.External { // from now on its service is believed again
		r.Edit()
		r.Changed = t.log.Next()
		t.forget(r)
	}
	t.noteUnused(r)
}

func (t *Table) noteUnused(r *Row) {
	if !r.unused {
		r.unused, t.unused = true, append(t.unused, r)
	}
}

// forget drops a row's value now. The row then goes into the cache without one, which hides any older value there.
func (t *Table) forget(r *Row) {
	t.RaiseHorizon(r.Changed)
	r.Set(false, nil, 0)
	r.External, r.OnlyParked, r.RepairTimesUs = false, false, nil
	t.dropTracker(r)
	t.noteUnused(r)
}

func (t *Table) dropTracker(r *Row) {
	if r.Tracker != 0 {
		t.owner.DropTracker(r.Tracker)
		r.Tracker = 0
	}
}

// CacheUnused moves the rows that are no longer needed to the record cache. Call it at the end of each entry.
func (t *Table) CacheUnused() {
	t.expectUnused()
	for i := 0; i < len(t.unused); i++ { // a row's parent may join the list
		r := t.unused[i]
		r.unused = false
		if r.InUse() || r.hasChildren() {
			continue
		}
		cluster.Assert(!r.External && r.LastWrite == 0, "a record in the cache is owed nothing, and its service has its value")
		t.encoded = appendMemory(t.encoded[:0], r.memory(), r.RepairTimesUs)
		t.cache.Put(r.hash, r.Name, t.encoded, max(r.Changed, r.ChangedBelow), t.log.ClockUs)
		t.byName.Remove(r.hash, r.Number())
		t.rows.Remove(r)
		t.dropTracker(r)
		t.unlink(r)
	}
	clear(t.unused)
	t.unused = t.unused[:0]
}

// ForgetOld forgets what has been in the cache for record_memory.
func (t *Table) ForgetOld() { t.expire(t.log.ClockUs - t.log.Settings.RecordMemoryUs) }

// ForgetAll empties the cache.
func (t *Table) ForgetAll() { t.expire(t.log.ClockUs) }

func (t *Table) expire(byUs int64) {
	t.RaiseHorizon(t.cache.Expire(byUs))
	t.deep.forgetUpTo(t.Horizon())
}

// Horizon is the last change to any resource that has been forgotten.
func (t *Table) Horizon() uint64 { return t.all.Row.Horizon }

// RaiseHorizon has every load and opaque read from before a position count as stale.
func (t *Table) RaiseHorizon(position uint64) {
	if position > t.Horizon() {
		t.all.Edit().Horizon = position
	}
}
