package txn

// keepsStrings reports whether a text that is applied now gives a JSON parameter a string as it is.
func (m *Machine) keepsStrings() bool { return m.log.Level() >= 4 }
