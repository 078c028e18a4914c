package line

import (
	"slices"
	"time"
)

// A crowded row's next intent, its **successor**, reaches the lane a few round trips after the last one's commit. If a batch has just
// started, the successor waits for most of that, and the row's turn takes three batches and not two. So no batch starts
// while a successor is nearly due (P19). The lane waits for the row with the longest queue, and briefly for those with at least half of that.

const (
	// crowdedFrom is how many seals must wait for a row. With two, the successor has one behind it, and so names the row too.
	crowdedFrom = 2
	// A successor is given up after patientFor batches, since a database that is far away is so for its repair too. These bound that time.
	patientFor, shortestPatience, longestPatience = 3, 30 * time.Millisecond, 100 * time.Millisecond
	// After maxMisses pauses in a row that ran out, there is none for restAfterMisses. A row's repairs may call a model.
	maxMisses, restAfterMisses = 4, 500 * time.Millisecond
	// A lane in which so many intents wait is behind, and waits for nobody.
	behindFrom = 192
)

// Crowd is a row that an intent overwrites, and how many seals wait to do so.
type Crowd struct {
	Row   string
	Seals uint32
}

type successor struct {
	Crowd
	since   time.Time // the COMMIT of the intent before it
	awaited bool      // the lane has paused for it
}

// Successors is what a lane expects. Its zero value expects nothing.
type Successors struct {
	expected []successor
	come     uint32 // the longest queue behind an intent that no batch has taken

	usual     time.Duration // from a COMMIT to the successor
	batch     time.Duration // from a batch's start to its COMMIT
	misses    int
	restUntil time.Time
}

// Arrive takes each intent that is new to the lane.
func (s *Successors) Arrive(c Crowd, now time.Time) {
	s.come = max(s.come, c.Seals)
	if i := slices.IndexFunc(s.expected, func(e successor) bool { return e.Row == c.Row }); i >= 0 {
		s.usual, s.misses = average(s.usual, now.Sub(s.expected[i].since)), 0
		s.expected = slices.Delete(s.expected, i, i+1)
	}
}

func average(mean, sample time.Duration) time.Duration {
	if sample = min(sample.Abs(), longestPatience); mean == 0 {
		return sample
	}
	return mean + (sample-mean)/8
}

// Start follows the start of a batch that is alone, or the closing of a follower.
func (s *Successors) Start() { s.come = 0 }

// Commit takes the crowds of a batch whose COMMIT is leaving, apart from those whose successors have come.
func (s *Successors) Commit(crowds []Crowd, started, now time.Time) {
	s.batch = average(s.batch, now.Sub(started))
	for _, c := range crowds {
		if s.expected = slices.DeleteFunc(s.expected, func(e successor) bool { return e.Row == c.Row }); c.Seals >= crowdedFrom {
			s.expected = append(s.expected, successor{Crowd: c, since: now})
		}
	}
}

// Pause is how long the next turn should wait. Its zero value is none.
type Pause struct {
	Most time.Duration
	Due  time.Duration // when it is likely to end, or 0 if that time has passed
}

// Pause is told for how long that turn would be in a successor's way.
func (s *Successors) Pause(waiting int, turnTakes time.Duration, now time.Time) (pause Pause) {
	longest, patience := s.come, min(max(patientFor*s.batch, shortestPatience), longestPatience)
	s.expected = slices.DeleteFunc(s.expected, func(e successor) bool {
		lost := now.Sub(e.since).Abs() > patience
		if !lost {
			longest = max(longest, e.Seals)
		} else if e.awaited {
			s.miss(now)
		}
		return lost
	})
	if waiting >= behindFrom || now.Before(s.restUntil) && s.restUntil.Sub(now) <= restAfterMisses {
		return Pause{}
	}
	for i := range s.expected {
		e := &s.expected[i]
		// How soon it must be due, and how late it may be.
		near, late := max(s.batch*3/4, turnTakes), s.usual
		if e.Seals <= s.come {
			near, late = s.usual/4, s.usual/4
		}
		due := e.since.Add(s.usual).Sub(now)
		if left := min(due+late, patience-now.Sub(e.since)); 2*e.Seals >= longest && due <= near && left > 0 {
			pause, e.awaited = Pause{Most: max(pause.Most, left), Due: max(pause.Due, due)}, true
		}
	}
	return Pause{Most: min(pause.Most, patience), Due: min(pause.Due, patience)} // the clock may have been set back
}

func (s *Successors) miss(now time.Time) {
	if s.misses++; s.misses >= maxMisses {
		s.restUntil = now.Add(restAfterMisses)
	}
}
