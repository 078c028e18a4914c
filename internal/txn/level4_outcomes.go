package txn

// fixesExpiryAtDecision reports whether a raise of outcome_memory holds only for later outcomes.
func (m *Machine) fixesExpiryAtDecision() bool { return m.log.Level() < 5 }

// freesIDsWithOutcomes reports whether a commit leaves no tombstone.
func (m *Machine) freesIDsWithOutcomes() bool { return m.log.Level() < 5 }
