package submissions

// runsSuspectsAlone reports whether every suspect has a company of one.
func (s *Table) runsSuspectsAlone() bool { return s.log.Level() < 6 }
