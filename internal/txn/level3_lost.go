package txn

// keepsTail is false at level 3, whose replicas remember nothing of what a database has committed.
func (m *Machine) keepsTail() bool { return m.log.Level() >= 4 }

// hasBeenAtLevel3 reports whether the cluster has left that level.
func (m *Machine) hasBeenAtLevel3() bool { return m.log.ErasingTools != nil }
