package run

// namesTables is false at level 4, whose replicas would not lock the tables that a seal names.
func (rn *Runner) namesTables() bool { return rn.View.AtLevel(5) }

// snapshotsPassIntents is false at level 4, whose replicas have every validated snapshot wait for the promises on its resources.
func (rn *Runner) snapshotsPassIntents() bool { return rn.View.AtLevel(5) }

// keepsReadsEverywhere is false at level 4, whose replicas and relays give no second pass to a database that a promise only reads.
func (rn *Runner) keepsReadsEverywhere() bool { return rn.View.AtLevel(5) }
