package txn

// fixesExpiryAtDecision reports whether a raise of outcome_memory holds only for later outcomes.
func (m *Machine) fixesExpiryAtDecision() bool { return m.log.Level() < 5 }
