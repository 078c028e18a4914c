package timers

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimersShareSlotsAndFireALittleEarlyUnlessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared Shared
		var fired atomic.Int32
		for i := range 1000 {
			began, wait := time.Now(), []time.Duration{0, time.Second, 8 * time.Second, time.Hour}[i%4]
			stopped := wait > 0 && i%3 == 0
			timer := shared.AfterFunc(wait, func() {
				fired.Add(1)
				if took := time.Since(began); stopped || took > wait || took < wait-wait/32 {
					t.Errorf("a timer of %v has fired after %v (stopped: %v)", wait, took, stopped)
				}
			})
			if stopped {
				timer.Stop()
				timer.Stop()
			}
			time.Sleep(time.Millisecond)
		}
		shared.mu.Lock()
		if len(shared.slots) > 80 {
			t.Errorf("it has %d of Go's timers", len(shared.slots))
		}
		shared.mu.Unlock()
		time.Sleep(time.Hour)
		synctest.Wait()
		if fired.Load() != 750 || len(shared.slots) > 0 {
			t.Errorf("%d have fired, and %d slots are left", fired.Load(), len(shared.slots))
		}
	})
}
