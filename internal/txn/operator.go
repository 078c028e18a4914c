package txn

import (
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/submissions"
)

// keptResolutions is how many of the operators' latest decisions are remembered.
const keptResolutions = cluster.MaxPage

// resolveOnce gives a command that is sent again the answer of its first copy. The second would be refused,
// and its operator would believe that a decision which has taken effect had not.
func (m *Machine) resolveOnce(command uint64, r *api.ResolveRequest, timeoutsMs, lifetimesMs map[string]int64) *wire.Reply {
	if slices.Contains(m.log.ResolveCommands, command) {
		return &wire.Reply{}
	}
	reply := m.resolve(r, timeoutsMs, lifetimesMs)
	if reply.Error == nil {
		m.log.ResolveCommands = cluster.KeepLast(m.log.ResolveCommands, command, keptResolutions)
	}
	return reply
}

func (m *Machine) recordResolution(e *wire.Effect, r *api.ResolveRequest) {
	m.log.Resolutions = cluster.KeepLast(m.log.Resolutions, &api.Resolution{
		Effect: e.Id, Workflow: e.Workflow, Service: e.Service, Action: r.Action, By: r.By, WallMs: m.log.WallMs,
	}, keptResolutions)
}

// resolveUnlisted refuses a word on an effect that is not listed. If that waits for its turn after a restore,
// the operator knows something of it, so a RESEND no longer speaks for it. Otherwise:
//
//	a payout waits behind an order at the backup, and is later retried      after a restore only the order is listed
//	the operator cannot resolve the payout, and resends the service         the payout is made again
func (m *Machine) resolveUnlisted(effect uint64) *wire.Reply {
	if effect == 0 || !m.dispatch.PredatesLoss(effect) {
		return cluster.Failure(api.Error_NOT_FOUND, "effect %d is not parked", effect)
	}
	if err := m.dispatch.AnyUnsettled(); err != nil {
		return &wire.Reply{Error: err}
	}
	m.dispatch.Exempt(effect)
	return cluster.Failure(api.Error_NOT_FOUND, "effect %d is not parked. If it has waited behind another since the restore, "+
		"`sluice resend` now leaves it out: resolve it once it is listed", effect)
}

// resend takes an operator's word that the lost history resolved nothing that a service is still owed.
func (m *Machine) resend(r *api.ResolveRequest) *wire.Reply {
	if r.Effect != 0 {
		return cluster.Failure(api.Error_INVALID, "RESEND is for all that a service is owed: name the service and no effect")
	}
	if err := m.dispatch.AnyUnsettled(); err != nil {
		return &wire.Reply{Error: err}
	}
	if !m.dispatch.Resend(r) {
		return cluster.Failure(api.Error_NOT_FOUND, "no effects from the latest restore or recovery are withheld from a service named %.100q", r.Service)
	}
	m.recordResolution(&wire.Effect{Service: r.Service}, r)
	return &wire.Reply{}
}

// open takes an operator's word that nobody will run a workflow of the lost history again. Until then the gateways take no work. Otherwise:
//
//	an order commits after the backup, and its caller does not hear of that     the cluster is restored
//	the caller tries again, before anybody has looked at the services           the order is paid twice
func (m *Machine) open(r *api.ResolveRequest) *wire.Reply {
	if !m.log.Closed {
		return cluster.Failure(api.Error_NOT_FOUND, "the cluster is open already")
	}
	m.log.Closed = false
	m.recordResolution(&wire.Effect{}, r)
	return &wire.Reply{}
}

func (m *Machine) listResolutions(limit uint32) *api.ListResolutionsResponse {
	latest := slices.Clone(m.log.Resolutions[max(0, len(m.log.Resolutions)-cluster.PageSize(limit)):])
	slices.Reverse(latest)
	return &api.ListResolutionsResponse{Resolutions: latest}
}

