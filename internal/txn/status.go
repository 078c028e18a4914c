package txn

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/approvals"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/frontier"
)

// show answers the queries of operators, on which no workflow waits.
func (m *Machine) show(q *wire.Query) *wire.Reply {
	r := m.blank()
	switch body := q.GetBody().(type) {
	case *wire.Query_Status:
		r.Status, r.Placement = m.status(), m.dispatch.Placement()
		if body.Status.GetMayBeOwed() {
			m.countMayBeOwed(r.Status)
		}
		if body.Status.GetMembers() {
			r.Status.Unsettled, r.Status.LacksMarkers = m.unsettledBeforeUpgrade(), m.lacksMarkers()
			r.Status.Names = cluster.Cut(m.submissions.DescribeNames())
		}
	case *wire.Query_WaitedFor:
		r.WaitedFor = cluster.Cut(m.waitedFor(cluster.PageSize(body.WaitedFor.Limit)))
	case *wire.Query_Leases:
		r.Leases = m.leases.List()
	case *wire.Query_Workflows:
		r.Workflows = m.listWorkflows(body.Workflows)
	case *wire.Query_Parked:
		r.Parked = cluster.Cut(m.listParked(body.Parked))
	case *wire.Query_OwedTo:
		r.Owed = m.listOwed(body.OwedTo)
	case *wire.Query_Submissions:
		r.Submissions = m.submissions.List(body.Submissions)
	case *wire.Query_Submission:
		r = m.watchSubmission(&api.GetSubmissionRequest{Workflow: body.Submission}, nil)
	case *wire.Query_Schedules:
		r.Schedules = m.listSchedules()
	case *wire.Query_Resolutions:
		r.Resolutions = m.listResolutions(body.Resolutions.Limit)
	case *wire.Query_Approvals:
		r.Approvals = m.approvals.List(body.Approvals)
	case *wire.Query_OfferedBy:
		r.Gateways = m.outbox.OfferedBy(body.OfferedBy)
	case *wire.Query_Configuration:
		if q.CommittingBefore != 0 {
			r.CommittingBefore = m.intents.SealedBefore(q.CommittingBefore)
		}
		if q.VersionOnly {
			r.ConfigurationVersion = m.configurationVersion()
		} else {
			r.Configuration = m.configuration()
		}
	default:
		return cluster.Failure(api.Error_INVALID, "query %d is of no known kind", q.GetId())
	}
	return r
}

// summary is the part of the status that costs nothing to work out.
func (m *Machine) summary() *api.Status {
	s := &api.Status{
		Epoch: m.log.Position, ClockUs: m.log.ClockUs, Commands: m.log.Commands, Level: m.log.Level(),
		Committed: m.log.Committed, Aborted: m.log.Aborted, Repairs: m.log.Repairs,
		Open: uint64(m.attempts.Len()), Parked: uint64(m.outbox.CountListed()),
		Workers: uint32(m.leases.Len()), Gateways: uint32(m.outbox.Relays()), Approvals: uint64(m.approvals.Shown()),
	}
	s.EarlySignals, s.DroppedSignals = uint64(m.log.Unclaimed.GetSignals()), m.log.Unclaimed.GetDropped()
	s.Submissions, s.ParkedSubmissions = uint64(m.submissions.Len()), uint64(m.submissions.CountParked())
	s.UnfitSubmissions = uint64(m.submissions.CountUnfit())
	s.AsleepSubmissions, s.ShelfBytes = uint64(m.submissions.CountAsleep()), uint64(m.submissions.ShelfBytes())
	s.HasBeenAtLevel3 = m.hasBeenAtLevel3()
	s.HasTokens, s.Closed = m.hasTokens(), m.log.Closed
	s.Services = m.dispatch.Services()
	m.rates.Describe(s.Services, m.log.ClockUs)
	return s
}

func (m *Machine) status() *api.Status {
	s := m.summary()
	m.addErrors(s)
	s.RunningSubmissions, s.SubmissionsWaitFor = uint64(m.submissions.CountRunning()), m.submissions.Bottlenecks()
	m.intents.DescribePromises(s)
	s.SoleWriterContradicted = m.accounts.OtherWriters()
	s.BoundsContradicted = m.accounts.FalseBounds()
	for _, service := range s.Services {
		s.HeldEffects += service.Owed
	}
	s.Waiting = uint64(m.claims.InServiceQueues())
	for w := range m.claims.Waiting() {
		s.Waiting++
		s.HeldEffects += uint64(len(w.Command.GetSeal().GetHeld()))
	}
	return s
}

