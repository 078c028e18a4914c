package submissions

import "sluice/internal/transport/wire"

// A grant may have several attempts side by side, which are the workflow's branches (W14). The log hears of a branch only when
// that does something, so it cannot tell that all have ended. The end of one therefore leaves the grant to its worker. Otherwise:
//
//	branch 0 makes no progress, and aborts     the grant ends, while branch 1 is thinking and would have committed
//	the same happens under each grant          the workflow is parked

// Race is a grant that has branches.
type Race struct {
	Workflow string
	Grant    uint64
}

// Races reports whether an attempt is one of the branches of a grant.
func (s *Table) Races(id *wire.Attempt) bool { return s.Holds(id.Workflow, id.Grant).GetBranches() > 1 }

// Win notes the branch that is about to ask a person. No other runs again, even if its attempt is not there to be adopted. Otherwise:
//
//	branch 1 asks before it has made a call, so the log has no attempt     the person says no
//	all branches start again                                               branch 0 commits before branch 1 has read that answer
func (s *Table) Win(row *Row, attempt uint32) {
	if row.Branches > 1 {
		s.rows.Edit(row.Workflow).Winner = attempt
	}
}

// winnerOf returns nil while the race is open. A workflow that has had an answer without a race ran as branch 0.
func winnerOf(row *Row) *uint32 {
	if row.Winner == 0 && len(row.AnswerDigests) == 0 {
		return nil
	}
	return new(row.Winner)
}

// EndedRaces returns those that have ended since it was last called, which must be in the same entry.
func (s *Table) EndedRaces() []Race {
	ended := s.endedRaces
	s.endedRaces = nil
	return ended
}
