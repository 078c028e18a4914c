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
// It waits only for the row with the longest queue. To wait for all would give every row the turn of the slowest.

const (
	// crowdedFrom is how many seals must wait for a row. With two, the next intent has one behind it, and so names the row too.
	crowdedFrom = 2
	// A batch stays open for at most pauseBatches times as long as the last batch took, and maxPause.
	pauseBatches, maxPause = 2, 30 * time.Millisecond
	// After maxMisses waits in a row that ran out, there is none for restAfterMisses. A row's repairs may call a model.
	maxMisses, restAfterMisses = 4, 500 * time.Millisecond
	// worthATrip is how many intents join an open batch when the one that is expected is nearly due, and may have to wait for their round trip.
	worthATrip = 32
)

// successors is the intent that a lane expects, and how its last waits ended. The pool's lock guards it.
type successors struct {
	row          string // or "" if it expects none
	since, until time.Time
	wake         context.CancelFunc // or nil if the lane has never waited

	usual     time.Duration // in which an intent comes
	misses    int
	restUntil time.Time
}

func (s *successors) note(intent *wire.Intent, now time.Time) {
	if s.row != "" && intent.CrowdedRow == s.row {
		s.row, s.misses = "", 0
		s.usual += (min(now.Sub(s.since).Abs(), maxPause) - s.usual) / 8
	}
}

// expectSuccessor follows a batch whose intents all have their verdicts. The pool is locked.
func (l *lane) expectSuccessor(batch []*wire.Intent, began, now time.Time) {
	s := &l.successors
	busiest := slices.MaxFunc(batch, func(a, b *wire.Intent) int { return cmp.Compare(a.SealsBehind, b.SealsBehind) })
	if s.row != "" || busiest.SealsBehind < crowdedFrom || now.Before(s.restUntil) {
		return
	}
	s.row, s.since, s.until = busiest.CrowdedRow, now, now.Add(min(pauseBatches*now.Sub(began), maxPause))
	for n := l.taken + 1; l.intents[n] != nil; n++ {
		s.note(l.intents[n], now)
	}
}

// hasWork reports whether the lane should go on with the intents that it has not taken yet. The pool is locked.
func (l *lane) hasWork(now time.Time) bool {
	s := &l.successors
	early := now.Sub(s.since) <= cmp.Or(s.usual, maxPause)*2/3
	return s.row == "" || l.issued >= l.taken+worthATrip || early && l.issued > l.taken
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
	if s.row == "" {
		return
	}
	left := min(s.until.Sub(clock.Now()), maxPause) // the clock may have been set back
	if left > 0 && !l.hasWork(clock.Now()) {
		pause, wake := context.WithCancel(l.life)
		defer wake()
		s.wake = wake
		p.mu.Unlock()
		if clock.Sleep(pause, left) == nil {
			left = 0
		}
		p.mu.Lock()
	}
	if left > 0 || s.row == "" {
		return
	}
	s.row = ""
	if s.misses++; s.misses >= maxMisses {
		s.restUntil = clock.Now().Add(restAfterMisses)
	}
}
