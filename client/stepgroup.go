package client

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"time"
)

// groupPatience is how long a recorded step waits for the rest of its group. Any that come later are paid for again.
const groupPatience = 500 * time.Millisecond

// A stepGroup is the steps, other than pure ones, that begin with nothing given to the run in between, as those of one
// errgroup do. The attempt's lock guards it.
//
// A step may have waited for any result that arrived during it. So it is recorded only if those were the results of its
// own group, and its record says which they were. It is reused only if the very same results are.
type stepGroup struct {
	gifts   int     // the run's count when they began
	sizeKey stepKey // under which their number is recorded
	steps   []*stepCall
	size    int           // their number in an earlier run, if there were several
	whole   chan struct{} // closed when that many have begun
	late    bool          // a step has waited for that in vain
	results given         // of those that have ended, and that a later run will find
}

// joinGroup adds a step whose key has been fixed.
func (tx *Tx) joinGroup(s *stepCall) {
	g := tx.stepGroup
	if g == nil || g.gifts != s.gifts {
		g = &stepGroup{gifts: s.gifts, sizeKey: stepKey{occurrence: -1, given: s.key.given}, whole: make(chan struct{})}
		g.size, _ = strconv.Atoi(string(tx.attempt.recall(g.sizeKey)))
		tx.stepGroup = g
	}
	s.group, g.steps = g, append(g.steps, s)
	if len(g.steps) == g.size {
		close(g.whole)
	}
}

// awaitGroup returns a step's earlier result, or nil. Reusing it at once would change the keys of the goroutines that
// have yet to begin their steps.
func (tx *Tx) awaitGroup(ctx context.Context, s *stepCall) []byte {
	t, g := tx.attempt, s.group
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(g.steps) < g.size && !g.late {
		t.mu.Unlock()
		select {
		case <-g.whole:
		case <-ctx.Done():
		case <-time.After(groupPatience):
		}
		t.mu.Lock()
		g.late = len(g.steps) < g.size
	}
	if s.found == nil {
		g.findResults()
	}
	s.followed = nil // which is too late from now on
	return s.found
}

// findResults follows the order in which the steps ended.
func (g *stepGroup) findResults() {
	var results given
	followers := map[string]*stepCall{}
	for _, s := range g.steps {
		if s.found != nil && s.fits(s.found) {
			results.add(s.gift(s.found))
		} else if sum, _, ok := bytes.Cut(s.followed, []byte(",")); ok {
			followers[string(sum)] = s
		}
	}
	for s := followers[results.label()]; s != nil; s = followers[results.label()] {
		s.found = s.followed[len(results.label())+1 : len(s.followed)-1]
		if !s.fits(s.found) {
			return
		}
		results.add(s.gift(s.found))
	}
}

// label begins the record of a step that ended after these results, which is ["sum",result].
func (g *given) label() string { return fmt.Sprintf(`["%x"`, g.digest()) }

// rememberInGroup records a step's result, with those of its group that came before it.
func (tx *Tx) rememberInGroup(s *stepCall, result []byte) {
	t, g, key := tx.attempt, s.group, s.key
	if len(g.steps) > 1 && len(g.steps) != g.size && g.results.gifts == 0 {
		t.remember(g.sizeKey, []byte(strconv.Itoa(len(g.steps))))
	}
	if key.follower = g.results.gifts > 0; key.follower {
		t.remember(key, fmt.Appendf(nil, "%s,%s]", g.results.label(), result))
	} else {
		t.remember(key, result)
	}
	g.results.add(s.gift(result))
}
