package submissions

import (
	"maps"
	"slices"
	"strings"
)

// NoteRefusal remembers the bound that has turned a workflow away, if that is a submission whose next pause may be a slow one.
func (s *Table) NoteRefusal(bound, workflow string) {
	if row := s.Get(workflow); row.GetCompensated() >= slowAfterCompensated && row.State != waiting {
		s.rows.Edit(workflow).RefusedBy = strings.Clone(bound)
	}
}

// WakeRefused ends the slow pauses of the submissions whose bounds have eased. Their count starts again from where
// the pause begins to grow, or a long overload would have them sleep for an hour after the next brief outage.
func (s *Table) WakeRefused(hasEased func(bound string) bool) {
	for _, bound := range slices.Sorted(maps.Keys(s.refused)) {
		if !hasEased(bound) {
			continue
		}
		for _, row := range slices.SortedFunc(maps.Keys(s.refused[bound]), byBirth) {
			afterMs := min(row.DueMs-s.nowMs(), jittered(row, maxRetryMs))
			s.requeue(row, rescheduled, afterMs, func() { row.RefusedBy, row.Compensated = "", min(row.Compensated, slowAfterCompensated) })
		}
	}
}

func (s *Table) indexRefused(row *Row) {
	if row.RefusedBy == "" {
		return
	}
	if s.refused[row.RefusedBy] == nil {
		s.refused[row.RefusedBy] = map[*Row]bool{}
	}
	s.refused[row.RefusedBy][row] = true
}

func (s *Table) unindexRefused(row *Row) {
	delete(s.refused[row.RefusedBy], row)
	if len(s.refused[row.RefusedBy]) == 0 {
		delete(s.refused, row.RefusedBy)
	}
}

// UntilCalled stands for a bound while a submission waits in a queue's overflow. It never eases, since Call ends that wait.
const UntilCalled = "until called"

// putOffUntilCalled takes a submission that is due. It is looked at again after a minute in any case.
func (s *Table) putOffUntilCalled(row *Row) {
	s.requeue(row, rescheduled, 60_000, func() { row.RefusedBy = UntilCalled })
}

// Call has a workflow wait for a worker, if it is a submission that has been put off until then.
func (s *Table) Call(workflow string) {
	if row := s.Get(workflow); row.GetRefusedBy() == UntilCalled && row.State == waiting {
		s.requeue(row, rescheduled, 1, func() { row.RefusedBy = "" })
	}
}
