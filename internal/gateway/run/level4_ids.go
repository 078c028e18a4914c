package run

// logChecksLookups is false at level 4, where the log takes a gateway's word on the ids that a seal submits, so that must come from the leader.
func (rn *Runner) logChecksLookups() bool { return rn.View.AtLevel(5) }
