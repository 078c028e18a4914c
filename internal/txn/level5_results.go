package txn

// resultsArePromised is false at level 5, where a function's result may change while its calls are owed.
func (m *Machine) resultsArePromised() bool { return m.log.Level() >= 6 }
