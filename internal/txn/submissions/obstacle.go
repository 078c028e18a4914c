package submissions

import "sluice/internal/transport/wire"

// An outage is retried without limit, and each attempt of a submitted workflow makes and undoes its reversible calls:
//
//	a workflow charges, and finds a service down       it aborts, and is refunded
//	its next attempt charges, and finds it still down  and so on, for hours
//
// So a submission remembers its **obstacle**: the read that failed, or the bound that was full. Its next attempts look at
// that before their first reversible call, and end there while it lasts (W8).

const (
	// heedAfterCompensated spares a workflow that has been unlucky once.
	heedAfterCompensated = 2
	// maxObstacleUs lets an attempt through all the same. The read may name a call that has been undone, and so fail for ever.
	maxObstacleUs = 3600 * 1_000_000
)

// NoteObstacle takes what has stopped a workflow, if that is a submission with no obstacle yet.
func (s *Table) NoteObstacle(workflow string, o *wire.Obstacle) {
	if row := s.Get(workflow); row != nil && row.Obstacle == nil && row.Compensated >= heedAfterCompensated-1 {
		o = wire.Copy(o)
		o.SinceUs = s.log.ClockUs
		s.setObstacle(row, o)
	}
}

// Obstacle returns what an attempt must look at before its first reversible call, or nil.
func (s *Table) Obstacle(id *wire.Attempt) *wire.Obstacle {
	row := s.Holds(id.Workflow, id.Grant)
	if row.GetCompensated() < heedAfterCompensated || s.log.ClockUs >= row.Obstacle.GetSinceUs()+maxObstacleUs {
		return nil
	}
	return row.Obstacle
}

// PassObstacle takes an attempt that has logged a reversible call.
func (s *Table) PassObstacle(id *wire.Attempt) {
	if row := s.Holds(id.Workflow, id.Grant); row.GetObstacle() != nil {
		s.setObstacle(row, nil)
	}
}

func (s *Table) setObstacle(row *Row, o *wire.Obstacle) {
	s.rows.Edit(row.Workflow)
	s.log.CountKept(row.Name, o.SizeVT()-row.Obstacle.SizeVT())
	row.Obstacle = o
}
