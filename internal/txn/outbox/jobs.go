package outbox

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"sluice/internal/transport/wire"
)

// A job stops growing at either limit.
const (
	maxJobEffects = 8192
	maxJobBytes   = 1 << 20
)

func (o *Outbox) ready(e *wire.Effect) { o.enqueue(e, false) }

// enqueue takes an effect that has nothing left to follow. With first, it goes ahead of its service's queue.
func (o *Outbox) enqueue(e *wire.Effect, first bool) {
	if e.Links.Noop {
		o.finish(e, &wire.Result{Kind: wire.Result_DONE}, 0)
		return
	}
	if isDropped(e) {
		o.finish(e, &wire.Result{Kind: wire.Result_REFUSED}, 0)
		return
	}
	if o.withholds(e) {
		o.parkInherited(e)
		return
	}
	if e.Links.Inherited {
		e.InheritedSend = e.Sends // which a row that was stored at level 2 lacks. Nothing has been sent since
	}
	e.Links.Inherited = false
	if o.awaitNewerUndo(e) {
		return
	}
	if e.Links.Orphaned {
		e.Links.Orphaned = false // a retry is the operator's word that it may go
		unsent := &wire.Result{Kind: wire.Result_REFUSED, Reason: "it was not sent, since a write that it had to follow was given up"}
		o.Park(e, inDoubtIfInherited(e, unsent))
		return
	}
	s := o.service(e.Service)
	first = first || passesWindow(s, e)
	if (first || s.Head == s.Tail && o.line.count(s.Name) == 0 && o.hasRoomInWindow(s)) && o.hasRoom(s) {
		o.push(e)
		return
	}
	o.watchFill(s)
	if goesFirst(e) {
		o.joinLine(e)
	} else if first {
		s.Head-- // which may wrap around
		o.queues.Insert(queueKey(s.Name, s.Head)).Effect = e.Id
	} else {
		o.queues.Insert(queueKey(s.Name, s.Tail)).Effect = e.Id
		s.Tail++
	}
	o.dirty[s.Name] = true
}

// Dispatch gives out queued effects as far as their services have room. Call it after each command.
func (o *Outbox) Dispatch() {
	if len(o.dirty) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(o.dirty)) {
		for s := o.service(name); o.hasRoom(s) && o.hasRoomInWindow(s); {
			id := o.next(s)
			if id == 0 {
				break
			}
			// While it queued, a late report may have finished it, or a resumed call taken it.
			if e := o.edit(id); e != nil && e.Parked == nil && o.jobs.Get(e.Id) == nil && phaseOf(e).MayGo() {
				o.push(e)
			}
		}
	}
	clear(o.dirty)
}

// MarkAllDirty makes the next Dispatch look at every service, as after a change of limits.
// Call it as time passes too, for a queue that only its pace holds back.
func (o *Outbox) MarkAllDirty() {
	for s := range o.services.All() {
		o.dirty[s.Name] = true
	}
}

func queueKey(service string, n uint64) string {
	return string(binary.BigEndian.AppendUint64(append([]byte(service), 0), n))
}

func (o *Outbox) hasRoom(s *service) bool {
	if wire.IsHosted(s.Name) {
		return o.freestHost(s.Name) != 0
	}
	return len(o.staying) > 0 && s.inFlight < int(o.owner.Limits(s.Name).Concurrency)
}

func (o *Outbox) push(e *wire.Effect) {
	gateway := o.relayFor(e)
	o.owner.Push(gateway, o.describe(&o.given, e, o.grant(e, gateway, false)))
}

func (o *Outbox) relayFor(e *wire.Effect) uint64 {
	if wire.IsHosted(e.Service) {
		return o.hostFor(e)
	}
	relay := o.relays.Get(e.Links.Gateway)
	if !o.Stays(e.Links.Gateway) {
		relay = o.relays.Get(slices.MinFunc(o.staying, o.compareLoads))
	}
	return o.followDetour(relay, e)
}

func (o *Outbox) compareLoads(a, b uint64) int { return cmp.Compare(o.load[a], o.load[b]) }

// Take gives a reversible call's job to the gateway on which the call is
// waiting, which must have a relay's lease. It returns nil if the call is parked.
// The job is valid until the outbox is next used.
//
// Only a resent command gets the same grant again. Another is a second sender, and
// under one grant each would take a refusal for final while the other's copy is in flight.
func (o *Outbox) Take(id, gateway, command uint64) *wire.Job {
	e := o.edit(id)
	if e.Parked != nil {
		return nil
	}
	if job := o.jobs.Get(id); job != nil && job.Direct && job.Gateway == gateway && job.Command == command {
		return o.describe(&o.given, e, job.Grant)
	}
	o.recall(id)
	grant := o.grant(e, gateway, true)
	o.jobs.Edit(id).Command = command
	return o.describe(&o.given, e, grant)
}

