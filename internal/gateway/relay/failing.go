package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/loops"
)

// What becomes of an effect whose requests fail depends on whose fault that is.
//
//   - Either way, its relay soon hands the job back to the outbox, which gives it out again after
//     a pause. So sixteen mails to a mistyped domain do not fill a service's sixteen slots.
//   - A failure is blamed on the effect only on evidence that its service is up: the service has
//     lately answered another request of the same kind, or has turned away this very request and
//     not all the others too. An effect that has been blamed for retry_for is parked.
//   - Any other failure may be an outage, which is waited out.

// failuresInOneSlot is how often a job may fail before it gives up its slot.
const failuresInOneSlot = 3

// postponed ends a retry loop whose job goes back to the outbox, for that long.
type postponed time.Duration

func (postponed) Error() string { return "the job has been handed back, to be tried again later" }

// KeepsRaising is the error of a Call whose hosted function probably has a bug. The job has been handed
// back, and must still be seen through, but its workflow should hear of the bug rather than wait out its deadline.
type KeepsRaising struct{ Reason string }

func (k KeepsRaising) Error() string { return k.Reason }

// Unwrap has the job handed back.
func (KeepsRaising) Unwrap() error { return postponed(time.Second) }

// keepsFailing ends a retry loop whose effect has used up its retry_for.
type keepsFailing struct{}

func (keepsFailing) Error() string { return "it keeps failing" }

// requestKind groups the requests that a service serves in the same way.
// That its quotes work is no evidence that its writes do.
type requestKind struct {
	name         string // of a tool or a collection
	undo, lookup bool
	decision     bool // of a store that decides
}

// health is what a gateway knows of a service.
type health struct {
	// Requests that have failed before have a breaker of their own. Otherwise a few hundred
	// effects that always fail would keep the breaker open, and take its probes from sound ones.
	firstAttempts, retries breaker
	throttle               throttle
	shutouts               shutouts
	storeSize              storeSize
	unreachable            atomic.Bool // see slots.go

	mu         sync.Mutex
	answered   map[requestKind]time.Time // when each was last answered
	asked      map[requestKind]time.Time // when the latest request that was answered had been sent
	turnedAway map[requestKind]rejections
	failed     rejections // of requests of any kind, however they failed

	untoldError string // see lasterror.go
	toldErrorAt time.Time
}

// rejections says which effect a service turned away last, and when it last turned away any other.
type rejections struct {
	effect      uint64
	at, otherAt time.Time
}

func newHealth() *health {
	return &health{
		answered: map[requestKind]time.Time{}, asked: map[requestKind]time.Time{}, turnedAway: map[requestKind]rejections{},
	}
}

// noteRejection returns when the service last turned away another effect of the same kind.
func (h *health) noteRejection(kind requestKind, effect uint64, now time.Time) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.turnedAway[kind] = h.turnedAway[kind].with(effect, now)
	return h.turnedAway[kind].otherAt
}

// noteFailure returns when a request for another effect last failed. effect is 0 for a read.
func (h *health) noteFailure(effect uint64, now time.Time) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failed = h.failed.with(effect, now)
	return h.failed.otherAt
}

func (r rejections) with(effect uint64, now time.Time) rejections {
	if r.effect != effect {
		r.effect, r.otherAt = effect, r.at
	}
	r.at = now
	return r
}

func (h *health) noteAnswer(kind requestKind, asked, now time.Time) {
	h.firstAttempts.record(now, true)
	h.retries.record(now, true)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.answered[kind] = now
	if asked.After(h.asked[kind]) {
		h.asked[kind] = asked
	}
}

// answeredOneSentSince leaves out the requests that were under way by then, which may be from before an outage.
func (h *health) answeredOneSentSince(kind requestKind, since time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.asked[kind].After(since)
}

func (h *health) answeredSince(kind requestKind, since time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.answered[kind].After(since)
}

func (h *health) answeredAnySince(since time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, at := range h.answered {
		if at.After(since) {
			return true
		}
	}
	return false
}

// breaker returns the one that admits the retry loop's next request.
func (e *retryLoop) breaker() *breaker {
	if e.failing.Count == 0 {
		return &e.health.firstAttempts
	}
	return &e.health.retries
}

// passesBreaker reports whether the next request goes even while its service seems to be down. A workflow's first request does,
// if it can be repeated safely. That is no more than the service's usual load, and nothing else tells a sound call from
// a thousand bad ones that are ahead of it, each of which would take a probe.
func (e *retryLoop) passesBreaker() bool {
	return e.failing.Count == 0 && (e.job == nil || e.waiter == caller && e.repeatable)
}

