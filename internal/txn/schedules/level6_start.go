package schedules

// ticksFromItsStart is false at level 6, where a new schedule's first tick is the first after a gateway has asked for it.
func (s *Table) ticksFromItsStart() bool { return s.log.Level() >= 7 }
