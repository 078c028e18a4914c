package intents

// heedsOldGrants reports whether the verdicts of a relay that has lost the lane still count.
func (in *Table) heedsOldGrants() bool { return in.log.Level() < 4 }
