package intents

// guardsPromises is false at level 4, whose relays would not take a promise out of its database's guard again.
func (in *Table) guardsPromises() bool { return in.log.Level() >= 5 }

// keepsLostPromises is false at level 4, whose relays release every reservation that is older than a restore.
func (in *Table) keepsLostPromises() bool { return in.log.Level() >= 5 }

// holdsSnapshotsUp reports whether every validated snapshot waits for the intents on its resources.
func (in *Table) holdsSnapshotsUp() bool { return in.log.Level() < 5 }
