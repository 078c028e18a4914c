package txn

// keepsCrowds is true at level 6, where the calls that queue for an opaque resource wait until their deadlines.
func (m *Machine) keepsCrowds() bool { return m.log.Level() < 7 }

// returnsSubmissionsToTheirLines is false at level 6, where each that a lane has turned away waits for its turn in the overflow.
func (m *Machine) returnsSubmissionsToTheirLines() bool { return m.log.Level() >= 7 }
