package submissions

// FollowTimeBack follows a step back of the time of day. A delay that was counted from a time which is now in the future
// is counted from now. Otherwise a workflow that was submitted while the clocks were two days ahead would wait for two days.
func (s *Table) FollowTimeBack() {
	now := s.log.WallMs
	for row := range s.rows.All() {
		if row.DueSetMs <= now {
			continue
		}
		before := max(row.DueBeforeMs, row.DueMs)
		s.moveDue(row, max(row.AtMs, now+row.DueMs-row.DueSetMs))
		row.DueSetMs, row.DueBeforeMs, s.nonePutBack = now, before, false
	}
}

// FollowTimeOn follows a step forward, as far as that takes back what FollowTimeBack has done. Otherwise, if the clocks were
// two days behind for a moment, a workflow with a delay of a day would start as soon as they were right again.
func (s *Table) FollowTimeOn(stepMs int64) {
	if s.nonePutBack {
		return
	}
	s.nonePutBack = true
	for row := range s.rows.All() {
		if row.DueBeforeMs == 0 {
			continue
		}
		s.moveDue(row, min(row.DueMs+stepMs, row.DueBeforeMs))
		if row.DueSetMs += stepMs; row.DueMs == row.DueBeforeMs {
			row.DueBeforeMs = 0
		} else {
			s.nonePutBack = false
		}
	}
}

func (s *Table) moveDue(row *Row, dueMs int64) {
	s.rows.Edit(row.Workflow)
	tree := s.queue(row.Name).tree(row)
	_, waits := tree.Delete(row)
	if row.DueMs = dueMs; waits {
		tree.ReplaceOrInsert(row)
	}
}
