package replica

import (
	"sync/atomic"
	"time"

	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
)

// Tap is shown all that the machine is given, by the machine's holder. It must keep none of it.
type Tap interface {
	Task(*core.Task)
	Queries([]*wire.Query)
}

// busyTime adds up how long the machine has been held. Only its holder calls begin and end.
type busyTime struct {
	since time.Time
	total atomic.Int64
}

func (b *busyTime) begin() { b.since = time.Now() }
func (b *busyTime) end()   { b.total.Add(int64(time.Since(b.since))) }

func (b *busyTime) read() time.Duration { return time.Duration(b.total.Load()) }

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
