package submissions

import "sluice/internal/transport/wire"

// A worker's lease outlives it by seconds, and a lost attempt is held against the workflow. So (W28):
//
//   - a grant whose worker's connection had closed is no loss;
//   - a submission that has lost an attempt goes only to a worker that has just asked, since a machine may die without closing anything.
//
// Otherwise:
//
//	idle workers are killed, one a second       a submission is granted to the first, whose Take still waits
//	each lease expires, and the next gets it    after five, it has failed without having run

// freshTakeUs is how long a Take shows that its worker lives.
const freshTakeUs = 100_000

// EndTake takes a gateway's word that a Take's reply has not reached its worker, and never will. It ends the Take, and the grants
// that were made for it. It does nothing once the worker has sent another, which is told of those grants.
func (s *Table) EndTake(take *wire.Take) {
	taker := s.takers.Get(take.GetRequest().GetLease())
	if take.GetId() == 0 || taker.GetTake() != take.Id {
		return
	}
	s.stopWaiting(taker)
	for _, row := range s.holding(taker.Lease).byGrant() {
		if row.Grant > taker.Since {
			s.requeue(row, interrupted, 0, func() { row.Reason = "its worker had gone before it could be told" })
		}
	}
}

// mustAskAgain reports whether a worker has to show that it lives before it is granted a submission. Its Take is then
// answered with what else it has been granted, or with nothing, so a live worker sends another.
func (s *Table) mustAskAgain(r *batch, taker *wire.TakerRow, row *Row) bool {
	if row.Lost == 0 || s.log.ClockUs-taker.SinceUs <= freshTakeUs {
		return false
	}
	r.answer(taker)
	return true
}
