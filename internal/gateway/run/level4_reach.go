package run

// namesTables is false at level 4, whose replicas would not lock the tables that a seal names.
func (rn *Runner) namesTables() bool { return rn.View.AtLevel(5) }

// snapshotsPassIntents is false at level 4, whose replicas have every validated snapshot wait for the promises on its resources.
func (rn *Runner) snapshotsPassIntents() bool { return rn.View.AtLevel(5) }
