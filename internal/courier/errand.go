package courier

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/driver"
	"sluice/internal/wire"
)

const (
	firstBackoff  = 50 * time.Millisecond
	maxBackoff    = 4 * time.Second
	maxRetryAfter = time.Hour
	maxWaits      = 64 // recorded for one errand
)

var errOutOfPatience = errors.New("no answer within its read_patience")

// errand is the requests that one job or one read makes, and their pacing.
type errand struct {
	*Courier
	job     *wire.Job // nil for a read
	service *catalog.Service
	driver  driver.Driver
	breaker *breaker
	seed    uint64    // of its jitter
	giveUp  time.Time // zero for never

	waits      []*api.ServiceWait
	failures   int
	reason     string        // of the last failure
	retryAfter time.Duration // what the last answer asked for
}

func (e *errand) aim(service *catalog.Service) {
	e.service, e.driver, e.breaker = service, e.config.Drivers[service.Name], e.breakers[service.Name]
}

func (e *errand) now() time.Time { return e.config.Clock.Now() }

func (e *errand) deadline() time.Time { return e.now().Add(e.service.Timeout) }

// awaitTurn returns when the next request may go. The first retry goes at once,
// since most failures are one lost packet.
func (e *errand) awaitTurn(ctx context.Context) error {
	if err := e.followConfiguration(); err != nil {
		return err
	}
	pause := e.retryAfter
	if e.failures > 1 {
		pause = max(pause, e.jitter(min(firstBackoff<<min(e.failures-2, 16), maxBackoff)))
	}
	if e.failures > 0 {
		if err := e.sleep(ctx, pause); err != nil {
			return err
		}
	}
	for {
		if pause = e.breaker.admit(e.now()); pause == 0 {
			return ctx.Err()
		}
		if err := e.sleep(ctx, e.jitter(pause)); err != nil {
			return err
		}
	}
}

func (e *errand) sleep(ctx context.Context, pause time.Duration) error {
	if !e.giveUp.IsZero() && !e.now().Add(pause).Before(e.giveUp) {
		return errOutOfPatience
	}
	if pause <= 0 {
		return ctx.Err()
	}
	return e.config.Clock.Sleep(ctx, pause)
}

// jitter draws between half of a pause and all of it.
func (e *errand) jitter(pause time.Duration) time.Duration {
	e.seed = rand.NewPCG(e.seed, uint64(pause)).Uint64()
	return pause - time.Duration(e.seed%uint64(pause/2+1))
}

// ask makes one request, and notes how it went.
func (e *errand) ask(ctx context.Context, deadline time.Time, request func(deadline time.Time) driver.Answer) driver.Answer {
	start := e.now()
	answer := request(deadline)
	end := e.now()
	if answered(answer) || ctx.Err() == nil { // one that was dropped says nothing of its service
		e.breaker.record(end, answered(answer))
	}
	if len(e.waits) < maxWaits {
		e.waits = append(e.waits, &api.ServiceWait{
			Answered:  answered(answer),
			ElapsedUs: microseconds(end.Sub(start)),
			ServiceUs: microseconds(answer.ServiceTime),
		})
	}
	e.retryAfter = min(answer.RetryAfter, maxRetryAfter)
	if !answered(answer) {
		e.failures++
		e.reason = answer.Reason
	}
	return answer
}

func (e *errand) lastFailure() string {
	return cmp.Or(e.reason, "not sent, as other requests to it are failing")
}

func answered(answer driver.Answer) bool {
	return answer.Kind != driver.NoAnswer && answer.Kind != driver.Retry
}

func microseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}
