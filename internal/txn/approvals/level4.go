package approvals

// leavesUnusedYeses is false at level 4, where a yes ends with its attempt.
func (ap *Table) leavesUnusedYeses() bool { return ap.log.Level() >= 5 }
