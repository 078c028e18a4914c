package cluster

import (
	"hash/maphash"
	"math/rand/v2"
	"time"
)

// A crowded host answers a little late, and now and then stops altogether. These figures turn
// a round trip of 2 ms into one of 2 to 4, with 25 at p99, as was measured between rented machines.
const (
	meanJitter                  = 400 * time.Microsecond
	stallEvery                  = 650 * time.Millisecond
	shortestStall, longestStall = 5 * time.Millisecond, 45 * time.Millisecond
)

var stallSeed = maphash.MakeSeed()

// Jitter makes the listening end of every route such a host.
func (n *Network) Jitter() { n.jitters.Store(true) }

// due is when something arrives that was sent at a time.
func (r route) due(sender string, sent time.Time) time.Time {
	due := sent.Add(r.latency(sender))
	if !r.jitters.Load() {
		return due
	}
	due = due.Add(time.Duration(rand.ExpFloat64() * float64(meanJitter)))
	period := due.Truncate(stallEvery)
	drawn := rand.NewPCG(maphash.String(stallSeed, r.addr), uint64(period.UnixNano())) // all of a host's connections stall together
	begins := period.Add(time.Duration(drawn.Uint64() % uint64(stallEvery-longestStall)))
	ends := begins.Add(shortestStall + time.Duration(drawn.Uint64()%uint64(longestStall-shortestStall)))
	if due.After(begins) && due.Before(ends) {
		return ends
	}
	return due
}
