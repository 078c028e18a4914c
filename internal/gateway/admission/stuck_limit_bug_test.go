package admission

import (
	"fmt"
	"testing"
	"time"

	"sluice/internal/lab/knownbug"
)

// stuckRun is one gateway with a number of attempts that stay open, as they do while they wait for approval.
// New workflows come at a steady rate from one time on, end at once, and ask again when a refusal tells them to.
// The log is slow from one time until another, and is idle otherwise.
type stuckRun struct {
	lasting             int
	firstAt, every      time.Duration
	slowFrom, slowUntil time.Duration
	slowDelay           time.Duration
}

// admittedBetween counts the Begins that are admitted and refused in a span of time.
func (r stuckRun) admittedBetween(from, until time.Duration) (admitted, refused int) {
	var c Controller
	var now time.Duration
	for i := range r.lasting {
		c.Begin(0, fmt.Sprint("lasting-", i), func(time.Duration) {})
	}
	retries := map[time.Duration][]string{}
	begin := func(workflow string, first time.Duration) {
		c.Begin(now, workflow, func(retryAfter time.Duration) {
			counts := now >= from
			switch {
			case retryAfter == 0 && counts:
				admitted++
			case retryAfter > 0:
				if counts {
					refused++
				}
				if now-first < time.Minute { // its caller's patience
					at := (now + retryAfter).Truncate(TickEvery) + TickEvery
					retries[at] = append(retries[at], workflow)
				}
			}
		})
	}
	firsts := map[string]time.Duration{}
	answerAt, delay, next := ProbeEvery, time.Millisecond, r.firstAt
	for now = TickEvery; now < until; now += TickEvery {
		if now >= answerAt {
			c.Observe(now, delay)
			if delay = time.Millisecond; r.slowFrom <= now && now < r.slowUntil {
				delay = r.slowDelay
			}
			answerAt = now + ProbeEvery + delay
		}
		for ; next <= now; next += r.every {
			workflow := fmt.Sprint("new-", next)
			firsts[workflow] = now
			begin(workflow, now)
		}
		for _, workflow := range retries[now] {
			begin(workflow, firsts[workflow])
		}
		delete(retries, now)
		c.Tick(now, r.lasting)
	}
	return admitted, refused
}

func TestStuckLimitEndsWithItsCause(t *testing.T) {
	if knownbug.Open(t, "stuck-admission") {
		return
	}
	for name, r := range map[string]stuckRun{
		"two slow probes after a quiet quarter of an hour": {
			lasting: 150, firstAt: 15*time.Minute + 5*time.Second, every: time.Second,
			slowFrom: 15 * time.Minute, slowUntil: 15*time.Minute + 2*time.Second, slowDelay: 1200 * time.Millisecond,
		},
		"steady traffic, and a disk that is slow for twenty minutes": {
			lasting: 150, every: 200 * time.Millisecond,
			slowFrom: time.Minute, slowUntil: 21 * time.Minute, slowDelay: 5 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			admitted, refused := r.admittedBetween(r.slowUntil+10*time.Minute, r.slowUntil+3*time.Hour)
			if refused > 0 {
				t.Errorf("from ten minutes to three hours after the log was last slow, %d Begins were admitted and %d refused", admitted, refused)
			}
		})
	}
}
