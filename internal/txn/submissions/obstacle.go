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

// ForgetStall drops an obstacle that was only a stall under a grant, since that grant has newer word. Otherwise:
//
//	a workflow charges, makes a slow read, and finds another service down     the slow read stays its obstacle
//	its next attempt gets an answer to that, and charges                      and so on
func (s *Table) ForgetStall(workflow string, grant uint64) {
	if row := s.Get(workflow); grant != 0 && row.GetObstacle().GetStalledGrant() == grant {
		s.setObstacle(row, nil)
	}
}

// NoteObstacle takes what has stopped a workflow under a grant, if that is a submission with no obstacle yet but that grant's stall.
func (s *Table) NoteObstacle(workflow string, grant uint64, o *wire.Obstacle) {
	s.ForgetStall(workflow, grant)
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
