package check

import (
	"testing"
	"time"

	"sluice/internal/lab/history"
	"sluice/internal/lab/workload"
)

func TestARateExcusesOnlyTheSecondsInWhichItWasUsed(t *testing.T) {
	s := newStory(t)
	s.delay(s.last(having(history.Booking), earlier(s.workflows[200])), history.Booking)
	h, file := s.load()
	carrier := file.Services[workload.Carrier]
	carrier.Rate = 1
	file.Services[workload.Carrier] = carrier
	if v := Check(h, file); v.Counts[LateEffect] != 1 {
		t.Errorf("a booking was a minute late at an idle carrier: %v", v)
	}
	c := newChecker(h, file)
	c.busy[workload.Carrier] = map[history.Time]bool{start/second + 1: true, start/second + 2: true}
	late := func(kind history.Kind) time.Duration {
		return c.overdue(start, &history.Effect{Kind: kind, Reached: start + 10*second})
	}
	if excused := late(history.Message) - late(history.Booking); excused != 2*time.Second {
		t.Errorf("two busy seconds excuse %v", excused)
	}
}
