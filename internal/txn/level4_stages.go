package txn

// tellsStagesAll is false at level 4. There a stage hears of no write of a record, an effect that was never sent counts as
// refused, a stage may commit without having read of a refusal, and an answer that was not kept is null.
func (m *Machine) tellsStagesAll() bool { return m.log.Level() >= 5 }

// signalsWithoutHomes is false at level 4, where every signal waits for its id's homes.
func (m *Machine) signalsWithoutHomes() bool { return m.log.Level() >= 5 }