// Reclaim gives out anew a reversible call that a gateway took, and may not know of.
// A gateway that was cut off asks for thousands at once, so this must not look at every job.
func (o *Outbox) Reclaim(gateway uint64, workflow string, payload []byte) {
	for _, id := range slices.Sorted(slices.Values(o.direct[workflow])) {
		if o.jobs.Get(id).Gateway == gateway && bytes.Equal(o.get(id).Payload, payload) {
			o.recall(id)
			o.ready(o.edit(id))
		}
	}
}

func (o *Outbox) grant(e *wire.Effect, gateway uint64, direct bool) (grant uint64) {
	o.resume(e)
	e.Grants++
	o.correctHoldExpiry(e)
	if e.FirstWallMs == 0 {
		e.FirstWallMs = o.owner.WallMs()
		e.Links.FirstClockUs = o.owner.ClockUs()
	}
	o.correctFirstSend(e)
	if e.Links.JobSize == 0 {
		e.Links.JobSize = o.measure(e)
	} else {
		o.leaveWithheldBehind(e)
	}
	s := o.service(e.Service)
	s.Grants++
	job := o.jobs.Insert(e.Id)
	*job = wire.JobRow{Effect: e.Id, Grant: s.Grants, Service: e.Service, Gateway: gateway, Direct: direct}
	job.PassedWindow = !direct && passesWindow(s, e)
	o.index(s, job)
	return s.Grants
}

// correctFirstSend keeps a key at least as old as the log's clock says. Otherwise, if the time of day were put back after
// its first send, it would seem young for that much longer, and be resent after its service had forgotten it.
func (o *Outbox) correctFirstSend(e *wire.Effect) {
	if since := e.Links.FirstClockUs; since != 0 {
		byClock := o.owner.WallMs() - (o.owner.ClockUs()-since)/1000
		e.FirstWallMs = min(e.FirstWallMs, max(byClock, wire.BeforeAnyKey+1))
	}
}

func (o *Outbox) index(s *service, job *wire.JobRow) {
	o.countJob(s, job.Gateway, +1)
	o.countHosted(job, +1)
	if job.PassedWindow {
		s.passed++
	}
	if job.Direct {
		workflow := o.get(job.Effect).Workflow
		s.countDirect(job.Gateway, +1)
		o.direct[workflow] = append(o.direct[workflow], job.Effect)
	}
}

func (o *Outbox) unindex(s *service, job *wire.JobRow) {
	o.countJob(s, job.Gateway, -1)
	o.countHosted(job, -1)
	if job.PassedWindow {
		s.passed--
	}
	if job.Direct {
		workflow := o.get(job.Effect).Workflow
		s.countDirect(job.Gateway, -1)
		o.direct[workflow] = slices.DeleteFunc(o.direct[workflow], func(id uint64) bool { return id == job.Effect })
		if len(o.direct[workflow]) == 0 {
			delete(o.direct, workflow)
		}
	}
}

// recall takes a job from its relay, if it has one.
func (o *Outbox) recall(id uint64) {
	job := o.jobs.Get(id)
	if job == nil {
		return
	}
	o.jobs.Delete(id)
	s := o.peek(job.Service)
	o.unindex(s, job)
	o.noteRoom(s)
}

// HasQueued reports whether any effect waits only for room at a service.
func (o *Outbox) HasQueued(service string) bool { return o.hasQueued(o.peek(service)) }

func (o *Outbox) hasQueued(s *service) bool {
	return s.Head != s.Tail || o.firstDue(s.Name) != 0 || o.line.count(s.Name) > 0
}

func (o *Outbox) noteRoom(s *service) {
	if o.hasQueued(s) {
		o.dirty[s.Name] = true
	}
}

func (o *Outbox) countJob(s *service, gateway uint64, n int) {
	s.inFlight += n
	if load := o.load[gateway] + n; load != 0 {
		o.load[gateway] = load
	} else {
		delete(o.load, gateway)
	}
}

