package submissions

// keepsTextsInRows is false at level 5, which has a blob for each input and each step.
func (s *Table) keepsTextsInRows() bool { return s.log.Level() >= 6 }
