package relay

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

type reportedVerdicts struct {
	Log
	mu      sync.Mutex
	numbers []uint64
	times   []time.Time
}

func (r *reportedVerdicts) Send(c *wire.Command) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range c.GetVerdicts().Verdicts {
		r.numbers, r.times = append(r.numbers, v.Number), append(r.times, time.Now())
	}
}

func TestVerdictsThatLeaveInPartsKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &reportedVerdicts{}
		p, l := NewPool(&Relay{config: Config{Clock: SystemClock{}, Log: log}}), &lane{life: t.Context()}
		var verdicts []*wire.Verdict
		for n := range uint64(101) {
			verdicts = append(verdicts, &wire.Verdict{Number: n})
		}
		began := time.Now()
		l.successors.rows = []string{"db/x"}
		p.report(l, verdicts[:100], driver.Answer{})
		l.successors.rows = nil
		p.report(l, verdicts[100:], driver.Answer{})
		p.awaitReported(l)
		if len(log.numbers) != 101 || !slices.IsSorted(log.numbers) {
			t.Fatalf("got %v", log.numbers)
		}
		if first, last := log.times[0].Sub(began), log.times[100].Sub(began); first != 0 || last != (maxParts-1)*partEvery {
			t.Errorf("they left after %v to %v", first, last)
		}
	})
}
