package txn

// claimsWithoutBound reports whether scopes and repairs claim whatever the replicas keep.
func (m *Machine) claimsWithoutBound() bool { return m.log.Level() < 5 }
