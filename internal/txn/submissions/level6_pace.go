package submissions

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/window"
)

// watchesTheLog is false at level 6, which has no window on seals, and does not note whether the cluster has room to spare.
func (s *Table) watchesTheLog() bool { return s.log.Level() >= 7 }

func (s *Table) moveWindow(w *wire.Window, sample window.Sample) {
	if s.log.Level() < 7 {
		window.NextAtLevel6(w, sample)
	} else {
		window.Next(w, sample)
	}
}

func (s *Table) waitFor(queueingUs int64) int64 {
	if s.log.Level() < 7 {
		return window.WaitForAtLevel6(queueingUs)
	}
	return window.WaitFor(queueingUs)
}
