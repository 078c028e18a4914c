package run

// quotesMustBePromised is false at level 5, where any member may be quoted. The last release's workers declare no results,
// and its files may name no members, so both can be changed before the upgrade is finished.
func (rn *Runner) quotesMustBePromised() bool { return rn.View.AtLevel(6) }
