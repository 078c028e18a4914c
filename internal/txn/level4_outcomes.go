package txn

// fixesExpiryAtDecision reports whether a raise of outcome_memory holds only for later outcomes.
func (m *Machine) fixesExpiryAtDecision() bool { return m.log.Level() < 5 }

// freesIDsWithOutcomes reports whether a commit leaves no tombstone. A program of level 4 may use an id again on purpose, with the
// very request that a late retry would send. So a cluster that has been upgraded keeps this rule unless it sets id_memory.
func (m *Machine) freesIDsWithOutcomes() bool {
	return m.log.Level() < 5 || m.log.WasAtLevel4 && m.log.Settings.IdMemoryUs == 0
}
