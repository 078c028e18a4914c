package txn

// keepsTurnsOverlapped is false at level 5, where a stale verdict or a decline has a crowded row's next turns wait for verdicts.
func (m *Machine) keepsTurnsOverlapped() bool { return m.log.Level() >= 6 }
