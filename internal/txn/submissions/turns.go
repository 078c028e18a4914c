package submissions

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"sluice/api"
)

// Each grant goes to a priority that is drawn by lot, and in that to the group that has waited longest since its last grant (W23).
// The groups of all names compete, since one worker's slots serve all the names that it offers. Otherwise:
//
//	one customer submits 100,000 imports     another submits one order, which waits for all of them

// shares is how many lots each rank has, while it has work that is due.
var shares = [ranks]uint64{high: 16, normal: 4, low: 1}

// contender is the first of one rank in a line.
type contender struct {
	row   *Row
	queue *queue
	line  *line
}

// contenders has those of each rank, with the one whose turn it is last.
type contenders [ranks][]contender

func (s *Table) setTurn(row *Row, r *api.SubmitRequest) {
	row.Key, row.Priority = strings.Clone(r.Key), r.Priority
}

func (s *Table) grantInTurn(r *batch) {
	for _, q := range s.queues {
		if len(q.takers) > 0 {
			s.enterQueue(q)
		}
	}
	for {
		c, rank := s.contenders.draw(s.log.Position)
		if c.row == nil {
			return
		}
		if !c.queue.isFull(c.row.Key) { // as it may have become since it was entered
			c.queue.offered++
			if c.queue.offered > maxGrantsAtOnce || !s.offer(r, c.queue, c.row) {
				continue
			}
			s.sendGroupBack(c.line, c.row)
		}
		s.enter(c.queue, c.line, rank)
	}
}

func (s *Table) enterQueue(q *queue) {
	q.nextTaker, q.offered = 0, 0
	for _, l := range q.lines() {
		if l.rows.Len() == 0 || l == q.unstarted && !s.log.MayKeepMore(q.name) {
			continue
		}
		for rank := range ranks {
			s.enter(q, l, rank)
		}
	}
}

func (s *Table) enter(q *queue, l *line, rank int) {
	if row := s.firstDue(q, l, rank); row != nil {
		i, _ := slices.BinarySearchFunc(s.contenders[rank], row, func(c contender, row *Row) int { return byTurn(row, c.row) })
		s.contenders[rank] = slices.Insert(s.contenders[rank], i, contender{row, q, l})
	}
}

// draw removes the contender whose turn it is, which has no row if there is none. The lot follows from a position of the log.
func (all *contenders) draw(position uint64) (next contender, rank int) {
	var lots [ranks]uint64
	for rank := range ranks {
		if len(all[rank]) > 0 {
			lots[rank] = shares[rank]
		}
	}
	if lots == [ranks]uint64{} {
		return contender{}, 0
	}
	for lot := lotAt(position, lots); lot >= lots[rank]; rank++ {
		lot -= lots[rank]
	}
	last := len(all[rank]) - 1
	next = all[rank][last]
	all[rank] = slices.Delete(all[rank], last, last+1)
	return next, rank
}

// lotAt returns one of some lots, all equally likely. If one rank has them all, any will do.
func lotAt(position uint64, lots [ranks]uint64) uint64 {
	total := lots[high] + lots[normal] + lots[low]
	if slices.Contains(lots[:], total) {
		return 0
	}
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(make([]byte, 0, 8), position))
	return binary.BigEndian.Uint64(digest[:]) % total
}

// sendGroupBack has the rest of a row's group wait behind the other groups, if the row has been granted.
func (s *Table) sendGroupBack(l *line, row *Row) {
	next := l.head(row.Key, row.Priority)
	if row.State != running || next == nil || next.DueMs > s.nowMs() {
		return
	}
	s.rows.Edit(next.Workflow)
	l.heads[rankOf(next)].Delete(next)
	next.TurnMs, next.Turn = s.nowMs(), row.Grant
	l.heads[rankOf(next)].ReplaceOrInsert(next)
}
