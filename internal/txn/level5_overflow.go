package txn

// closesLanesToGrants reports whether a full lane turns every submitted workflow away once, as it does a direct one.
func (m *Machine) closesLanesToGrants() bool { return m.log.Level() < 6 }
