package submissions

import "sluice/internal/transport/wire"

// runsSuspectsAlone reports whether every suspect has a company of one.
func (s *Table) runsSuspectsAlone() bool { return s.log.Level() < 6 }

// startsAll reports whether there are no windows. Gateways of 0.4.0 hold Takes back instead.
func (s *Table) startsAll() bool { return s.log.Level() < 6 }

// hasItsMost reports whether such a gateway has allowed a Take no more grants.
func hasItsMost(r *batch, taker *wire.TakerRow) bool {
	return taker.Most != 0 && r.grantsOf(taker) >= int(taker.Most)
}

// outlastsRevokedBranches is false where the end of a grant overflows, and so has passed, once a branch's revoked intent has aborted.
func (s *Table) outlastsRevokedBranches() bool { return s.log.Level() >= 6 }

// grantsOneInATurn reports whether each worker that waits is granted one submission before any is granted a second.
func (s *Table) grantsOneInATurn() bool { return s.log.Level() < 6 }
