package txn

// hasStages is false at level 3, where no effect is heard, and a commit submits each of its ids, whoever else has submitted or ended it.
func (m *Machine) hasStages() bool { return m.log.Level() >= 4 }
