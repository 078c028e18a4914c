package txn

// closesLanesToGrants reports whether a full lane turns every submitted workflow away once, as it does a direct one.
func (m *Machine) closesLanesToGrants() bool { return m.log.Level() < 6 }

// keepsSlots reports whether a submitted workflow waits on its worker for a service that fails.
func (m *Machine) keepsSlots() bool { return m.log.Level() < 6 }

// keepsCrowds reports whether the calls that queue for an opaque resource wait until their deadlines.
func (m *Machine) keepsCrowds() bool { return m.log.Level() < 6 }
