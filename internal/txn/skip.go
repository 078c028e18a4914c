package txn

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// skipTime moves a test's clocks on to the next moment at which something is due, unless anything has yet to happen in this one (W26).
// untilMs bounds all that has been skipped, so a resend skips no more. Leases, deadlines and holds go by the log's own clock. Otherwise:
//
//	a test skips a day     every worker has lost its lease, and every outcome is forgotten
func (m *Machine) skipTime(untilMs int64) *wire.Reply {
	if !m.log.Identity.GetThrowaway() {
		return cluster.Failure(api.Error_INVALID, "time can be skipped only in a cluster that a test's fixture has started")
	}
	busy, nextMs := m.nextSubmission()
	if busy = cmp.Or(busy, m.unsettledService()); busy == "" {
		for _, s := range m.listSchedules().Schedules {
			if s.NextMs <= m.log.TimeOfDayMs() {
				busy = fmt.Sprintf("schedule %s is due", s.Name)
			} else if s.Offered {
				nextMs = min(nextMs, s.NextMs)
			}
		}
	}
	if byMs := min(untilMs-m.log.SkippedMs, nextMs-m.log.TimeOfDayMs()); busy == "" && byMs > 0 {
		m.log.SkippedMs += byMs
		m.log.DueOffsetMs += byMs
	}
	return &wire.Reply{Skip: &wire.Skip{SkippedMs: m.log.SkippedMs, Busy: busy}}
}

// nextSubmission describes a submission that is at work, or else returns the time of day at which the next is due.
// It reads them all, which only a test's cluster can afford.
func (m *Machine) nextSubmission() (busy string, nextMs int64) {
	nextMs = math.MaxInt64
	offered := m.submissions.Offered()
	for r := (&api.ListSubmissionsRequest{}); ; {
		page := m.submissions.List(r)
		if len(page) == 0 {
			return "", nextMs
		}
		for _, s := range page {
			waits := s.State == api.Submission_WAITING && offered[s.Name] && s.DueMs != 0 && !m.awaitsUndos(s.Workflow)
			// The short pause after an outage or a deadlock is waited out. To skip those would take a step for every two seconds.
			if waits && s.DueMs > m.log.TimeOfDayMs() && m.submissions.Get(s.Workflow).Retries == 0 {
				nextMs = min(nextMs, s.DueMs)
			} else if waits || s.State == api.Submission_RUNNING || s.State == api.Submission_APPROVED {
				return fmt.Sprintf("workflow %q is %v after %d starts. %s", s.Workflow, s.State, s.Starts, s.Reason), 0
			}
			r.After = s.Position
		}
	}
}

// awaitsUndos reports whether a submission waits for its last attempt's undos, and not for a time. Otherwise:
//
//	its undo is parked, so it is put off by a tenth of a second again and again     a skip of a week takes six million steps
func (m *Machine) awaitsUndos(workflow string) bool {
	return !owner{m}.Settled(m.submissions.Get(workflow)) && !m.hasIntent(workflow)
}

// unsettledService describes one that is owed an effect, unless that may wait behind a parked one.
func (m *Machine) unsettledService() string {
	status := m.status()
	for _, s := range status.Services {
		if s.InFlight+s.Postponed > 0 || s.Owed > 0 && (status.Parked == 0 || m.outbox.HasQueued(s.Name)) {
			return fmt.Sprintf("%s is owed %d effects. %s", s.Name, s.Owed, s.LastError)
		}
	}
	return ""
}

// owedRoutes lists the routes that a test's cluster has yet to use, apart from those of effects that may wait behind a parked one.
func (m *Machine) owedRoutes() (routes []string) {
	if !m.log.Identity.GetThrowaway() {
		return nil
	}
	anyParked := m.status().Parked > 0
	m.outbox.Each(func(e *wire.Effect) {
		if e.Parked == nil && !e.Links.Noop && (e.Links.Blockers == 0 || !anyParked) {
			routes = append(routes, e.Route())
		}
	})
	slices.Sort(routes)
	return slices.Compact(routes)
}
