package txn

// doubtsBlankDatabases is false at level 5, whose reasons call every commit lost that a database does not show.
func (m *Machine) doubtsBlankDatabases() bool { return m.log.Level() >= 6 }