// countMayBeOwed counts the calls for which a service is owed something if an open attempt aborts, or commits with no worker.
func (m *Machine) countMayBeOwed(s *api.Status) {
	counts := map[string]uint64{}
	for t := range m.attempts.All() {
		for _, call := range t.PendingCalls {
			counts[call.Service]++
		}
		for _, held := range t.Seal().GetHeld() {
			counts[held.Service]++
		}
	}
	for _, service := range s.Services {
		service.MayBeOwed = counts[service.Name]
		delete(counts, service.Name)
	}
	for name, count := range counts {
		s.Services = append(s.Services, &api.ServiceStatus{Name: name, MayBeOwed: count})
	}
	slices.SortFunc(s.Services, func(a, b *api.ServiceStatus) int { return cmp.Compare(a.Name, b.Name) })
}

func (m *Machine) listWorkflows(r *api.ListWorkflowsRequest) *api.ListWorkflowsResponse {
	listed := m.attempts.Branches(r.Workflow)
	if r.Workflow == "" {
		candidates := m.attempts.All()
		if r.Waiting {
			candidates = m.waiting()
		}
		listed = wire.First(candidates, cluster.PageSize(r.Limit), attempts.ByBirth)
	}
	list := &api.ListWorkflowsResponse{}
	for _, t := range listed[:min(len(listed), cluster.PageSize(r.Limit))] {
		list.Workflows = append(list.Workflows, m.describe(t))
	}
	list.Workflows = cluster.Cut(list.Workflows)
	return list
}

// maxFollowed bounds the effects that one query looks at, to find what a parked effect holds up.
const maxFollowed = 2000

func (m *Machine) listParked(r *api.ListParkedRequest) []*wire.Effect {
	if r.HoldsUpResource == "" && r.HoldsUpWorkflow == "" {
		return m.outbox.Listed(r.After, cluster.PageSize(r.Limit))
	}
	onResource := func(name string) bool { return r.HoldsUpResource != "" && frontier.Overlap(name, r.HoldsUpResource) }
	found := m.outbox.ParkedAheadOf(r.After, maxFollowed, func(e *wire.Effect) bool {
		return r.HoldsUpWorkflow != "" && e.Workflow == r.HoldsUpWorkflow || slices.ContainsFunc(m.resources.OwedOn(e), onResource)
	})
	return found[:min(len(found), cluster.PageSize(r.Limit))]
}

func (m *Machine) waiting() iter.Seq[*attempts.Attempt] {
	waiting := map[*attempts.Attempt]bool{}
	for _, t := range m.claims.Waiting() {
		waiting[t] = true
	}
	return maps.Keys(waiting)
}

// waitedFor lists the resources with the most waits.
func (m *Machine) waitedFor(limit int) (list []*api.HotResource) {
	counts := map[string]uint32{}
	for w, t := range m.claims.Waiting() {
		if w.Holder != t.Born && w.Resource != approvals.Person { // its own call has a service's name for a resource
			counts[w.Resource]++
		}
	}
	byWaits := func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) }
	for _, resource := range wire.First(maps.Keys(counts), limit, byWaits) {
		list = append(list, &api.HotResource{Resource: resource, Waiting: counts[resource], Frontier: m.frontierOf(resource)})
	}
	return list
}

// frontierOf names the workflow with the oldest claim on a resource, if any has one.
func (m *Machine) frontierOf(resource string) string {
	if oldest := m.claims.Frontier(resource); oldest != nil {
		return nameOf(oldest)
	}
	return ""
}

func (m *Machine) describe(t *attempts.Attempt) *api.Workflow {
	w := &api.Workflow{
		Workflow: nameOf(t), Attempt: t.Id.Attempt, Worker: m.leases.Worker(t.Id.Lease), Timestamp: t.Timestamp,
		AgeMs: (m.log.ClockUs - t.BornUs) / 1000, Sealed: t.Seal() != nil, Repairs: t.Repairs, Approval: m.approvals.Describe(t),
		Detached: detached(t),
	}
	for _, claim := range m.claims.Of(t) {
		w.Claims = append(w.Claims, cmp.Or(claim, "(everything)"))
	}
	for _, wait := range t.Waits {
		shown := &api.Wait{Resource: wait.Resource, ForMs: (m.log.ClockUs - wait.SinceUs) / 1000}
		if holder := m.attempts.BornAt(wait.Holder); holder != nil && holder != t {
			shown.Holder = nameOf(holder)
		} else if wait.InReadQueue {
			shown.Holder = nameOf(m.claims.FirstReader(wait.Resource))
		} else if wait.Behind {
			shown.Holder = nameOf(m.accounts.FirstInQueue(wait.Resource))
		} else if o := m.claims.Blocker(t, wait.Resource, frontier.Write); o != nil && claims.Follows(wait) {
			shown.Holder = nameOf(o.Holder)
		}
		if wait.Holder != t.Born && wait.Resource != approvals.Person {
			shown.Frontier = m.frontierOf(wait.Resource)
		}
		m.describeUnchainedQueue(wait, shown)
		shown.Reason = m.intents.Delay(t)
		w.Waits = append(w.Waits, shown)
	}
	return w
}

func nameOf(t *attempts.Attempt) string { return strings.Clone(t.Id.Workflow) }
