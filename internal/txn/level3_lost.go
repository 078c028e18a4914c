package txn

// keepsTail is false at level 3, whose replicas remember nothing of what a database has committed.
func (m *Machine) keepsTail() bool { return m.log.Level() >= 4 }
