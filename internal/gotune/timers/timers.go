// Package timers lets the long timers of many workflows share one of Go's.
//
// Go looks at every timer of a processor whenever one has been reset, and PostgreSQL's client resets one for each write.
// With two timers for each open attempt, that was 2% of a gateway's CPU. See journal/gateway-calls.md.
package timers

import (
	"math/bits"
	"sync"
	"time"
)

// Shared is a set of timers that may fire early, by up to a 32nd of their wait. Its zero value is ready for use.
type Shared struct {
	mu     sync.Mutex
	origin time.Time
	slots  map[time.Duration]*slot // by when they are due, since origin
}

// slot is the timers that fire together.
type slot struct {
	due    time.Duration
	alarm  *time.Timer
	timers []*Timer // with nil for each that has been stopped
	live   int
}

// Timer is one of a Shared's.
type Timer struct {
	owner *Shared
	slot  *slot // nil once it has fired or been stopped
	index int
	fire  func()
}

// AfterFunc calls fire on a goroutine of its own.
func (s *Shared) AfterFunc(wait time.Duration, fire func()) *Timer {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slots == nil {
		s.origin, s.slots = time.Now(), map[time.Duration]*slot{}
	}
	now, grain := time.Since(s.origin), time.Duration(1)<<bits.Len64(uint64(max(wait, 0)/64))
	due := (now + wait).Truncate(grain)
	at := s.slots[due]
	if at == nil {
		at = &slot{due: due}
		s.slots[due], at.alarm = at, time.AfterFunc(due-now, func() { s.ring(at) })
	}
	t := &Timer{owner: s, slot: at, index: len(at.timers), fire: fire}
	at.timers, at.live = append(at.timers, t), at.live+1
	return t
}

func (s *Shared) ring(at *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(at)
	for _, t := range at.timers {
		if t != nil {
			t.slot = nil
			go t.fire()
		}
	}
}

func (s *Shared) forget(at *slot) {
	if s.slots[at.due] == at {
		delete(s.slots, at.due)
	}
}

// Stop does nothing if the timer has fired.
func (t *Timer) Stop() {
	t.owner.mu.Lock()
	defer t.owner.mu.Unlock()
	at := t.slot
	if at == nil {
		return
	}
	t.slot, at.timers[t.index] = nil, nil
	at.live--
	if at.live == 0 {
		at.alarm.Stop()
		t.owner.forget(at)
	}
}
