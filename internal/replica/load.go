package replica

import (
	"sync"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
)

// Tap is shown all that the machine is given, by the machine's holder. It must keep none of it.
type Tap interface {
	Task(*core.Task)
	Queries([]*wire.Query)
}

// busyTime adds up spells of work on the machine. Only its holder calls begin and end.
type busyTime struct {
	mu    sync.Mutex
	since time.Time // zero between spells
	total time.Duration
}

func (b *busyTime) begin() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.since = time.Now()
}

func (b *busyTime) end() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.total, b.since = b.total+time.Since(b.since), time.Time{}
}

// read counts the spell under way too. Otherwise:
//
//	a full follower's tasks take 200 ms, and each shows only at its end     that is discounted as a stall, so the follower seems half idle
func (b *busyTime) read() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.since.IsZero() {
		return b.total
	}
	return b.total + time.Since(b.since)
}

// lagGauge times one committed entry after another, until the machine has applied it.
type lagGauge struct {
	index uint64 // of the entry that is being timed, or 0
	since time.Time
	last  time.Duration
}

func (g *lagGauge) observe(committed, applied uint64) {
	if g.index != 0 && g.index <= applied {
		g.index, g.last = 0, time.Since(g.since)
	}
	if g.index == 0 && committed > applied {
		g.index, g.since = committed, time.Now()
	}
}

func (g *lagGauge) read() time.Duration {
	if g.index == 0 {
		return g.last
	}
	return max(g.last, time.Since(g.since))
}
