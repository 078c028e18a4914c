package submissions

// FollowTimeBack follows a step back of the time of day. A delay that was counted from a time which is now in the future
// is counted from now. Otherwise a workflow that was submitted while the clocks were two days ahead would wait for two days.
func (s *Table) FollowTimeBack() {
	now := s.log.WallMs
	for row := range s.rows.All() {
		if row.DueSetMs <= now {
			continue
		}
		s.rows.Edit(row.Workflow)
		tree := s.queue(row.Name).tree(row)
		_, waits := tree.Delete(row)
		row.DueMs, row.DueSetMs = max(row.AtMs, now+row.DueMs-row.DueSetMs), now
		if waits {
			tree.ReplaceOrInsert(row)
		}
	}
}
