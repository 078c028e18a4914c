package run

// marksLeadingWrites is false at level 4, whose replicas let a write that a purchase follows wait like any other.
func (rn *Runner) marksLeadingWrites() bool { return rn.View.AtLevel(5) }
