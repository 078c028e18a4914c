package outbox

import (
	"github.com/google/btree"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// schedule is a stored set of effects, each with a time, in a list for each service.
type schedule struct {
	*table.Table[uint64, wire.PostponedRow, *wire.PostponedRow]
	lists map[string]*btree.BTreeG[dueEffect]
}

type dueEffect struct {
	us     int64
	effect uint64
}

func (a dueEffect) before(b dueEffect) bool {
	return a.us < b.us || a.us == b.us && a.effect < b.effect
}

func loadSchedule(set *table.Set, prefix byte) schedule {
	s := schedule{table.Resident[uint64, wire.PostponedRow](set, prefix), map[string]*btree.BTreeG[dueEffect]{}}
	for row := range s.All() {
		s.index(row)
	}
	return s
}

func (s schedule) index(row *wire.PostponedRow) {
	if s.lists[row.Service] == nil {
		s.lists[row.Service] = btree.NewG(16, dueEffect.before)
	}
	s.lists[row.Service].ReplaceOrInsert(dueEffect{row.DueUs, row.Effect})
}

func (s schedule) put(effect uint64, service string, dueUs int64) {
	s.remove(effect)
	row := s.Insert(effect)
	*row = wire.PostponedRow{Effect: effect, Service: service, DueUs: dueUs}
	s.index(row)
}

func (s schedule) remove(effect uint64) {
	if row := s.Get(effect); row != nil {
		s.lists[row.Service].Delete(dueEffect{row.DueUs, effect})
		s.Delete(effect)
	}
}

// firstDue returns the first of a service's effects if its time has come, and otherwise 0.
func (s schedule) firstDue(service string, nowUs int64) uint64 {
	if list := s.lists[service]; list != nil {
		if first, found := list.Min(); found && first.us <= nowUs {
			return first.effect
		}
	}
	return 0
}

// hasten makes all of a service's effects due.
func (s schedule) hasten(service string, nowUs int64) {
	for s.count(service) > 0 {
		last, _ := s.lists[service].Max()
		if last.us <= nowUs {
			return
		}
		s.put(last.effect, s.Get(last.effect).Service, nowUs)
	}
}

func (s schedule) count(service string) int {
	if list := s.lists[service]; list != nil {
		return list.Len()
	}
	return 0
}
