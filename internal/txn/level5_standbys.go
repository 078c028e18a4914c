package txn

// tellsOfRestores reports whether gateways hear of the log's latest restore, after which they wait for every old primary again.
func (m *Machine) tellsOfRestores() bool { return m.log.Level() >= 6 }
