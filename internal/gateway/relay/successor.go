package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"sluice/internal/transport/wire"
)

// A crowded row's next intent reaches its lane a few round trips after the last one's verdict. A lane that went straight on
// would be in the middle of a batch by then, so a turn would always take two batches, and three if it just missed the second.
// So after a batch that had a crowded row, the next batch stays open until that row's next intent has come (P19). The database
// works on the others meanwhile, so they do not lengthen the turn.
// It waits for the row with the longest queue, and briefly for those with at least half of that. To wait for all would give every row the turn of the slowest.

const (
	// crowdedFrom is how many seals must wait for a row. With two, the next intent has one behind it, and so names the row too.
	crowdedFrom = 2
	// A batch stays open for at most pauseBatches times as long as the last batch took, and maxPause.
	pauseBatches, maxPause = 2, 30 * time.Millisecond
	// After maxMisses waits in a row that ran out, there is none for restAfterMisses. A row's repairs may call a model.
	maxMisses, restAfterMisses = 4, 500 * time.Millisecond
	// worthATrip is how many intents join an open batch. It takes more once the one that is expected is nearly due, and may have to wait for their round trip.
	worthATrip, worthALateTrip = 8, 32
)

// successors is the intents that a lane expects, and how its last waits ended. The pool's lock guards it.
type successors struct {
	rows         []string // whose intents have yet to come
	busiest      string
	since, until time.Time
	wake         context.CancelFunc // or nil if the lane has never waited

	usual     time.Duration // in which the busiest row's intent comes
	misses    int
	restUntil time.Time
}

func (s *successors) expected() bool { return len(s.rows) > 0 }

func (s *successors) note(intent *wire.Intent, now time.Time) {
	i := slices.Index(s.rows, intent.CrowdedRow)
	if i < 0 {
		return
	}
	s.rows = slices.Delete(s.rows, i, i+1)
	if intent.CrowdedRow != s.busiest {
		return
	}
	s.usual += (min(now.Sub(s.since).Abs(), maxPause) - s.usual) / 8
	s.misses, s.until = 0, s.since.Add(s.usual*4/3)
	if s.wake != nil {
		s.wake()
	}
}

// expectSuccessor follows a batch whose intents all have their verdicts. The pool is locked.
func (l *lane) expectSuccessor(batch []*wire.Intent, began, now time.Time) {
	s := &l.successors
	busiest := slices.MaxFunc(batch, func(a, b *wire.Intent) int { return cmp.Compare(a.SealsBehind, b.SealsBehind) })
	if s.expected() || busiest.SealsBehind < crowdedFrom || now.Before(s.restUntil) {
		return
	}
	s.busiest, s.since, s.until = busiest.CrowdedRow, now, now.Add(min(pauseBatches*now.Sub(began), maxPause))
	for _, intent := range batch {
		if intent.SealsBehind >= max(crowdedFrom, busiest.SealsBehind/2) && !slices.Contains(s.rows, intent.CrowdedRow) {
			s.rows = append(s.rows, intent.CrowdedRow)
		}
	}
	for n := l.taken + 1; l.intents[n] != nil; n++ {
		s.note(l.intents[n], now)
	}
}

// hasWork reports whether the lane should go on with the intents that it has not taken yet. The pool is locked.
func (l *lane) hasWork(now time.Time) bool {
	s := &l.successors
	switch {
	case !s.expected():
		return true
	case now.Sub(s.since) > cmp.Or(s.usual, maxPause)*2/3:
		return l.issued >= l.taken+worthALateTrip
	case l.taken > l.last:
		return l.issued >= l.taken+worthATrip
	}
	return l.issued > l.taken
}

// wakeIfWork follows new intents. The pool is locked.
func (l *lane) wakeIfWork(now time.Time) {
	if l.successors.wake != nil && l.hasWork(now) {
		l.successors.wake()
	}
}

// awaitWork returns once that is so. The pool is locked, except during the wait.
func (p *Pool) awaitWork(l *lane) {
	s, clock := &l.successors, p.relay.config.Clock
	if !s.expected() {
		return
	}
	left := min(s.until.Sub(clock.Now()), maxPause) // the clock may have been set back
	for left > 0 && !l.hasWork(clock.Now()) && l.life.Err() == nil {
		ranOut := p.pause(l, left)
		if left = min(s.until.Sub(clock.Now()), maxPause); ranOut {
			left = 0
		}
	}
	if left > 0 || !s.expected() {
		return
	}
	s.rows = nil
	if s.misses++; s.misses >= maxMisses {
		s.restUntil = clock.Now().Add(restAfterMisses)
	}
}

// pause unlocks the pool for a while, and reports whether all of that time has passed.
func (p *Pool) pause(l *lane, most time.Duration) bool {
	ctx, wake := context.WithCancel(l.life)
	defer wake()
	l.successors.wake = wake
	p.mu.Unlock()
	defer p.mu.Lock()
	return p.relay.config.Clock.Sleep(ctx, most) == nil
}
