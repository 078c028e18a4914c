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
	c.busy[workload.Carrier] = map[history.Time]time.Duration{start/second + 1: time.Second, start/second + 2: time.Second}
	delete(c.queues, history.Booking) // so it may be the last of any backlog
	late := func(kind history.Kind) time.Duration {
		return c.overdue(start, &history.Effect{Kind: kind, Reached: start + 10*second})
	}
	if excused := late(history.Message) - late(history.Booking); excused != 2*time.Second {
		t.Errorf("two busy seconds excuse %v", excused)
	}
}

func TestARateExcusesNoEffectThatLaterOnesKeepPassing(t *testing.T) {
	busy, q := map[history.Time]time.Duration{}, new(queue)
	for i := range history.Time(100) { // each waits for five seconds
		busy[start/second+i] = time.Second
		q.arrived, q.reached = append(q.arrived, start+(i-4)*second), append(q.reached, start+(i+1)*second)
	}
	c := checker{busy: map[string]map[history.Time]time.Duration{workload.Carrier: busy}, queues: map[history.Kind]*queue{history.Booking: q}}
	if excused := c.busyTime(&history.Effect{Kind: history.Booking}, start, start+100*second); excused != 11*time.Second {
		t.Errorf("the fifth place, at one a second, excuses %v", excused)
	}
}

func TestTheShareOf429sIsBounded(t *testing.T) {
	for throttled, want := range map[float64]int{200: 0, 201: 1} {
		c := newChecker(newStory(t).load())
		if c.checkPaced(workload.Carrier, throttled, 1000); c.Counts[Unpaced] != want {
			t.Errorf("%v answers of 429 for 1,000 requests: %v", throttled, c.Verdict)
		}
	}
}

func TestA429ExcusesOnlyTheSecondForWhichItAsked(t *testing.T) {
	for want, throttled := range map[time.Duration][]history.Time{
		time.Second:             {start + second/2},
		1250 * time.Millisecond: {start + second/2, start + second/4},
		2 * time.Second:         {start + second/4, start + 7*second/4},
	} {
		c := checker{busy: map[string]map[history.Time]time.Duration{workload.Carrier: {}}}
		addPauses(c.busy[workload.Carrier], throttled)
		if got := c.busyTime(&history.Effect{Kind: history.Booking}, start, start+10*second); got != want {
			t.Errorf("429s at %v excuse %v, and not %v", throttled, got, want)
		}
	}
}
