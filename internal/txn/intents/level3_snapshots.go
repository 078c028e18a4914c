package intents

// vouchesForStates is false at level 3, whose replicas keep neither LaneRow.Written nor LaneRow.Servers.
func (in *Table) vouchesForStates() bool { return in.log.Level() >= 4 }
