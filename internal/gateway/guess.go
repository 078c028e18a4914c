package gateway

import (
	"context"
	"sync"
	"time"

	"sluice/internal/wire"
)

// FollowEvery is how often to call FollowWrites.
const FollowEvery = 100 * time.Millisecond

// maxGuesses bounds a generation of guesses.
const maxGuesses = 1 << 20

// guesses says which records the leader probably knows: those that were written
// lately. A wrong guess costs time or a needless read, and never an answer. See journal/reads.md.
type guesses struct {
	mu       sync.Mutex
	position uint64 // that the writes were followed to
	// generations hold hashed names, the newest first. Together they span a little more than the record memory.
	generations [3]map[uint32]struct{}
	turnedUs    int64
}

// FollowWrites learns which records were written since it was last called.
// It fails only if ctx ends or the uplink is closed.
func (g *Gateway) FollowWrites(ctx context.Context) error {
	reply, err := g.Uplink.Ask(ctx, &wire.Query{Body: &wire.Query_WrittenAfter{WrittenAfter: g.guesses.followed()}})
	if err == nil && reply.Error == nil { // an older leader keeps no list
		g.guesses.follow(reply, g.Catalog().Runtime.RecordMemory)
	}
	return err
}

func (g *guesses) followed() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.position
}

func (g *guesses) follow(reply *wire.Reply, memory time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if reply.ClockUs-g.turnedUs > memory.Microseconds()*11/20 {
		oldest := g.generations[len(g.generations)-1]
		clear(oldest)
		copy(g.generations[1:], g.generations[:])
		g.generations[0], g.turnedUs = oldest, reply.ClockUs
	}
	for _, name := range reply.Written {
		g.add(name)
	}
	g.position = max(g.position, reply.Position)
}

// learn notes a record that the leader was found to know.
func (g *guesses) learn(resource string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.add(wire.HashName(resource))
}

func (g *guesses) add(name uint32) {
	if g.generations[0] == nil {
		g.generations[0] = map[uint32]struct{}{}
	}
	if len(g.generations[0]) < maxGuesses {
		g.generations[0][name] = struct{}{}
	}
}

// unknown returns a position that the log has passed, or 0 if the leader may well know the record.
func (g *guesses) unknown(resource string) (position uint64) {
	name := wire.HashName(resource)
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, names := range g.generations {
		if _, found := names[name]; found || len(names) == maxGuesses {
			return 0
		}
	}
	return g.position
}
