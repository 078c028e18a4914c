package run

// logComparesUndos is false at level 4, whose replicas know an undone call only by what its undo's template takes from its result.
func (rn *Runner) logComparesUndos() bool { return rn.View.AtLevel(5) }

// logKeepsCovers is false at level 4, whose replicas link no snapshot's answers to its caller.
func (rn *Runner) logKeepsCovers() bool { return rn.View.AtLevel(5) }

// lanesScanInPart is false at level 4, whose gateways know no scan that omits the values which its run has replaced.
func (rn *Runner) lanesScanInPart() bool { return rn.View.AtLevel(5) }
