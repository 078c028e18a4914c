package cluster

// ignoresOverhead reports whether only logged bytes count towards max_kept_mib.
func (s *State) ignoresOverhead() bool { return s.Level() < 5 }