// endAsCommitted takes an operator's word that a submission has committed in a lost history. Nothing of that commit is made again.
func (m *Machine) endAsCommitted(row *submissions.Row, resultJSON string) *wire.Reply {
	if !m.submissions.MayHaveCommitted(row) || len(m.attempts.Branches(row.Workflow)) > 0 {
		return cluster.Failure(api.Error_INVALID, "no restore or recovery has left workflow %q in doubt, so it has not committed", row.Workflow)
	}
	done := &api.Outcome{
		State: api.Outcome_COMMITTED, Epoch: m.log.Next(), ResultJson: strings.Clone(resultJSON),
		AnswerDigests: row.AnswerDigests, SignalDigest: submissions.SignalDigest(row),
	}
	commit := &wire.OutcomeRow{
		Outcome: done, Digest: row.Digest, ExactDigest: row.ExactDigest, ExpiresUs: m.log.ClockUs + m.log.Settings.OutcomeMemoryUs, Name: row.Name,
	}
	m.addTombstone(row.Workflow, commit)
	m.dispatch.Remember(row.Workflow, commit)
	m.submissions.End(row.Workflow, done)
	return m.blank()
}

// LastWallMs returns the time of day of the last entry that has been applied.
func (m *Machine) LastWallMs() int64 { return m.log.LastWallMs }

// Restore makes the state of a backup safe to run, though the services have seen
// a future that it has lost. Nothing of that future happened before takenMs.
func (m *Machine) Restore(takenMs, nowMs int64) { m.Recover(m.log.Position, takenMs, nowMs) }

// NoteOriginal follows Restore, with the name of the backup's cluster. The backup of a copy that never had
// a configuration of its own keeps the name of the cluster whose configuration that is.
func (m *Machine) NoteOriginal(name string) {
	m.tail.NoteCluster(name)
	if row := m.configurations.Edit(0); row != nil && !row.IsInherited() {
		row.Original = &wire.Original{Name: name, Version: row.Version}
	}
}

// Recover is Restore for the state of a lone survivor, whose log is known to have been on a majority
// only up to a position. The lost replicas may have replaced the rest, committed the same workflows
// again, and delivered their effects under other keys. So what the rest still owes is parked in doubt.
func (m *Machine) Recover(certain uint64, takenMs, nowMs int64) {
	m.log.StartEntry(nowMs)
	m.dispatch.StartEntry()
	// An effect's key is its position. Were one used again, a service would drop a new
	// effect as a repeat. No cluster counts as fast as the microseconds since 1970.
	restored := max(m.log.Position, uint64(nowMs)*1000)
	m.log.Position, m.log.Closed = restored, true
	for t := range m.attempts.All() {
		m.approvals.Spend(t) // the lost history may have used its yes
	}
	m.intents.Discard(certain)
	m.keepLosses(certain, restored)
	for _, t := range slices.SortedFunc(m.attempts.All(), attempts.ByBirth) {
		m.abort(t, api.Errorf(api.Error_REQUESTED, "the cluster was restored from a backup"))
	}
	// So much time will pass that every lease ends, and no more, since outcomes expire by this clock too.
	skippedUs := max(m.log.Settings.LeaseUs, m.log.Settings.RelayLeaseUs) + sweepEveryUs
	m.submissions.ParkDue(takenMs, skippedUs/1000)
	// Those attempts may have committed, or been undone under other keys. An undo that
	// seems older than any key's lifetime is parked in doubt rather than sent.
	loss := &wire.Loss{History: restored, SinceWallMs: takenMs, Certain: certain, Later: true}
	m.outbox.Doubt(restored, loss)
	m.doubtDeferred()
	m.parkUnconfirmed()
	m.resources.DistrustAll()
	m.resources.RaiseHorizon(restored) // a worker may still have a receipt for a load from the lost history (I8)
	m.resources.CacheUnused()
	m.resources.ForgetAll()
	m.log.ClockUs += skippedUs
	m.schedules.Restored(takenMs)
	m.passTime(0)
	m.dispatch.Restored(loss)
}
