package txn

// claimsWithoutBound reports whether scopes and repairs claim whatever the replicas keep.
func (m *Machine) claimsWithoutBound() bool { return m.log.Level() < 5 }

// claimsEachFoundRecord reports whether a repair claims the records of a range that it claims too.
func (m *Machine) claimsEachFoundRecord() bool { return m.log.Level() < 5 }
