package run

// replicasKnowLateFirst is false at level 6, whose replicas give a promise only one apply.
func (t *Attempt) replicasKnowLateFirst() bool { return t.runner.View.AtLevel(7) }
