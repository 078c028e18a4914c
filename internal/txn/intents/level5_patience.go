package intents

// movesAtEachLease reports whether a lane that awaits a participant moves after each relay_lease, however often it has moved.
func (in *Table) movesAtEachLease() bool { return in.log.Level() < 6 }
