package submissions

import (
	"sluice/api"
	"sluice/internal/transport/wire"
)

// batch is what one Dispatch has granted.
type batch struct {
	takers []*wire.TakerRow // in the order of their first grants
	grants map[*wire.TakerRow][]*api.Assignment
	bytes  map[*wire.TakerRow]int
}

// answer has a worker's Take answered at the end of the Dispatch.
func (r *batch) answer(taker *wire.TakerRow) {
	if r.grants == nil {
		r.grants, r.bytes = map[*wire.TakerRow][]*api.Assignment{}, map[*wire.TakerRow]int{}
	}
	if _, listed := r.grants[taker]; !listed {
		r.takers, r.grants[taker] = append(r.takers, taker), nil
	}
}

func (r *batch) grantsOf(taker *wire.TakerRow) int { return len(r.grants[taker]) }

func (r *batch) bytesOf(taker *wire.TakerRow) int { return r.bytes[taker] }

// assign adds a new grant to a worker's answer.
func (s *Table) assign(r *batch, taker *wire.TakerRow, row *Row) {
	r.answer(taker)
	a := s.assignment(row)
	r.grants[taker] = append(r.grants[taker], a)
	r.bytes[taker] += a.SizeVT()
}

// tell answers the workers' Takes.
func (s *Table) tell(r *batch) {
	for _, taker := range r.takers {
		s.owner.Tell(s.stopWaiting(taker), &wire.Reply{Assignments: r.grants[taker]})
	}
}
