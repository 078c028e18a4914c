package cluster

// boundsGrowth is false at level 3, where a workflow that has started may keep any amount.
func (s *State) boundsGrowth() bool { return s.Level() >= 4 }
