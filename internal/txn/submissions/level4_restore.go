package submissions

// takesCancelForFailure reports whether a join is told FAILED for a cancelled child that a lost history may have committed.
func (s *Table) takesCancelForFailure() bool { return s.log.Level() < 5 }

// parkingEndsDoubt reports whether a submission that is parked again forgets that a lost history may have run it.
func (s *Table) parkingEndsDoubt() bool { return s.log.Level() < 5 }
