package txn

import (
	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/dispatch"
	"sluice/internal/txn/resources"
)

// owner is the machine as its parts see it. What they report of effects is in delivery.go.
type owner struct{ *Machine }

func (m owner) WallMs() int64 { return m.log.WallMs }

func (m owner) ClockUs() int64 { return m.log.ClockUs }

func (m owner) Level() uint32 { return m.log.Level() }

func (m owner) Position() uint64 { return m.log.Position }

func (m owner) Settings() *wire.Settings { return m.log.Settings }

func (m owner) Limits(service string) *wire.ServiceLimits { return m.log.Settings.LimitsOf(service) }

func (m owner) Freed(r *resources.Row) {
	m.accounts.MarkDirty(r.Name)
	m.claims.WakeWaitersOn(r)
}

func (m owner) DropTracker(tracker uint32) { m.accounts.DropTracker(tracker) }

func (m owner) Watching() { m.intents.PinWatched() }

func (m owner) Abort(t *attempts.Attempt, reason *api.Error, retryState *wire.RetryState) {
	m.abortLeaving(t, reason, retryState)
}

func (m owner) Yield(t *attempts.Attempt) bool { return m.yield(t) }

func (m owner) NewEffect(workflow, service string) *wire.Effect {
	return m.newEffect(dispatch.BuiltIn, workflow, service)
}

func (m owner) CountUndo(e *wire.Effect) { m.countUndo(e) }

func (m owner) Conclude(t *attempts.Attempt, v *wire.Verdict, result []byte) {
	m.conclude(t, v, result)
}

func (m owner) PushIntents(gateway uint64, job *wire.Job) { m.push(gateway, job) }
