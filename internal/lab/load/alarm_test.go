package load

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

func init() { after = time.After }

func TestEveryAlarmRingsAndNoneEarly(t *testing.T) {
	distant := punctually(time.Hour)
	var sleepers sync.WaitGroup
	for range 50 {
		sleepers.Go(func() {
			for range 50 {
				start, pause := time.Now(), rand.N(3*time.Millisecond)
				select {
				case <-punctually(pause):
				case <-distant:
				case <-time.After(time.Minute):
					t.Error("an alarm was lost")
					return
				}
				if slept := time.Since(start); slept < pause {
					t.Errorf("slept %v of %v", slept, pause)
				}
			}
		})
	}
	sleepers.Wait()
}
