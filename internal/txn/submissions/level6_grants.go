package submissions

// grantsOneInATurn is true at level 6, where each worker that waits is granted one submission before any is granted a second.
func (s *Table) grantsOneInATurn() bool { return s.log.Level() < 7 }

// blamesEveryTimeOut is true at level 6, where a time-out counts even in an overload, and its suspect runs alone.
func (s *Table) blamesEveryTimeOut() bool { return s.log.Level() < 7 }
