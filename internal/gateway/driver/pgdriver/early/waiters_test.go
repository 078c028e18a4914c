package early

import (
	"testing"
	"time"
)

func TestAllWaitersShareOneAllowanceOfTurns(t *testing.T) {
	// A new process waits every 3 s, for 15 s.
	retries := func(second int) (waiters []int32) {
		for began := max(0, second-14); began <= second; began++ {
			if began%3 == 0 {
				waiters = append(waiters, int32(began))
			}
		}
		return waiters
	}
	// One waits for 3 s of each 12, so each has a second's turn.
	brief := func(second int) []int32 {
		if second%12 < 3 {
			return []int32{int32(second / 12)}
		}
		return nil
	}
	for want, waitersAt := range map[int]func(int) []int32{20: retries, 10: brief} {
		var turns turns
		got, start := 0, time.Now()
		for second := range 120 {
			if turns.note(waitersAt(second), start.Add(time.Duration(second)*time.Second)); turns.isOthers {
				got++
			}
		}
		if got != want {
			t.Errorf("others had %d s of two minutes, want %d", got, want)
		}
	}
}
