package intents

// choosesCoordinators is false at level 3, whose replicas do not note when a lane was needed.
func (in *Table) choosesCoordinators() bool { return in.log.Level() >= 4 }
