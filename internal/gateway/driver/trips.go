package driver

import (
	"sync"
	"time"
)

const (
	// longestTrip is what a slower round trip counts as, so that one stall does not outweigh all the others.
	longestTrip = 100 * time.Millisecond
	// fewestTrips make a mean.
	fewestTrips = 20
)

// Timed is a driver that knows how far away its service is.
type Timed interface {
	// TakeMeanTrip returns the mean of the round trips since it was last called, or 0 if there were too few.
	TakeMeanTrip() time.Duration
	// CouldRelay reports whether a lane's batch would get a session here, and hear from the standbys that it waits for. It does not block.
	CouldRelay() bool
}

// Stopwatch times round trips for a Timed. Its zero value is ready for concurrent use.
type Stopwatch struct {
	mu    sync.Mutex
	total time.Duration
	trips int
}

// NoteTrip takes a round trip in which the service had next to nothing to do.
func (s *Stopwatch) NoteTrip(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total += min(took, longestTrip)
	s.trips++
}

// TakeMeanTrip implements Timed.
func (s *Stopwatch) TakeMeanTrip() (mean time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.trips >= fewestTrips {
		mean = s.total / time.Duration(s.trips)
	}
	s.total, s.trips = 0, 0
	return mean
}
