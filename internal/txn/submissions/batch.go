package submissions

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// batch is what one Dispatch has granted. The next uses its memory.
type batch struct {
	answers     []answer // in the order of their workers' first grants
	places      map[*wire.TakerRow]int
	assignments wire.Arena[api.Assignment]
}

type answer struct {
	taker  *wire.TakerRow
	grants []*api.Assignment
	bytes  int
}

// answer has a worker's Take answered at the end of the Dispatch.
func (r *batch) answer(taker *wire.TakerRow) *answer {
	place, listed := r.places[taker]
	if !listed {
		if r.places == nil {
			r.places = map[*wire.TakerRow]int{}
		}
		place = len(r.answers)
		r.places[taker], r.answers = place, slices.Grow(r.answers, 1)[:place+1]
		r.answers[place].taker = taker
	}
	return &r.answers[place]
}

func (r *batch) soFar(taker *wire.TakerRow) answer {
	if place, listed := r.places[taker]; listed {
		return r.answers[place]
	}
	return answer{}
}

func (r *batch) grantsOf(taker *wire.TakerRow) int { return len(r.soFar(taker).grants) }

func (r *batch) bytesOf(taker *wire.TakerRow) int { return r.soFar(taker).bytes }

// assign adds a new grant to a worker's answer.
func (s *Table) assign(r *batch, taker *wire.TakerRow, row *Row) {
	to, a := r.answer(taker), s.fillAssignment(r.assignments.Next(), row)
	to.grants, to.bytes = append(to.grants, a), to.bytes+a.SizeVT()
}

// tell answers the workers' Takes, and empties the batch.
func (s *Table) tell(r *batch) {
	for i, to := range r.answers {
		reply := s.blank()
		reply.Assignments = to.grants
		s.owner.Tell(s.stopWaiting(to.taker), reply)
		for _, a := range to.grants {
			a.InputJson, a.Steps, a.Woke = "", nil, nil // which may be large
		}
		delete(r.places, to.taker)
		r.answers[i] = answer{grants: to.grants[:0]}
	}
	r.answers = r.answers[:0]
	r.assignments.Reset()
}

// blank returns an empty reply, which must be sent before it is called again.
func (s *Table) blank() *wire.Reply {
	s.reply = wire.Reply{}
	return &s.reply
}
