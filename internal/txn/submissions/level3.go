package submissions

import (
	"cmp"
)

// keepsOffers is false at level 3, where a replica of 0.2.0 would store a Take without them.
func (s *Table) keepsOffers() bool { return s.log.Level() >= 4 }

// boundsTakes is false at level 3, where a replica of 0.2.0 would grant a Take all that its worker has slots for.
func (s *Table) boundsTakes() bool { return s.log.Level() >= 4 }

// goesByTimeOfDay is true at level 3, whose due times are times of day.
func (s *Table) goesByTimeOfDay() bool { return s.log.Level() == 3 }

// FollowTimeOfDay notices that most replicas' clocks have been stepped, by more than two leaders' may differ.
// Between two leaders any time may really have passed.
func (s *Table) FollowTimeOfDay(elapsedUs int64, sameLeader bool) {
	switch stepMs := s.log.WallMs - s.log.LastWallMs - elapsedUs/1000; {
	case !s.goesByTimeOfDay():
	case s.log.WallMs < s.log.LastWallMs-1000:
		s.followTimeBack()
	case stepMs > 1000:
		if sameLeader && s.log.LastWallMs != 0 {
			s.doubtStep(stepMs)
		}
		s.followTimeOn(stepMs)
	}
}

const (
	// doubtedStepMs is the least step forward that is doubted. A shorter one is more likely a leader that was paused.
	doubtedStepMs = 60_000
	// believeAfterMs is how long such a step must last before it starts a submission.
	believeAfterMs = 600_000
)

// doubtStep takes a step forward of the time of day that one leader has seen, while its monotonic clock ran on as usual.
// Either most clocks are wrong, or their machines were suspended. A late start is safe in both cases, and an early one is not.
// So a submission whose time the step has skipped waits for the rest of its delay, or for believeAfterMs if that is less.
func (s *Table) doubtStep(stepMs int64) {
	if stepMs < doubtedStepMs {
		return
	}
	now := s.log.WallMs
	for row := range s.rows.All() {
		leftMs := row.DueMs - (now - stepMs)
		if dueMs := now + min(leftMs, believeAfterMs); leftMs > 0 && dueMs > row.DueMs && row.DueBeforeMs == 0 {
			believed := cmp.Or(row.DueOnceBelievedMs, row.DueMs)
			s.moveDue(row, dueMs)
			row.DueOnceBelievedMs = believed
		}
	}
}

// followTimeBack follows a step back of the time of day. A delay that was counted from a time which is now in the future
// is counted from now. Otherwise a workflow that was submitted while the clocks were two days ahead would wait for two days.
func (s *Table) followTimeBack() {
	now := s.log.WallMs
	for row := range s.rows.All() {
		if leftMs := row.DueMs - s.log.LastWallMs; row.DueOnceBelievedMs != 0 && leftMs > 0 { // a doubted step was wrong
			s.moveDue(row, max(row.DueOnceBelievedMs, now+leftMs))
			if row.DueMs == row.DueOnceBelievedMs {
				row.DueOnceBelievedMs = 0
			}
		}
		if row.DueSetMs <= now {
			continue
		}
		before := max(row.DueBeforeMs, row.DueMs)
		s.moveDue(row, max(row.AtMs, now+row.DueMs-row.DueSetMs))
		row.DueSetMs, row.DueBeforeMs, s.nonePutBack = now, before, false
	}
}

// followTimeOn follows a step forward, as far as that takes back what followTimeBack has done. Otherwise, if the clocks were
// two days behind for a moment, a workflow with a delay of a day would start as soon as they were right again.
func (s *Table) followTimeOn(stepMs int64) {
	if s.nonePutBack {
		return
	}
	s.nonePutBack = true
	for row := range s.rows.All() {
		if row.DueBeforeMs == 0 {
			continue
		}
		s.moveDue(row, min(row.DueMs+stepMs, row.DueBeforeMs))
		if row.DueSetMs += stepMs; row.DueMs == row.DueBeforeMs {
			row.DueBeforeMs = 0
		} else {
			s.nonePutBack = false
		}
	}
}

func (s *Table) moveDue(row *Row, dueMs int64) {
	s.rows.Edit(row.Workflow)
	line := s.queue(row.Name).line(row)
	waits := line.remove(row)
	if row.DueMs = dueMs; waits {
		line.add(row)
	}
}
