package intents

// makesPromises is false at level 3, whose replicas keep no LaneRow.OrphansBefore.
func (in *Table) makesPromises() bool { return in.log.Level() >= 4 }
