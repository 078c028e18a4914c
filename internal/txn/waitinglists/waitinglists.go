// Package waitinglists keeps room under the cluster's bounds for the workflows that those have refused.
//
// [wire.WaitingList] has the rule, which gateways follow at their own bounds too. This package keeps one list for each
// bound in the log's state. A bound that has refused nobody has no list.
package waitinglists

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

const maxWaitingLists = 16

// Table is the lists.
type Table struct {
	log     *cluster.State
	lists   table.Single[wire.WaitingListsRow, *wire.WaitingListsRow]
	refused func(bound, workflow string)
}

// Load opens the row, whose prefix is 'q'. refused is told of every refusal.
func Load(set *table.Set, log *cluster.State, refused func(bound, workflow string)) *Table {
	return &Table{log: log, lists: table.LoadSingle[wire.WaitingListsRow](set, 'q'), refused: refused}
}

// Empty reports whether no bound has refused anybody lately.
func (l *Table) Empty() bool { return len(l.lists.Row.Lists) == 0 }

// Admits reports whether a workflow may add one to a bound's count, and updates the waiting list.
func (l *Table) Admits(bound, workflow string, count, limit uint64) bool {
	if !l.HasRoomFor(bound, workflow, count, limit) {
		l.NoteRefusal(bound, workflow)
		return false
	}
	l.NoteAdmission(bound, workflow)
	return true
}

// NoteAdmission stops keeping room for a workflow that has got in.
func (l *Table) NoteAdmission(bound, workflow string) {
	if place := l.waitingList(bound).PlaceOf(workflow); place != nil {
		l.lists.Edit()
		place.ExpectedUntilUs = 0
	}
}

// AdmitsWithoutGrowing is Admits for a queue that has no set limit, and has been found too long.
// Its length at the first refusal is its limit for as long as it has a list.
func (l *Table) AdmitsWithoutGrowing(bound, workflow string, length uint64) bool {
	if list := l.waitingList(bound); list != nil {
		return l.Admits(bound, workflow, length, list.Limit)
	}
	l.NoteRefusal(bound, workflow)
	if list := l.waitingList(bound); list != nil {
		list.Limit = length
	}
	return false
}

// HasRoomFor changes nothing, so a query may use it.
func (l *Table) HasRoomFor(bound, workflow string, count, limit uint64) bool {
	return l.waitingList(bound).HasRoomFor(l.log.ClockUs, workflow, count, limit)
}

// NoteRefusal gives a workflow a place on a bound's list, or renews its place.
func (l *Table) NoteRefusal(bound, workflow string) {
	l.refused(bound, workflow)
	l.lists.Edit()
	list := l.waitingList(bound)
	if list == nil {
		if len(l.lists.Row.Lists) == maxWaitingLists {
			return
		}
		list = &wire.WaitingList{Bound: strings.Clone(bound)}
		l.lists.Row.Lists = append(l.lists.Row.Lists, list)
	}
	list.NoteRefusal(l.log.ClockUs, workflow)
}

func (l *Table) waitingList(bound string) *wire.WaitingList {
	for _, list := range l.lists.Row.Lists {
		if list.Bound == bound {
			return list
		}
	}
	return nil
}

// ForgetPlaces drops the places of those who have not been refused for long.
func (l *Table) ForgetPlaces() {
	if l.Empty() {
		return
	}
	l.lists.Edit()
	l.lists.Row.Lists = slices.DeleteFunc(l.lists.Row.Lists, func(list *wire.WaitingList) bool {
		list.ForgetPlaces(l.log.ClockUs)
		return len(list.Places) == 0
	})
}
