package txn

// sharesWithheldChildren is true at level 5, where a submission of a withheld commit's child counts as a repeat.
func (m *Machine) sharesWithheldChildren() bool { return m.log.Level() < 6 }
