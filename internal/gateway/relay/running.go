package relay

import (
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A service may be at work on a request for its whole time-out, whatever has become of the connection. Until then nobody can
// find out that the request had no effect:
//
//	a mail takes 15 s, and an ingress answers 502 at once     the mail is parked, and an operator finds none at the service
//	the operator retries it                                   both go out
//
// So every doubt says until when a request may be running, and the log refuses a retry or a give-up before that time.
// Most effects are not even parked before then: see mayParkLater. Each waits in the outbox, where it takes no slot.

// maxParkDelay keeps a long time-out from hiding an effect from operators. Their retry is still refused until the time-out ends.
const maxParkDelay = 10 * time.Second

// noteUnanswered takes a request that has ended with NoAnswer. A function that has raised an error is over.
// Any other error may come from a proxy whose service works on, be it an HTTP status, a JSON-RPC error or an MCP tool's result.
func (e *retryLoop) noteUnanswered(answer driver.Answer, start, deadline time.Time) {
	if e.kind.lookup || answer.Particular && e.service.Driver == catalog.DriverWorker {
		return
	}
	e.runningUntilMs = max(e.runningUntilMs, e.TimeOfDay(deadline).UnixMilli(), e.TimeOfDay(start).Add(e.service.Timeout).UnixMilli())
}

// runningUntil returns the time of day, in milliseconds, until which a request of any relay for the job may be running, or 0.
func (e *retryLoop) runningUntil() int64 {
	effect := e.job.Effects[0]
	until := max(e.runningUntilMs, effect.Failing.GetRunningUntilWallMs())
	if !followsLostRelay(effect) {
		return until
	}
	if effect.Sends > effect.HarmlessSends {
		until = max(until, effect.DeadlineWallNs/1e6)
	}
	if service := e.config.Catalog.Services[effect.Service]; service != nil && !e.logsEverySend {
		until = max(until, e.givenAt.Add(service.Timeout).UnixMilli())
	}
	return until
}

// followsLostRelay reports whether an effect has been with a relay that has not said what it sent.
func followsLostRelay(effect *wire.Effect) bool { return effect.Grants > effect.Failing.GetGrants()+1 }

// noteRunning tells the next relay what this one knows.
func (e *retryLoop) noteRunning(f *wire.Failing) {
	if e.uncertain { // otherwise the outbox counts the grants anew
		f.RunningUntilWallMs, f.Grants = e.runningUntil(), e.job.Effects[0].Grants
	}
}

// dateDoubt takes the result of a job that has ended in doubt. It returns an error if the job is to be handed back first.
func (e *retryLoop) dateDoubt(doubt *wire.Result) error {
	doubt.RunningUntilWallMs = e.runningUntil()
	left := time.UnixMilli(doubt.RunningUntilWallMs).Sub(e.TimeOfDay(e.now()))
	if left <= 0 || !e.mayParkLater() {
		return nil
	}
	if e.service.Timeout > maxParkDelay { // otherwise all of it is waited out, with any margin that its deadline has
		left = min(left, maxParkDelay)
	}
	e.failing.Doubt, e.uncertain = doubt, true
	return postponed(left + time.Millisecond)
}

// mayParkLater is false if a workflow waits for the result, or if a hold depends on it. A function's job
// would not be given out again while no worker offers the function. And a lost relay's request has most likely
// taken effect, which an operator may say at any time. A job that has found no route has no service, and so no time-out.
func (e *retryLoop) mayParkLater() bool {
	effect := e.job.Effects[0]
	concernsHold := effect.HoldExpiresWallMs != 0 && !effect.Undo || isRescue(effect)
	return e.service != nil && e.waiter == pooled && !concernsHold && !wire.IsHosted(effect.Service) && !followsLostRelay(effect)
}
