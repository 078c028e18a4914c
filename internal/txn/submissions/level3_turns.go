package submissions

// takesTurns is false at level 3, whose rows have no key and no priority. Each line then has one group.
func (s *Table) takesTurns() bool { return s.log.Level() >= 4 }

// grantByName grants all that is due of one name before it turns to the next.
func (s *Table) grantByName(r *batch) {
	// Each entry starts at another name, or a worker with few slots would spend them all on the first.
	for i := range s.queues {
		if q := s.queues[(s.log.Position+uint64(i))%uint64(len(s.queues))]; len(q.takers) > 0 {
			s.grantDue(r, q, q.handedBack)
			s.grantDue(r, q, q.suspect)
			if s.log.MayKeepMore(q.name) {
				s.grantDue(r, q, q.trusted, q.unstarted)
			} else {
				s.grantDue(r, q, q.trusted)
			}
		}
	}
}

// grantDue gives the due submissions of some lines to their queue's takers, the soonest first.
func (s *Table) grantDue(r *batch, q *queue, lines ...*line) {
	q.nextTaker = 0
	for range maxGrantsAtOnce {
		var soonest *Row
		for _, l := range lines {
			if row := s.firstDue(q, l, normal); row != nil && (soonest == nil || sooner(row, soonest)) {
				soonest = row
			}
		}
		if soonest == nil || !s.offer(r, q, soonest) {
			return
		}
	}
}
