// Package forms chooses which steps of a promise are late, and which are made early, in a prepared transaction (I53).
//
// A step is late only if its collection allows that, and nothing else in its run stands in the way. A late write is
// rehearsed without the early ones, and made while its promise still has its read locks. So no early step may need it,
// and it may touch nothing that those locks cover. The package is pure. Package run calls it when it seals a promise.
package forms

import (
	"slices"

	"sluice/internal/transport/wire"
)

// Use is all that a run does to one record, or else one statement, SQL read or search.
type Use struct {
	Database string
	// Form starts as what the use would be if it were alone, and can only become EARLY.
	Form   wire.Reservation
	Writes bool
	Reads  bool // of a write: its run has got an answer from the row, which another program may write
	// Absent has the table in which it has found no row, and which it locks instead.
	Absent []string
	// Tables are those that a write, or the update of a shared row's held units, may change, or those that a read has no row to lock in.
	// A read of a record has none.
	Tables    []string
	AnyTables bool // they are not known
	OwnRows   bool // even so, it uses no rows but its run's own, and only in the tables that its code names
	Named     []string
}

func (u *Use) isEarly() bool { return u.Form == wire.Reservation_EARLY }

func (u *Use) isLateCheck() bool { return u.Form == wire.Reservation_SHARED && !u.Writes }

// locksTables reports whether it is a read that shuts all writers out of its tables.
func (u *Use) locksTables() bool {
	return u.isEarly() && !u.Writes && (u.AnyTables || len(u.Tables) > 0)
}

func (u *Use) meets(other *Use) bool {
	isShared := func(table string) bool { return slices.Contains(other.Tables, table) }
	return u.Database == other.Database && (u.AnyTables || other.AnyTables || slices.ContainsFunc(u.Tables, isShared))
}

// KeepChecks precedes Choose. A late check's held units end with its database's late writes, so it is early if any write may commit after those. Otherwise:
//
//	a promise checks that an account has funds, and those units end     another program empties the account, since it has no orders
//	the other database commits the order
func KeepChecks(uses []*Use, lateFirst bool) {
	for _, u := range uses {
		writesElsewhere := func(other *Use) bool { return other.Writes && other.Database != u.Database }
		if u.isLateCheck() && (lateFirst || slices.ContainsFunc(uses, writesElsewhere)) {
			u.Form = wire.Reservation_EARLY
			u.Tables, u.AnyTables = nil, false
		}
	}
}

// Choose sets the Form of each use.
func Choose(uses []*Use) {
	for changed := true; changed; {
		changed = false
		// A transaction that has written a table is the only one that can lock it, so that lock would end before the late writes.
		locksEndEarly := slices.ContainsFunc(uses, func(read *Use) bool {
			return read.locksTables() && slices.ContainsFunc(uses, func(write *Use) bool { return write.isEarly() && write.Writes && write.meets(read) })
		})
		for _, u := range uses {
			rulesOut := func(early *Use) bool { return early.isEarly() && early.rulesOut(u) }
			if !u.isEarly() && (locksEndEarly && u.Form.IsLate() || slices.ContainsFunc(uses, rulesOut)) {
				u.Form, changed = wire.Reservation_EARLY, true
				if !u.Writes { // a check holds no units now
					u.Tables, u.AnyTables = nil, false
				}
			}
		}
	}
}

// rulesOut reports whether an early use needs another to be early too.
func (u *Use) rulesOut(other *Use) bool {
	switch {
	case other.isLateCheck() && u.Reads: // the late writes go first
		return true
	case other.isLateCheck() && !u.Writes:
		// The log lets a check and a read share a row. Otherwise:
		//
		//	A locks what B checks, and B what A checks     each one's units can be given back only after the other's
		return true
	case u.Database != other.Database:
		return false
	case other.Form.IsLate() && slices.ContainsFunc(other.Tables, func(table string) bool { return slices.Contains(u.Absent, table) }):
		return true
	case !u.Writes:
		return other.Form.IsLate() && (other.AnyTables || u.locksTables() && u.meets(other))
	}
	// A put may refer to what an early write inserts, and a read may see it. An add commutes with all but code that may use its row. Otherwise:
	//
	//	a run takes 3 of 10, and a statement notes what is left     the statement is made first, and notes 10
	isNamed := func(table string) bool { return slices.Contains(u.Named, table) }
	return other.Form != wire.Reservation_SHARED || other.AnyTables || u.AnyTables && (!u.OwnRows || slices.ContainsFunc(other.Tables, isNamed))
}
