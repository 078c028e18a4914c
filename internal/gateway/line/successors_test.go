package line

import (
	"testing"
	"time"
)

const ms = time.Millisecond

var start = time.Unix(1e9, 0)

// expecting has batches of 8 ms, and successors that take 12. It has just committed some crowds.
func expecting(crowds ...Crowd) *Successors {
	s := &Successors{usual: 12 * ms}
	s.Commit(crowds, start.Add(-8*ms), start)
	return s
}

func TestALanePausesOnlyForACrowdedRowsSuccessor(t *testing.T) {
	x, y := Crowd{"x", 9}, Crowd{"y", 8}
	after := func(s *Successors, c Crowd) *Successors {
		s.Arrive(c, start.Add(12*ms))
		return s
	}
	for name, c := range map[string]struct {
		*Successors
		waiting  int
		at, want time.Duration
	}{
		"that is nearly due":                          {expecting(x), 1, 7 * ms, 17 * ms},
		"before which a batch fits":                   {expecting(x), 1, 5 * ms, 0},
		"that is late":                                {expecting(x), 1, 24 * ms, 0},
		"that has come":                               {after(expecting(x), x), 1, 12 * ms, 0},
		"of a row that is not crowded":                {expecting(Crowd{"x", 1}), 1, 7 * ms, 0},
		"in a lane that is behind":                    {expecting(x), behindFrom, 7 * ms, 0},
		"beside that of a less crowded row":           {after(expecting(x, y), y), 1, 12 * ms, 12 * ms},
		"beside that of a more crowded row":           {after(expecting(x, y), x), 1, 12 * ms, 3 * ms},
		"beside that of a row with twice as long one": {after(expecting(x, Crowd{"y", 4}), x), 1, 12 * ms, 0},
	} {
		if got := c.Pause(c.waiting, 0, start.Add(c.at)).Most; got != c.want {
			t.Errorf("for a successor %s, it pauses for %v and not %v", name, got, c.want)
		}
	}
}

func TestALaneWaitsLongerForASuccessorIfItsBatchesAreSlow(t *testing.T) {
	s := &Successors{usual: 35 * ms}
	s.Commit([]Crowd{{"x", 9}}, start.Add(-20*ms), start)
	if pause := s.Pause(1, 0, start.Add(32*ms)).Most; pause != 28*ms {
		t.Fatalf("it pauses for %v", pause)
	}
}

func TestALanePausesSoonerIfATurnWouldLongBeInTheWay(t *testing.T) {
	if pause := expecting(Crowd{"x", 9}).Pause(1, 15*ms, start); pause != (Pause{Most: 24 * ms, Due: 12 * ms}) {
		t.Fatalf("got %+v", pause)
	}
}

func TestALaneStopsPausingForSuccessorsThatDoNotCome(t *testing.T) {
	s, now := expecting(), start
	pauses := func() bool {
		s.Commit([]Crowd{{"x", 9}}, now.Add(-8*ms), now)
		pause := s.Pause(1, 0, now.Add(10*ms)).Most
		now = now.Add(2 * shortestPatience)
		s.Pause(1, 0, now)
		return pause > 0
	}
	for i := range maxMisses + 1 {
		if pauses() != (i < maxMisses) {
			t.Fatalf("after %d misses", i)
		}
	}
	if now = now.Add(restAfterMisses); !pauses() {
		t.Fatal("it never pauses again")
	}
}
