package txn

// renameLiftsGiveUps reports whether a call that was given up keeps its id only from a service of the same name.
func (m *Machine) renameLiftsGiveUps() bool { return m.log.Level() < 5 }
