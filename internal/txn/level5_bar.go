package txn

// checksBars is false at level 5, where a replica of the last release would take any bar. So no gateway sends one.
func (m *Machine) checksBars() bool { return m.log.Level() >= 6 }
