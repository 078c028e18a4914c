package run

// logsExactDigests is false at level 4, whose replicas would compare only the other digest.
func (rn *Runner) logsExactDigests() bool { return rn.View.AtLevel(5) }
