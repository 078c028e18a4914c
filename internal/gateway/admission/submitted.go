package admission

import (
	"slices"
	"time"
)

// oversupply is how many grants are asked for with each admission. Many Takes get fewer than they may.
const oversupply = 2

// Allow takes the answer to a Take: how many workflows it may be granted, or 0 for any number.
// It must not call the Controller.
type Allow func(most int)

// submitted keeps an overload's backlog of submitted workflows in the log, where it makes no work. Their Begins wait
// for their turn, and workers are granted more only while that wait is short. If they were refused like any other:
//
//	each refusal logs a Release, a Take and a grant     the whole backlog does that every 2 s
//	less capacity is left, so the backlog grows         it takes still more of the capacity
type submitted struct {
	waiting []begin
	takes   []Allow
	grants  float64 // that the next Takes may have
}

// admit admits the first n of the Begins that wait.
func (s *submitted) admit(n int) {
	for _, b := range s.waiting[:n] {
		b.decide(0)
	}
	s.waiting = slices.Delete(s.waiting, 0, n)
}

// longestWait is that of the first Begin.
func (s *submitted) longestWait(now time.Duration) time.Duration {
	if len(s.waiting) == 0 {
		return 0
	}
	return now - s.waiting[0].sent
}

// refuseOverdue sends back what has waited for maxHint, before its grant can expire. Another gateway may have room.
func (s *submitted) refuseOverdue(now time.Duration) {
	for s.longestWait(now) >= maxHint {
		s.waiting[0].decide(maxWait)
		s.waiting = s.waiting[1:]
	}
}

// supply adds grants, up to a burst, and divides them among the oldest Takes.
func (s *submitted) supply(grants, burst float64) {
	s.grants = min(s.grants+grants, max(grants, burst))
	n := min(len(s.takes), int(s.grants))
	for i, allow := range s.takes[:n] {
		most := int(s.grants) / (n - i)
		s.grants -= float64(most)
		allow(most)
	}
	s.takes = slices.Delete(s.takes, 0, n)
}

// lift lets every Take go on.
func (s *submitted) lift() {
	for _, allow := range s.takes {
		allow(0)
	}
	*s = submitted{}
}
