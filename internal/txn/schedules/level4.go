package schedules

// knowsOutages is false at level 4, where only the last of the due ticks runs, and the others are not counted.
func (s *Table) knowsOutages() bool { return s.log.Level() >= 5 }
