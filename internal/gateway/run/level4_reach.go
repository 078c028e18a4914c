package run

// namesTables is false at level 4, whose replicas would not lock the tables that a seal names.
func (rn *Runner) namesTables() bool { return rn.View.AtLevel(5) }
