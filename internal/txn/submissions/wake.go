package submissions

import (
	"maps"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// sleeps reports whether a new submission starts asleep.
func (s *Table) sleeps(r *api.SubmitRequest) bool {
	return r.DelayMs > 0 || r.AtMs > s.log.TimeOfDayMs() || r.After != api.After_NOTHING
}

// Wake ends the waits that a waker has found to be over. It may have read them long ago, so each is checked again (W16). Otherwise:
//
//	a new schema is offered, and two Wakes name an unfit submission     the first has it granted, and that schema hands it back too
//	the second has it wait for a worker, though none can parse it
func (s *Table) Wake(w *wire.Wake) {
	for _, born := range w.GetAsleep() {
		if row := s.rows.shelvedAs(asleep, born); row != nil {
			s.waker.spend(s.log.ClockUs)
			s.comeDue(row)
		}
	}
	for _, born := range w.GetUnfit() {
		if row := s.rows.shelvedAs(unfit, born); row != nil {
			s.waker.spend(s.log.ClockUs)
			s.comeToFit(row)
		}
	}
}

func (s *Table) comeDue(row *Row) {
	switch {
	case mayHaveRun(s.log.Restored, row):
		s.parkRestored(row)
	case row.DueMs > s.nowMs():
	case outlivedRestore(s.log.Restored, row):
		s.parkRestored(row)
	case s.earlyByMs(row) > 0:
		s.rows.Edit(row.Workflow).DueMs = s.nowMs() + s.earlyByMs(row)
	default:
		s.wake(row)
	}
}

func (s *Table) wake(row *Row) { s.transition(row, woke, func() { row.Woken = true }) }

func (s *Table) comeToFit(row *Row) {
	switch {
	case mayHaveRun(s.log.Restored, row):
		s.parkRestored(row)
	case fitsAny(row, slices.Collect(maps.Keys(s.queue(row.Name).schemas))):
		s.transition(row, schemaOffered, func() { row.Woken = true })
	}
}

func fitsAny(row *Row, schemas []uint64) bool {
	return slices.ContainsFunc(schemas, func(schema uint64) bool { return mayFit(row, schema) })
}
