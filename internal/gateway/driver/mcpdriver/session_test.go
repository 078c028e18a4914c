package mcpdriver

import (
	"testing"
	"testing/synctest"
	"time"

	"sluice/internal/catalog"
)

func TestOnlyARecentPingServesAThrottledToolsNextCall(t *testing.T) {
	throttled, other := new(catalog.Request), new(catalog.Request)
	for name, c := range map[string]struct {
		next            *catalog.Request
		retryAfter, age time.Duration
		serves          bool
	}{
		"a retry":                    {throttled, 0, 8 * time.Second, true},
		"another tool":               {other, 0, 0, false},
		"a late call":                {throttled, 0, time.Minute, false},
		"a retry that had to wait":   {throttled, time.Minute, time.Minute, true},
		"a retry after a long pause": {throttled, time.Hour, time.Hour, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &session{pinged: time.Now()}
			time.Sleep(c.age)
			s.throttled.Store(&throttledCall{throttled, c.retryAfter})
			if got := s.followsOwnPing(c.next); got != c.serves {
				t.Errorf("%s goes with no ping: %t", name, got)
			}
		})
	}
}
