package core

import (
	"log/slog"
	"reflect"
	"testing"
	"time"
)

const (
	trueStartMs = 1_800_000_000_000
	twoDays     = 48 * time.Hour
)

// clockGroup is three replicas that tell each other only the time.
type clockGroup struct {
	nodes [3]*Node
	ahead [3]time.Duration
	down  [3]bool
	mono  time.Duration
}

func newClockGroup() *clockGroup {
	g := &clockGroup{}
	for i := range g.nodes {
		g.restart(i)
	}
	return g
}

func (g *clockGroup) restart(i int) {
	cfg := Config{ID: uint64(i + 1), Voters: []uint64{1, 2, 3}, Logger: slog.New(slog.DiscardHandler)}
	g.nodes[i] = &Node{cfg: cfg, peers: []*peer{{id: uint64((i+1)%3 + 1)}, {id: uint64((i+2)%3 + 1)}}}
}

// loggedAhead returns how far ahead of the true time an entry of a replica would be.
func (g *clockGroup) loggedAhead(i int) time.Duration {
	now := Time{Mono: g.mono, WallMs: trueStartMs + (g.mono + g.ahead[i]).Milliseconds()}
	return time.Duration(g.nodes[i].readTimeOfDay(now)-trueStartMs)*time.Millisecond - g.mono
}

func (g *clockGroup) run(d time.Duration) {
	for end := g.mono + d; g.mono < end; {
		g.mono += heartbeat
		for i, n := range g.nodes {
			n.clock, n.lastTick = g.mono, g.mono
			g.loggedAhead(i)
		}
		for i, from := range g.nodes {
			for _, to := range g.nodes {
				if to != from && !g.down[i] {
					to.hear(to.peer(from.cfg.ID), Message{Hello: &Hello{}, Clocks: from.clocks()})
				}
			}
		}
	}
}

func (g *clockGroup) stays(t *testing.T, want time.Duration) {
	t.Helper()
	for range 100 {
		if got := g.loggedAhead(0); got != want {
			t.Fatalf("replica 1 would log a time that is ahead by %v, and not by %v", got, want)
		}
		g.run(heartbeat)
	}
}

func TestOneWrongClockNeverReachesTheLog(t *testing.T) {
	for _, step := range []time.Duration{twoDays, -twoDays, 2 * time.Second} {
		for wrong := range 2 {
			for _, thirdIsDown := range []bool{false, true} {
				g := newClockGroup()
				g.run(time.Second)
				g.down[2] = thirdIsDown
				g.run(2 * time.Second)
				g.ahead[wrong] = step
				g.stays(t, 0)
				g.restart(0)
				g.run(3 * heartbeat)
				g.stays(t, 0)
			}
		}
	}
}

// The machines may have been suspended, or have started with the wrong date.
func TestTheLogFollowsAMajorityOfClocks(t *testing.T) {
	for _, ahead := range [][3]time.Duration{{twoDays, twoDays, twoDays}, {0, twoDays, twoDays}} {
		g := newClockGroup()
		g.run(time.Second)
		g.ahead = ahead
		g.run(outvotedFor + 4*heartbeat)
		g.stays(t, twoDays)
	}
}

func TestClocksTravelWithAHello(t *testing.T) {
	sent := Message{Hello: &Hello{Term: 3}, Clocks: Clocks{OwnMs: 5, AgreedMs: 6}}
	if got, err := ParseMessage(sent.Append(nil)); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, %v", got, err)
	}
}
