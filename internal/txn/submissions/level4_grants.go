package submissions

// sparesUnheardGrants is false at level 4. There a Take outlives its connection, and each grant to a dead worker is a lost attempt.
func (s *Table) sparesUnheardGrants() bool { return s.log.Level() >= 5 }

// retryEndsEveryPause is false at level 4, where a retry ends only the pauses after an exception or many compensations.
func (s *Table) retryEndsEveryPause() bool { return s.log.Level() >= 5 }
