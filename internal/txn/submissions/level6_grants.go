package submissions

import "sluice/internal/transport/wire"

// grantsOneInATurn is true at level 6, where each worker that waits is granted one submission before any is granted a second.
func (s *Table) grantsOneInATurn() bool { return s.log.Level() < 7 }

// blamesEveryTimeOut is true at level 6, where a time-out counts even in an overload, and its suspect runs alone.
func (s *Table) blamesEveryTimeOut() bool { return s.log.Level() < 7 }

// hasItsMost reports whether a gateway of 0.4.0 has allowed a Take no more grants. Level 6 heeds one that was on its way at the switch.
func hasItsMost(r *batch, taker *wire.TakerRow) bool {
	return taker.Most != 0 && r.grantsOf(taker) >= int(taker.Most)
}
