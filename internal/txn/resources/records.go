package resources

import (
	"bytes"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/record"
	"sluice/internal/txn/table"
)

// Set changes what is known of a record. It copies the value.
func (r *Row) Set(known bool, value []byte, version uint64) {
	r.Edit()
	room := table.Room(r.valueRoom[:])
	r.Known, r.Value, r.Version = known, room.Bytes(value), version
}

// Adopt takes the value that a valid run loaded for the committed one, unless that is known.
func (r *Row) Adopt(loaded *wire.Base) {
	if !r.Known {
		cluster.Assert(len(r.Deferred) == 0, "a deferred record becomes known only together with its deferred writes")
		r.Set(true, loaded.Value, loaded.Version)
	}
}

// Base returns a record's committed value, given what the asker has of it. The result is valid until ReuseBases.
//
// A value that a gateway loaded carries the position from before the load was sent. It counts only if nothing that has
// changed since then has been forgotten. Otherwise:
//
//	A's load finds x = 1, and its reply is slow      B commits x = 2, which is delivered and then forgotten
//	A commits on x = 1                               B's update is lost
//
// Any such position will do, even one at which a write was owed, because that write's delivery is a change.
func (t *Table) Base(had *wire.Base) *wire.Base {
	b, _ := t.base(had)
	return b
}

func (t *Table) base(had *wire.Base) (*wire.Base, *Row) {
	b := t.newBase(had.GetResource())
	if t.store.Has(b.Resource) {
		b.Value = t.store.Get(b.Resource)
		return b, nil
	}
	r, committed := t.remembered(b.Resource)
	switch {
	case committed.known:
		b.Value, b.Version = committed.value, committed.version
	case r != nil && r.Tracker != 0:
		b.State = wire.Base_UNSETTLED
	case r != nil && len(r.Deferred) > 0: // what the asker has loaded lacks those writes
		b.State, b.Deferred = wire.Base_ASK_SERVICE, true
	case t.Current(had):
		b.Value, b.Version = had.Value, had.Version
	default:
		b.State = wire.Base_ASK_SERVICE
	}
	return b, r
}

func (t *Table) newBase(name string) *wire.Base {
	b := t.bases.Next()
	*b = wire.Base{Resource: name, Position: t.log.Position}
	return b
}

// ReuseBases ends the life of all the bases that have been returned.
func (t *Table) ReuseBases() { t.bases.Reset() }

// Probe is Base for a query. What is remembered of an external record is not what its service
// holds, so the asker is sent through the log, where it is refused.
func (t *Table) Probe(had *wire.Base) *wire.Base {
	b, r := t.base(had)
	if r != nil && r.External {
		b.State, b.Value, b.Version = wire.Base_UNSETTLED, nil, 0
	}
	return b
}

// AskService returns the base that has a gateway load a record.
func (t *Table) AskService(name string) *wire.Base {
	return &wire.Base{Resource: strings.Clone(name), State: wire.Base_ASK_SERVICE, Position: t.log.Position}
}

// Committed returns a record's row, or nil, and its committed value if that is remembered.
func (t *Table) Committed(name string) (r *Row, value []byte, known bool) {
	r, m := t.remembered(name)
	return r, m.value, m.known
}

// StillValid reports whether a run's operations on a record get the same answers from its current value.
func StillValid(a *wire.Access, current *wire.Base) bool {
	if a.Decided && bytes.Equal(a.Base.Value, current.Value) {
		return true // its answers may follow from what the decider made of its own writes
	}
	return current.State == wire.Base_KNOWN && record.StillValid(a.Base.Value, current.Value, a.Ops)
}

// ValueSince returns the value that a record has had ever since a position, or nil if that is not certain.
// It is certain only of a record that is not remembered, since that has not changed after the horizon.
func (t *Table) ValueSince(a *wire.Access, position uint64) *wire.Base {
	r, m := t.remembered(a.Base.Resource)
	if a.Account || a.Decided || a.Embedded || t.Horizon() >= position || r != nil || m.known || m.changed >= position {
		return nil
	}
	return t.Base(a.Base)
}

// MarkExternal notes that a record's service does not hold its committed value. Runs that use the record
// are refused until it is no longer in use. It is then forgotten, and its service is believed again.
func (r *Row) MarkExternal() {
	cluster.Assert(r.InUse(), "only a record that is in use is marked as external")
	r.Edit()
	r.External, r.OnlyParked = true, false
}

// MarkParked is MarkExternal for a record whose write is parked. Unlike one that is given up, that write may yet be delivered.
func (t *Table) MarkParked(r *Row) {
	onlyParked := !r.External || r.OnlyParked
	r.MarkExternal()
	r.OnlyParked = onlyParked
}

// ExternalWrite is why a run that uses an external record is refused.
func (t *Table) ExternalWrite(r *Row, id *wire.Attempt) *api.Error {
	reason := api.Errorf(api.Error_EXTERNAL_WRITE, "%s does not hold what Sluice committed; see the parked effects", r.Name)
	reason.Retryable = t.log.OutwaitsOperator(id)
	return reason
}

// DistrustAll follows a restore, after which what is known of records and accounts is old.
// Those that are in use are refused until that use has ended, and the others are forgotten at once: a row
// that has another below it would not go to the cache, and so not expire.
func (t *Table) DistrustAll() {
	for r := range t.rows.All() {
		switch {
		case !r.Known && r.Tracker == 0:
		case r.InUse():
			r.MarkExternal()
		default:
			t.forget(r)
		}
	}
}

// Known returns, in order, the records of some collections whose values are remembered. It is slow.
func (t *Table) Known(collections map[string]bool) (names []string) {
	if len(collections) == 0 {
		return nil
	}
	consider := func(name string) {
		if !collections[Root(name)] {
			return
		}
		if _, m := t.remembered(name); m.known {
			names = append(names, strings.Clone(name))
		}
	}
	for r := range t.rows.All() {
		consider(r.Name)
	}
	for name := range t.cache.Names() {
		consider(name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Forget drops the values of some collections. A record that is in use is
// refused instead, and is forgotten once what it is owed has been settled.
func (t *Table) Forget(collections map[string]bool) {
	for _, name := range t.Known(collections) {
		if r := t.Use(name); r.InUse() {
			r.MarkExternal()
		} else {
			t.forget(r)
		}
	}
}
