package replica

import (
	"testing"
	"time"
)

func TestFeedingAFollowerTakesAQuarterOfTheTime(t *testing.T) {
	const turn = 100 * time.Microsecond
	c := newPaced(t, 2, 3)
	f, now := feeder{peer: c.peer(3)}, time.Now()
	share := func(event func()) float64 {
		start := now
		for range 2000 {
			event()
			now = now.Add(turn)
			now = now.Add(f.rest(now.Add(-turn), now))
		}
		return float64(2000*turn) / float64(now.Sub(start))
	}
	if got := share(func() { c.appendAfter(3, c.commit-1) }); got != 0.25 || !f.feeding {
		t.Errorf("committed entries took %v of the time; feeding is %v", got, f.feeding)
	}
	if got := share(func() { c.appendAfter(3, c.commit) }); got != 1 || f.feeding {
		t.Errorf("new entries took %v of the time; feeding is %v", got, f.feeding)
	}
}