// noteFailure counts a request that was not answered.
func (e *retryLoop) noteFailure(answer driver.Answer, now time.Time) {
	f := &e.failing
	if answer.Kind == driver.NoAnswer && answer.Particular && e.service.Driver == catalog.DriverWorker {
		e.raises++
	}
	if f.Count > 0 || !answer.Particular {
		e.breaker().record(now, false)
	}
	wallMs := e.TimeOfDay(now).UnixMilli()
	if f.Count == 0 {
		f.FirstWallMs, f.LastWallMs = wallMs, wallMs
	}
	// An answer is evidence for a quarter of retry_for, and one failure counts for no more than
	// that. So the start and the end of an outage, however long, use up half of retry_for at most.
	quarter := e.service.RetryFor / 4
	singledOut := answer.Particular && e.isSingledOut(now)
	if answer.RetryAfter == 0 && !answer.Throttled && (singledOut || e.health.answeredSince(e.kind, now.Add(-quarter))) {
		f.BlamedMs += min(max(wallMs-f.LastWallMs, 0), quarter.Milliseconds())
	}
	f.Count, f.LastWallMs, f.Reason = f.Count+1, wallMs, shown(answer.Reason)
	e.health.noteError(f.Reason)
	var effect uint64
	if e.job != nil {
		effect = e.job.Effects[0].Id
	}
	othersFailedAt := e.health.noteFailure(effect, now)
	e.overdue = e.reversible && e.isOverdue(answer, now, othersFailedAt)
}

// isSingledOut notes that the retry loop's request has been turned away, and reports whether the fault is its own.
// A service in maintenance may answer 423 to every request. So if other effects have been turned away since this one
// began to fail, it is blamed only once a request that was sent since then has been answered.
func (e *retryLoop) isSingledOut(now time.Time) bool {
	if e.job == nil {
		return false // a read is never parked
	}
	began := now.Add(time.UnixMilli(e.failing.FirstWallMs).Sub(e.TimeOfDay(now)))
	othersFailedAt := e.health.noteRejection(e.kind, e.job.Effects[0].Id, now)
	return othersFailedAt.Before(began) || e.health.answeredOneSentSince(e.kind, began)
}

// afterFailure returns an error if the retry loop must end, and not pause and try again.
func (e *retryLoop) afterFailure(pause time.Duration) error {
	switch {
	case e.job == nil:
		return nil
	case e.failing.BlamedMs >= e.service.RetryFor.Milliseconds():
		return keepsFailing{}
	case e.waiter == caller && e.raises >= loops.MaxRaises:
		return KeepsRaising{e.reason}
	case e.waiter == pooled && (e.failing.Count >= failuresInOneSlot || pause > maxBackoff || e.leaving.Load()), e.isWantedBack():
		return postponed(pause)
	}
	return nil
}

// callerHasWaited reports whether a reversible call has failed for so long that its gateway should
// hand it back and log it again. That tells the gateway if the attempt has ended meanwhile.
func (e *retryLoop) callerHasWaited() bool {
	waited := e.now().Sub(e.began)
	return e.waiter == caller && (waited > max(e.service.RetryTimeout, e.service.Timeout) || e.overdue && waited > e.service.RetryTimeout/2)
}

// isOverdue takes a reversible call's latest failure, and reports whether an operator should see the call if a refund waits for it.
// othersFailedAt is when another request to its service last failed. See outbox/overdue.go.
func (e *retryLoop) isOverdue(answer driver.Answer, now, othersFailedAt time.Time) bool {
	failedFor, patience := time.Duration(e.failing.LastWallMs-e.failing.FirstWallMs)*time.Millisecond, e.service.RetryTimeout
	switch {
	case failedFor <= patience/2:
		return false
	case e.wasUp:
		return true
	case answer.Kind == driver.Retry || answer.RetryAfter > 0: // the service cannot be reached, or says that it is unavailable
		return false
	}
	return othersFailedAt.Before(now.Add(-patience/2)) || failedFor > 3*patience // several bad keys look like an outage
}

// park returns the result of an effect that keeps failing.
func (e *retryLoop) park() *wire.Result {
	kind := wire.Result_REFUSED
	if e.uncertain || e.mayHaveBeenCopied() || e.reversible { // its workflow must not be told of a refusal that no service gave
		kind = wire.Result_IN_DOUBT
	}
	return e.withoutAVerdict(ended(kind, "it has failed %d times, for longer than retry_for, while service %s was up. The last time: %s",
		e.failing.Count, e.service.Name, e.reason))
}

// withoutAVerdict takes a result that no service gave. If it is an intent's, the decider has not said no, so its workflow may be tried again.
func (e *retryLoop) withoutAVerdict(result *wire.Result) *wire.Result {
	if result.Kind == wire.Result_REFUSED {
		result.Verdict = &wire.Verdict{Kind: wire.Verdict_REFUSED, Reason: result.Reason, Retryable: true}
	}
	return result
}

func (e *retryLoop) handBack(pause time.Duration) {
	first, f := e.job.Effects[0], &e.failing
	e.noteRunning(f)
	postponement := &wire.Postponement{
		PauseUs: pause.Microseconds(), NoEffect: !e.uncertain, NeverSent: !f.Sent, Failing: f,
		Stalled: f.Doubt != nil || f.LastWallMs-f.FirstWallMs > e.service.RetryTimeout.Milliseconds(), Overdue: e.overdue,
	}
	if e.service != nil {
		postponement.Definition = e.service.Definition
	}
	report := &wire.Report{Effect: first.Id, Grant: e.job.Grant, Generation: first.Generation, Postponement: postponement, Home: e.job.Home}
	report.Window = e.window(first.Service)
	e.config.Log.Send(&wire.Command{Body: &wire.Command_Report{Report: report}})
}

// Leave has the pool's jobs handed back as soon as they fail, or would wait for a service that is down.
// A gateway that stops then has no request under way that its successor would have to doubt.
func (c *Relay) Leave() { c.leaving.Store(true) }
