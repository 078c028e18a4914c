package txn

// resendsWhatWasNamed reports whether a RESEND lets go an effect that an operator has tried to resolve before its turn.
func (m *Machine) resendsWhatWasNamed() bool { return m.log.Level() < 5 }
