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
// So after a batch that had a crowded row, the lane pauses until that row's next intent has come (P19).
// It waits only for the row with the longest queue. To wait for all would give every row the turn of the slowest.

const (
	// crowdedFrom is how many seals must wait for a row. With two, the next intent has one behind it, and so names the row too.
	crowdedFrom = 2
	// A pause lasts for at most pauseBatches times as long as the last batch took, and maxPause.
	pauseBatches, maxPause = 2, 30 * time.Millisecond
	// After maxMisses pauses in a row that ran out, there is none for restAfterMisses. A row's repairs may call a model.
	maxMisses, restAfterMisses = 4, 500 * time.Millisecond
)

// successors is the intent that a lane expects, and how its last pauses ended.
type successors struct {
	row     string
	arrived context.CancelFunc // ends the pause

	// Only the goroutine that dispatches uses these.
	misses    int
	restUntil time.Time
}

func (s *successors) note(intent *wire.Intent) {
	if s.row != "" && intent.CrowdedRow == s.row {
		s.arrived()
	}
}

// awaitSuccessors follows a batch, whose verdicts have been reported.
func (p *Pool) awaitSuccessors(l *lane, batch []*wire.Intent, took time.Duration) {
	s, clock := &l.successors, p.relay.config.Clock
	busiest := slices.MaxFunc(batch, func(a, b *wire.Intent) int { return cmp.Compare(a.SealsBehind, b.SealsBehind) })
	if busiest.SealsBehind < crowdedFrom || clock.Now().Before(s.restUntil) {
		return
	}
	pause, arrived := context.WithCancel(l.life)
	defer arrived()
	p.mu.Lock()
	s.row, s.arrived = busiest.CrowdedRow, arrived
	for _, intent := range l.intents {
		s.note(intent)
	}
	p.mu.Unlock()
	if clock.Sleep(pause, min(pauseBatches*took, maxPause)) != nil {
		s.misses = 0
		return
	}
	s.misses++
	if s.misses >= maxMisses {
		s.restUntil = clock.Now().Add(restAfterMisses)
	}
}
