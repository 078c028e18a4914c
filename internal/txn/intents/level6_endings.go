package intents

// keepsMendedApplies is false at level 6, whose replicas leave out of the tail what an operator has made for a parked apply.
func (in *Table) keepsMendedApplies() bool { return in.log.Level() >= 7 }

// listsCallsWithoutKeys is false at level 6, where a restore shows a promise's call only if that is in the outbox.
func (in *Table) listsCallsWithoutKeys() bool { return in.log.Level() >= 7 }

// keepsDelays is false at level 6, whose replicas do not store why a second pass was busy.
func (in *Table) keepsDelays() bool { return in.log.Level() >= 7 }
