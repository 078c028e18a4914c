package relay

import (
	"cmp"
	"context"
	"math"
	"time"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// Each request to a service that has a rate, configured or learned, needs a permit from the log: see package txn/rates.

const (
	// maxPermitWait is the longest that a request waits on one answer of the log's, unless it is a purchase.
	maxPermitWait = 10 * time.Second
	// The job of a key that has no permit to spare waits in the outbox, so that it holds up no other key.
	maxKeyWaitHere, maxKeyWaitInOutbox = 250 * time.Millisecond, 5 * time.Minute
	// permitLife keeps a gateway that was paused from using all its permits at once.
	permitLife = time.Second
)

// HearStatus takes the cluster's status, which says which services have been slowed, or have a shutout.
func (c *Relay) HearStatus(status *api.Status) {
	for _, service := range status.GetServices() {
		if health := c.latest.Load().breakers[service.Name]; health != nil {
			health.throttle.setSlowed(service.SlowedTo != 0)
			health.shutouts.hear(service.Shutouts)
		}
	}
}

// awaitPermit returns when the service's rate allows the next request.
func (e *retryLoop) awaitPermit(ctx context.Context) error {
	e.permit, e.callerHasHold = nil, ctx.Value(holderKey{}) != nil
	returning := e.job != nil && e.job.Effects[0].Failing != nil || e.failing.Count > 0
	for ; e.service.Rate.PerSecond != 0 || !e.health.throttle.admitsFreely(e.now()); returning = true {
		if err := e.spareKey(ctx); err != nil { // a shutout may have begun while it waited
			return err
		}
		ask := e.permitRequest(returning)
		reply, err := e.config.Log.Do(ctx, e.withNews(ask))
		if err != nil {
			return err
		}
		permit := cmp.Or(reply.Permit, &wire.Permit{WaitUs: maxBackoff.Microseconds()})
		e.health.throttle.hear(e.rateKey(), reply)
		wait := time.Duration(permit.WaitUs) * time.Microsecond
		if !permit.Granted && permit.WaitUs == ask.MaxWaitUs { // the queue is longer than that, and all beyond it were told the same
			wait = e.jitter(wait)
		}
		due := e.now().Add(wait)
		if err := e.waitForRate(ctx, wait, permit.Granted); err != nil {
			e.reason = cmp.Or(e.reason, "not sent, as its rate limit allows no more requests")
			return err
		}
		if permit.Granted && e.now().Sub(due) < permitLife && e.health.throttle.latest(e.rateKey()).GetSlowedUs() <= permit.SlowedUs {
			e.permit = permit
			return e.awaitTimeOfDay(ctx)
		}
	}
	return nil
}

// renewPermit follows a send that was logged too slowly to be made. Otherwise:
//
//	the log has no leader for 6 s, and sixty permits come due     their sends are logged together, and all leave at once
func (e *retryLoop) renewPermit(ctx context.Context) error {
	if e.permit == nil {
		return nil
	}
	return e.awaitPermit(ctx)
}

// pacing returns the context for a read, a load or a lookup, whose driver may have to ask twice. A workflow or an effect
// has had one permit and is waiting for the other, so that is urgent.
func (e *retryLoop) pacing(ctx context.Context) context.Context {
	if !e.service.HTTP.MayBeCached {
		return ctx
	}
	return driver.WithPacer(ctx, func(first driver.Answer) (time.Time, error) {
		defer func(urgent bool) { e.urgent = urgent }(e.urgent)
		e.urgent = true
		e.noteRate(first)
		err := e.awaitPermit(ctx)
		return e.deadline(), err
	})
}

type argumentsKey struct{}

// ForCall returns a context whose loads count against the rate of a call's key.
func ForCall(ctx context.Context, call *catalog.Call) context.Context {
	if !call.Tool.Service.Rate.HasKeys() {
		return ctx
	}
	return context.WithValue(ctx, argumentsKey{}, call.Arguments)
}

type holderKey struct{}

// ForHolder returns the context for the requests of a workflow that has a hold which is growing old: see reach.
func ForHolder(ctx context.Context) context.Context { return context.WithValue(ctx, holderKey{}, true) }

func (e *retryLoop) rateKey() uint64 { return e.service.Rate.KeyOf(e.arguments) }

func (e *retryLoop) permitRequest(returning bool) *wire.AskPermit {
	need, maxWait := wire.AskPermit_DELIVERY, maxPermitWait
	switch {
	// The probe of a paused service should be a request that it has not turned away yet.
	case e.urgent, e.isProbe && !e.failing.Sent, e.isHoldRunningOut(), e.failing.Throttled == 0 && e.health.throttle.latest(e.rateKey()).GetPaused():
		need = wire.AskPermit_URGENT
	case returning && !e.isTurnedAwayInAPause():
		need = wire.AskPermit_RETURNING
	}
	if need == wire.AskPermit_URGENT {
		maxWait = e.reach()
	}
	if !e.giveUp.IsZero() {
		maxWait = max(min(maxWait, e.giveUp.Sub(e.now())), 0)
	} else if need != wire.AskPermit_URGENT && e.waitsInOutbox() && e.job.Effects[0].HoldExpiresWallMs == 0 {
		maxWait = maxKeyWaitInOutbox
	}
	if e.job != nil {
		maxWait = min(maxWait, e.keyLifetime()/8) // see spendsUnsentKey
	}
	return &wire.AskPermit{Need: need, MaxWaitUs: maxWait.Microseconds()}
}

// reach returns how far ahead an urgent request takes a permit. When more are asked for than that, those who reach furthest get them.
// So a purchase reaches further than any call, and the more so the older its hold is. A write that a purchase follows,
// the undo of a hold, and any request of a workflow that has a hold must leave before a hold ends too, and reach as far as a new purchase. Otherwise:
//
//	a thousand workflows wait for holds, and take each permit that comes into reach     a committed purchase has one chance in a thousand
//	so has an order's second hold, and its first grows old meanwhile                    the order makes its holds again, and again
func (e *retryLoop) reach() time.Duration {
	reach := reachOfCalls(e.service)
	if e.callerHasHold {
		return 2 * reach
	}
	if e.job == nil {
		return reach
	}
	effect := e.job.Effects[0]
	switch {
	case effect.Leading, effect.Undo && effect.HoldExpiresWallMs != 0:
		return 2 * reach
	case effect.Undo, effect.RenewableLifetimeMs == 0:
		return reach
	}
	left := float64(effect.HoldExpiresWallMs-e.agingTime(e.now()).UnixMilli()) / float64(effect.RenewableLifetimeMs)
	used := min(max(1-left, 0), 1)
	return time.Duration(float64(reach) * (2 + 4*used))
}

// reachOfCalls is short enough for the calls that are ahead of a purchase to take little of its hold.
func reachOfCalls(service *catalog.Service) time.Duration {
	return min(cmp.Or(service.ShortestHold/16, maxPermitWait), maxPermitWait)
}

// isHoldRunningOut reports whether another wait could take a purchase past the first eighth of its hold. It then goes before the
// calls, which slows new holds. Otherwise those could take nine tenths of the rate, and the backlog of purchases outlast any hold.
func (e *retryLoop) isHoldRunningOut() bool {
	if e.job == nil || e.job.Effects[0].HoldExpiresWallMs == 0 {
		return false
	}
	purchase := e.job.Effects[0]
	leftMs := purchase.HoldExpiresWallMs - e.agingTime(e.now()).Add(maxPermitWait).UnixMilli()
	return purchase.RenewableLifetimeMs == 0 || leftMs < purchase.RenewableLifetimeMs*7/8
}

func (e *retryLoop) waitsInOutbox() bool { return e.waiter == pooled && e.service.Rate.HasKeys() }

// isTurnedAwayInAPause reports whether a job waits in the outbox, and takes only a probe that nobody else wants. Otherwise:
//
//	ten effects always get a 429, and have their service paused     they fill its window, and a sound effect never becomes the probe
func (e *retryLoop) isTurnedAwayInAPause() bool {
	if e.waiter != pooled || e.failing.Throttled == 0 {
		return false
	}
	return e.failing.Throttled > maxStrikesOfAJob && e.health.throttle.latest(e.rateKey()).GetPaused() || e.isShutOut()
}

func (e *retryLoop) withNews(ask *wire.AskPermit) *wire.Command {
	ask.Service, ask.Key, ask.PerSecond = e.service.Name, e.rateKey(), e.service.Rate.PerSecond
	e.health.throttle.addNews(ask, e.now())
	return &wire.Command{Body: &wire.Command_AskPermit{AskPermit: ask}}
}

// waitForRate waits as the log has said, unless the job must be handed back or the read given up.
func (e *retryLoop) waitForRate(ctx context.Context, wait time.Duration, granted bool) error {
	switch {
	case granted:
	case !e.giveUp.IsZero() && !e.now().Add(e.reach()).Before(e.giveUp): // it has asked for any permit before then
		return errRetryTimeout
	case !e.giveUp.IsZero():
		return e.sleep(ctx, wait)
	case e.waitsInOutbox() && wait > maxKeyWaitHere, e.isTurnedAwayInAPause(), e.callerHasWaited(), e.spendsUnsentKey():
		return postponed(wait)
	}
	for ; wait > 0; wait -= time.Second {
		if e.leaving.Load() && e.waiter != caller && e.giveUp.IsZero() || !granted && e.isWantedBack() {
			return postponed(min(wait, maxKeyWaitHere))
		}
		if err := e.Sleep(ctx, min(wait, time.Second)); err != nil {
			return err
		}
	}
	return e.followConfiguration()
}

// noteRate takes the answer to each request.
func (e *retryLoop) noteRate(answer driver.Answer) {
	if answer.Throttled {
		e.failing.Throttled++
	}
	// The log takes silence about its probes for the end of a pause, so a probe's 429 always counts.
	ignored := answer.Throttled && e.failing.Throttled > maxStrikesOfAJob && !e.permit.GetPaused()
	if ignored || !e.health.throttle.note(e.rateKey(), e.permit, answer) {
		return
	}
	news := &wire.AskPermit{}
	if answer.Throttled {
		news.Throttled = &wire.Throttled{SlowedUs: e.permit.GetSlowedUs(), RetryAfterUs: answer.RetryAfter.Microseconds(), TurnedAway: strikesToSlow}
	}
	e.config.Log.Send(e.withNews(news))
}

// window returns how many of a service's jobs its rate can keep busy, or 0 for any number: see outbox/window.go.
func (c *Relay) window(name string) uint32 {
	c = c.latest.Load()
	service := c.config.Catalog.Services[name]
	if service == nil || service.Rate.HasKeys() {
		return 0
	}
	perSecond := cmp.Or(c.breakers[name].throttle.learned(), service.Rate.PerSecond)
	if perSecond == 0 {
		return 0
	}
	stay := service.Timeout + time.Second
	if service.ShortestHold != 0 {
		stay += reachOfCalls(service) // for which a purchase may wait with its permit
	}
	jobs := math.Ceil(perSecond*stay.Seconds()) + 1
	for _, records := range c.config.Catalog.Records {
		if records.Service == service && records.Gather > 0 {
			return uint32(min(jobs*batchWrites, math.MaxUint32))
		}
	}
	return uint32(min(jobs, math.MaxUint32))
}
