package intents

// movesNearer is false at level 5, where a lane stays with its relay, however far that is from its databases.
func (in *Table) movesNearer() bool { return in.log.Level() >= 6 }
