package txn

// hasStages is false at level 3, where a commit submits each of its ids, whoever else has submitted or ended it.
func (m *Machine) hasStages() bool { return m.log.Level() >= 4 }
