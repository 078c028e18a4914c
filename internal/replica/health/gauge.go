package health

import (
	"slices"
	"time"
)

// PingEvery is the mean pause between a ping's answer and the next ping.
const PingEvery = 100 * time.Millisecond

// Pause turns a random number from 0 to 1 into the pause before a ping. A process under a CPU limit runs at a fixed
// period. Pings at a fixed period too could always find it running.
func Pause(random float64) time.Duration { return time.Duration((0.5 + random) * float64(PingEvery)) }

// Gauge is how long something typically takes: the median of the last five times. Its zero value says 0.
type Gauge struct{ recent [5]time.Duration }

// Add takes one time. A long one also stands for those that could not be measured while it lasted.
func (g *Gauge) Add(took time.Duration) {
	for range min(1+int(took/PingEvery), len(g.recent)/2+1) {
		copy(g.recent[1:], g.recent[:])
		g.recent[0] = took
	}
}

// Typical returns the median.
func (g Gauge) Typical() time.Duration { return median(g.recent[:]) }

// median sorts the times, and returns the least that half of them are within.
func median(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