// measure says how many effects may travel with head, itself included.
func (o *Outbox) measure(head *wire.Effect) uint32 {
	count, size := uint32(1), 0
	for e := head; e.Links.Batched && len(e.Links.Followers) > 0; count++ {
		size += e.SizeVT()
		next := o.get(e.Links.Followers[0])
		if !next.Links.Batched || o.withholds(next) || count >= maxJobEffects || size >= maxJobBytes {
			break
		}
		e = next
	}
	return count
}

// describe writes what a relay needs to know over job, and returns it.
func (o *Outbox) describe(job *wire.Job, head *wire.Effect, grant uint64) *wire.Job {
	size := max(1, int(head.Links.JobSize))
	job.Grant, job.WallMs, job.Effects = grant, o.owner.WallMs(), slices.Grow(job.Effects[:0], size)[:size]
	for i, e := 0, head; i < size; i++ {
		if i > 0 {
			e = o.get(e.Links.Followers[0])
		}
		if job.Effects[i] == nil {
			job.Effects[i] = new(wire.Effect)
		}
		*job.Effects[i] = wire.Effect{
			Leadership: e.Leadership, ConfigurationVersion: e.ConfigurationVersion,
			Id: e.Id, Workflow: e.Workflow, Service: e.Service, Payload: e.Payload, Writes: e.Writes, Steps: e.Steps, Preparation: e.Preparation,
			Undo: e.Undo, References: e.References, Generation: e.Generation, FirstWallMs: e.FirstWallMs,
			Sends: e.Sends, DeadlineWallNs: e.DeadlineWallNs, Grants: e.Grants, Detailed: e.Detailed,
			Record: e.Record, Failing: e.Failing, HarmlessSends: e.HarmlessSends,
			InheritedSend: e.InheritedSend, RenewedHold: e.RenewedHold, VersionAtCommit: e.VersionAtCommit,
			HandBackWallMs: e.HandBackWallMs, Reversible: e.VersionAtCommit != nil && isCall(e),
			HoldOverByWallMs: o.overByWallMs(e), KeyId: e.KeyId, KeyGeneration: e.KeyGeneration, KeyLeadership: e.KeyLeadership,
			PendingCall: isCall(e) && e.Record == "",
		}
		o.describeHold(job.Effects[i], e)
	}
	return job
}

// Assigned returns a page of the jobs that were pushed to a gateway. The last page is empty.
func (o *Outbox) Assigned(gateway, after uint64) (page []*wire.Job) {
	size := 0
	for _, row := range o.jobsOf(gateway) {
		if !row.Direct && row.Effect > after && size < maxJobBytes {
			e := o.get(row.Effect)
			job := o.describe(new(wire.Job), e, row.Grant)
			job.WallMs = o.wallMsByClock(e)
			page, size = append(page, job), size+job.SizeVT()
		}
	}
	return page
}

// wallMsByClock returns the time of day at which an effect's key and hold are as old as the log's clock says.
// A query has no entry to take the time of day from.
func (o *Outbox) wallMsByClock(e *wire.Effect) (wallMs int64) {
	if since := e.Links.FirstClockUs; since != 0 {
		wallMs = e.FirstWallMs + (o.owner.ClockUs()-since)/1000
	}
	if hasDatedHold(e) {
		wallMs = max(wallMs, e.HoldExpiresWallMs+(o.owner.ClockUs()-e.Links.HoldEndsUs)/1000)
	}
	return wallMs
}

func (o *Outbox) jobsOf(gateway uint64) (jobs []*wire.JobRow) {
	for job := range o.jobs.All() {
		if job.Gateway == gateway {
			jobs = append(jobs, job)
		}
	}
	slices.SortFunc(jobs, func(a, b *wire.JobRow) int { return cmp.Compare(a.Effect, b.Effect) })
	return jobs
}

// LogSend logs that a job's relay may send it once more. It grants each
// send to one sender only, who is told apart by the deadline.
func (o *Outbox) LogSend(a *wire.Send) (granted bool) {
	if a.NoEffect { // which is true whoever says it
		if e := o.edit(a.Effect); e != nil && e.Sends == a.Number && e.DeadlineWallNs == a.DeadlineWallNs {
			e.HarmlessSends = a.Number
		}
		return true
	}
	if job := o.jobs.Get(a.Effect); job == nil || job.Grant != a.Grant {
		return false
	}
	e := o.edit(a.Effect)
	if a.Number == e.Sends+1 {
		e.Sends, e.DeadlineWallNs = a.Number, a.DeadlineWallNs
	}
	return a.Number == e.Sends && a.DeadlineWallNs == e.DeadlineWallNs
}

