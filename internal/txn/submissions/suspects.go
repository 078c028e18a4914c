package submissions

import (
	"fmt"
	"math/bits"

	"sluice/internal/txn/loops"
)

// A submission that has lost suspectAfter attempts is a **suspect**, because it may be what kills its workers (W29). To find the one
// that does, suspects run in ever smaller **companies**. Only a loss with no other suspect on the worker counts towards parking.
//
// If they all ran together, one would take the same harmless ones with it each time, and all would be parked. If each ran alone at once:
//
//	a host stops twice, and every lease ends both times     20,000 suspects run one at a time on each worker, for many minutes

const (
	// suspectAfter is the number of lost attempts from which a workflow may be what kills its workers.
	suspectAfter = 2
	// A suspect of company c runs on a worker that has at most 4^c suspects, itself included.
	companies = 8
)

func isSuspect(row *Row) bool { return row.Lost >= suspectAfter }

// suspects counts those of one worker, by their companies.
type suspects [companies]int

func (c *suspects) count(row *Row, change int) {
	if isSuspect(row) {
		c[row.Company] += change
	}
}

// census returns how many there are, and the smallest of their companies.
func (c *suspects) census() (total int, smallest uint32) {
	smallest = companies - 1
	for company, n := range c {
		if n > 0 {
			total, smallest = total+n, min(smallest, uint32(company))
		}
	}
	return total, smallest
}

func (c *suspects) admits(row *Row) bool {
	if !isSuspect(row) {
		return true
	}
	total, smallest := c.census()
	return total < 1<<(2*min(smallest, row.Company))
}

// companyAfter is the largest that has at most half of the grants which have been lost together.
func companyAfter(lost int) uint32 {
	return uint32(min(max(bits.Len(uint(lost/2))-1, 0)/2, companies-1))
}

// companyOfSurvivor follows a loss that a submission's worker has survived, such as a time-out. That is no reason to keep it from others,
// until its last attempt: a neighbour that holds up their worker must not have it parked.
func (s *Table) companyOfSurvivor(row *Row) uint32 {
	switch {
	case s.blamesEveryTimeOut() || row.Lost+2 >= loops.MaxLostAttempts:
		return 0
	case isSuspect(row):
		return row.Company
	}
	return companies - 1
}

// loseGrantsOf takes a lease that has expired.
func (s *Table) loseGrantsOf(lease uint64) {
	h, reason := s.holding(lease), fmt.Sprintf("its worker's lease %d expired", lease)
	rows := h.byGrant()
	together, _ := h.suspects.census()
	for _, row := range rows {
		switch {
		case !isSuspect(row):
			s.lose(row, reason, stopsWorkers, companyAfter(len(rows)))
		case together == 1:
			s.lose(row, reason, stopsWorkers, 0)
		default:
			s.requeue(row, interrupted, max(firstLossMs, slowPauseMs(row)), func() {
				row.Company, row.Reason, row.TimedOut = companyAfter(together), reason, 0
			})
		}
	}
}
