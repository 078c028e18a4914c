package submissions

// takesCancelForFailure reports whether a join is told FAILED for a cancelled child that a lost history may have committed.
func (s *Table) takesCancelForFailure() bool { return s.log.Level() < 5 }
