package txn

// resendsWhatWasNamed reports whether a RESEND lets go an effect that an operator has tried to resolve before its turn.
func (m *Machine) resendsWhatWasNamed() bool { return m.log.Level() < 5 }

// trustsBulkRetries reports whether `retry-all` counts as an operator's word that no given-up call of a workflow stands.
func (m *Machine) trustsBulkRetries() bool { return m.log.Level() < 5 }
