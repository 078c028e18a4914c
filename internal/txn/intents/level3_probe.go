package intents

// probesDatabases is false at level 3, whose relays would never answer a probe.
func (in *Table) probesDatabases() bool { return in.log.Level() >= 4 }
