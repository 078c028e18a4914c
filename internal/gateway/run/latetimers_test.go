package run

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLateTimersFireOnTimeUnlessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timers lateTimers
		var calls sync.WaitGroup
		for range 20 {
			for _, wait := range []time.Duration{3, 10, 40} {
				for _, takes := range []time.Duration{1, 9, 11, 50} {
					calls.Go(func() {
						began, fired := time.Now(), make(chan time.Duration, 1)
						stop := timers.afterFunc(wait, 10, func() { fired <- time.Since(began) })
						time.Sleep(takes)
						stopped := stop()
						time.Sleep(time.Second)
						if stopped != (takes < wait) || stopped != (len(fired) == 0) || !stopped && <-fired != wait {
							t.Errorf("a timer of %d that is stopped after %d did not do as time.AfterFunc's would", wait, takes)
						}
					})
				}
			}
			time.Sleep(time.Nanosecond)
		}
		calls.Wait()
	})
}
