package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALongSpellOfWorkCountsWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy busyTime
		wantAfterASecond := func(want time.Duration) {
			t.Helper()
			time.Sleep(time.Second)
			if got := busy.read(); got != want {
				t.Errorf("it has worked for %v, want %v", got, want)
			}
		}
		wantAfterASecond(0)
		busy.begin()
		wantAfterASecond(time.Second)
		wantAfterASecond(2 * time.Second)
		busy.end()
		wantAfterASecond(2 * time.Second)
		busy.begin()
		wantAfterASecond(3 * time.Second)
	})
}
