package pgdriver

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// Twenty locks starve their intents for ten minutes of a clock that only the test moves, and no turn gets its lock.
func TestTurnsTakeATenthOfTheTimeAndNeverGrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s starvation
		var waited time.Duration
		for i, end := 0, time.Now().Add(10*time.Minute); time.Now().Before(end); i++ {
			time.Sleep(10 * time.Millisecond)
			next := s.request(lockName{key: strconv.Itoa(i % 20)}, longestTurn)
			if next == nil {
				continue
			}
			if next.length > longestTurn {
				t.Fatalf("a turn lasts %v", next.length)
			}
			time.Sleep(next.length)
			waited += next.length
			s.spent(next, next.length, false)
		}
		if waited < 58*time.Second || waited > 62*time.Second {
			t.Errorf("the turns took %v", waited)
		}
	})
}
