package txn

// guardsUndoOrder is false at level 3, whose replicas undo whichever calls a gateway names.
func (m *Machine) guardsUndoOrder() bool { return m.log.Level() >= 4 }
