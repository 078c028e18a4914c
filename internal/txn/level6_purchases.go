package txn

// countsPurchasesByKey is false at level 6, where every owed purchase of a service counts against each key of its rate.
func (m *Machine) countsPurchasesByKey() bool { return m.log.Level() >= 7 }