// Report ends a job. That an effect was delivered is true whoever says it, even
// a relay that slept through its lease. Anything else counts only from the
// job's present relay, because that one may be about to deliver it.
func (o *Outbox) Report(gateway uint64, r *wire.Report) {
	e := o.edit(r.Effect)
	if e == nil || e.Links.Proxy || phaseOf(e).HasEnded() || e.Generation != r.Generation || !r.IsFor(e.Leadership) || e.Grants == 0 ||
		r.Result == nil && r.Postponement.GetFailing() == nil {
		return
	}
	o.service(e.Service).Window = r.Window
	kind, job := r.Result.GetKind(), o.jobs.Get(e.Id)
	switch {
	case e.Links.Blockers > 0:
		// Only a lost history can have sent it. If it ended now, the effects that it follows would have no follower to release.
	case r.Result != nil && kind == wire.Result_DONE:
		o.endDetour(gateway, e.Service)
		o.finishJob(e, r.Result)
	case job == nil:
	case job.Grant != r.Grant:
		if job.Direct && job.Gateway == gateway {
			// The call has ended without having heard of its newer grant.
			o.recall(e.Id)
			o.ready(e)
		}
	case r.Result == nil:
		o.startDetour(job.Gateway, e)
		o.postpone(e, r.Postponement)
	case o.believesExpiry(e, r.Result):
		o.takeExpired(e, r.Result)
	case r.Result.HoldLeft:
		o.finishJob(e, r.Result)
	case e.Undo && e.Links.Account:
		o.Park(e, inDoubtIfInherited(e, r.Result))
	case kind == wire.Result_REFUSED && (isCall(e) || e.Links.Intent != 0):
		o.finishJob(e, r.Result) // an answer to a call, which owes nothing
	default:
		if kind == wire.Result_IN_DOUBT && e.Failing.GetDoubt() == nil {
			o.startDetour(job.Gateway, e) // since the relay that failed has not handed it back
		}
		o.Park(e, r.Result)
	}
}

// Renew gives a gateway a relay's lease, or extends it. A local gateway is treated from the start like one that is leaving.
func (o *Outbox) Renew(gateway uint64, untilUs int64) {
	if relay := o.relays.Edit(gateway); relay != nil {
		relay.ExpiresUs = untilUs
		return
	}
	*o.relays.Insert(gateway) = wire.RelayRow{Gateway: gateway, ExpiresUs: untilUs, Leaving: gateway&wire.LocalGateway != 0}
	o.listStaying()
	o.MarkAllDirty()
}

// Leave pushes no more jobs to a gateway that has a relay's lease, and returns how many it has.
func (o *Outbox) Leave(gateway uint64) (jobs int) {
	o.relays.Edit(gateway).Leaving = true
	o.withdrawOffers(gateway)
	o.listStaying()
	return o.load[gateway]
}

// NoteHealth takes a relay's word on whether it is sick. A sick relay keeps the jobs that it has,
// since it may have sent them. It gets no more, and no lane, while any other is well.
func (o *Outbox) NoteHealth(gateway uint64, sick bool) {
	if o.relays.Get(gateway).Sick != sick {
		o.relays.Edit(gateway).Sick = sick
		o.listStaying()
	}
}

func (o *Outbox) listStaying() {
	o.listHosts()
	o.staying = o.staying[:0]
	for relay := range o.relays.All() {
		if !relay.Leaving {
			o.staying = append(o.staying, relay.Gateway)
		}
	}
	slices.Sort(o.staying)
	isSick := func(gateway uint64) bool { return o.relays.Get(gateway).Sick }
	if well := slices.DeleteFunc(slices.Clone(o.staying), isSick); len(well) > 0 {
		o.staying = well
	}
}

// Relays counts the live relays.
func (o *Outbox) Relays() int { return o.relays.Len() }

// Expiring lists the relays whose lease is over at a time.
func (o *Outbox) Expiring(nowUs int64) (expired []uint64) {
	for relay := range o.relays.All() {
		if relay.ExpiresUs <= nowUs {
			expired = append(expired, relay.Gateway)
		}
	}
	slices.Sort(expired)
	return expired
}

// Expire hands on the jobs of relays whose lease is over.
func (o *Outbox) Expire(nowUs int64) {
	expired := o.Expiring(nowUs)
	for _, gateway := range expired {
		o.relays.Delete(gateway)
	}
	o.listStaying()
	for _, gateway := range expired {
		for _, job := range o.jobsOf(gateway) {
			o.recall(job.Effect)
			o.ready(o.edit(job.Effect))
		}
	}
}
