package intents

// timesCalls is false at level 5, whose replicas do not store when a promise's call left.
func (in *Table) timesCalls() bool { return in.log.Level() >= 6 }

// queuesForHeldUnits is false at level 5, whose replicas do not know that a seal has met held units.
func (in *Table) queuesForHeldUnits() bool { return in.log.Level() >= 6 }
