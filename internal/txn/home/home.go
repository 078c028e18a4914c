// Package home is the state machine of a home that is a Raft group of its own.
//
// A home decides nothing. It applies the orderer's feed, and so gets the outcomes of its share of the workflow ids
// and the effects that it must deliver. It gives those effects to gateways as jobs, takes their reports, and
// returns to the orderer which effects have finished or are parked. It always applies its feed, however much it owes:
// otherwise an effect could wait behind the very item that releases it.
//
// The replica package drives it, as it does the orderer's. It has no I/O, clock or goroutine.
package home

import (
	"cmp"
	"fmt"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/feed"
	"sluice/internal/txn/outbox"
	"sluice/internal/txn/outcome"
	"sluice/internal/txn/table"
)

const sweepEveryUs = 100_000

// Machine is a home's replicated state. One goroutine at a time may use it.
type Machine struct {
	*table.Set
	states   *table.Table[uint64, wire.HomeStateRow, *wire.HomeStateRow] // has one row
	state    *wire.HomeStateRow
	orderer  *feed.Channel
	outbox   *outbox.Outbox
	outcomes *outcome.Store

	wallMs   int64
	reported []*wire.Effect
	reply    func(gateway uint64, r *wire.Reply)

	// A reply is large and is not kept, so the common ones are built in these.
	pushed, spare wire.Reply
	// A FINISHED is built in these, and encoded at once.
	item  wire.Item
	brief wire.Effect
	links wire.Links
}

// Load returns the machine of a store's checkpoint, or a new one if the store is empty.
func Load(store table.Store) *Machine {
	set := table.NewSet(store)
	m := &Machine{Set: set, states: table.Resident[uint64, wire.HomeStateRow](set, 'h'), orderer: feed.Load(set).Open(0)}
	m.state = m.states.Get(0)
	if m.state == nil {
		m.state = m.states.Insert(0)
		m.state.Settings = &wire.Settings{}
	}
	wire.RequireLevel(m.state.Settings.Level)
	m.outbox = outbox.Load(set, owner{m})
	m.outcomes = outcome.LoadStore(set, func() int64 { return m.state.OrdererClockUs }, func(after, last uint64) bool {
		return m.owedSpans().Overlap(after, last)
	}, func() *wire.Settings { return m.state.Settings }, &m.state.Tombstones)
	return m
}

// RequireLevel panics as Load would if this build cannot work at a checkpoint's level. It reads one row.
func RequireLevel(store table.Store) {
	wire.RequireLevel(table.LoadSingle[wire.HomeStateRow](table.NewSet(store), 'h').Row.Settings.GetLevel())
}

// owedSpans is about all homes, since a workflow's writes need not be in the home of its outcome.
func (m *Machine) owedSpans() outbox.Spans { return m.state.OwedSpans }

// Apply takes the next entry of the home's log. A reply is valid only while reply runs, which may be nil.
func (m *Machine) Apply(e *wire.Entry, reply func(gateway uint64, r *wire.Reply)) {
	m.ApplyInParts(e, e.InOnePart(), reply)
}

// ApplyInParts is Apply for an entry that a wire.Decoder lends.
func (m *Machine) ApplyInParts(e *wire.Entry, parts wire.Parts, reply func(gateway uint64, r *wire.Reply)) {
	m.states.Edit(0)
	m.wallMs, m.reply = e.WallMs, reply
	m.state.ClockUs += max(0, e.ElapsedUs)
	m.noteEntry(e.Leadership)
	for batches := range parts {
		m.applyBatches(batches)
	}
	m.passTime()
	m.Set.EndEntry()
	m.orderer.Flush(m.state.Leadership, 0)
}

func (m *Machine) applyBatches(batches []*wire.Batch) {
	m.expectReports(batches)
	for _, batch := range batches {
		for _, command := range batch.Commands {
			r := m.execute(batch.Gateway, command)
			if m.reply != nil {
				r.Id = command.Id
				m.reply(batch.Gateway, m.marked(r))
			}
			m.outbox.Dispatch()
		}
	}
}

// expectReports changes nothing. It has the rows of several commands come from memory together.
func (m *Machine) expectReports(batches []*wire.Batch) {
	for _, batch := range batches {
		for _, command := range batch.Commands {
			if report := command.GetReport(); report != nil {
				m.outbox.ExpectReport(report.Effect)
			}
		}
	}
	m.Trips.Start()
	m.outbox.FetchExpected()
	m.Trips.Start()
	m.reported = m.outbox.FetchRelated(m.reported[:0])
	m.Trips.Start()
}

func (m *Machine) execute(gateway uint64, command *wire.Command) *wire.Reply {
	switch body := command.Body.(type) {
	case *wire.Command_Chunks:
		return m.receive(body.Chunks)
	case *wire.Command_HeartbeatBatch, *wire.Command_Leave:
		return m.renewLease(gateway, command)
	case *wire.Command_Send:
		if m.diverged() != nil || !m.outbox.LogSend(body.Send) {
			return failure(api.Error_UNAVAILABLE, "effect %d has gone to another relay", body.Send.Effect)
		}
		return m.blank()
	case *wire.Command_Report:
		m.outbox.Report(gateway, body.Report)
		return m.blank()
	case *wire.Command_Query:
		m.noteRewind(body.Query.GetHasReached())
		return m.Query(body.Query)
	}
	return failure(api.Error_INVALID, "command %d is for the orderer, and this is a home", command.Id)
}

// renewLease refuses a gateway that takes this group for another, since that may be another cluster's gateway.
func (m *Machine) renewLease(gateway uint64, command *wire.Command) *wire.Reply {
	if refusal := m.checkGroup(command.Lookup.GetGroup()); refusal != nil {
		return refusal
	}
	r := m.blank()
	if m.awaitsRestored() || command.GetHeartbeatBatch().GetNoRelayLease() || command.GetHeartbeatBatch().Outdated(m.state.Settings.Level) {
		return r
	}
	m.outbox.Renew(gateway, m.state.ClockUs+m.state.Settings.RelayLeaseUs)
	m.outbox.Offer(gateway, command.GetHeartbeatBatch().GetOffers())
	m.outbox.NoteHealth(gateway, command.GetHeartbeatBatch().GetSick())
	if command.GetLeave() != nil {
		r.JobsLeft = uint32(m.outbox.Leave(gateway))
	}
	return r
}

// receive takes a part of the feed. The first that comes tells the home its number.
func (m *Machine) receive(pulled *wire.Chunks) *wire.Reply {
	if refusal := m.checkGroup(pulled.Group); refusal != nil {
		return refusal
	}
	m.state.Number = cmp.Or(m.state.Number, pulled.Home)
	m.hearOfRestore(pulled.RestoredAt)
	m.orderer.Receive(pulled, m.takeAll)
	if refusal := m.diverged(); refusal != nil {
		return refusal
	}
	return &wire.Reply{Received: m.orderer.Received()}
}

func (m *Machine) checkGroup(group uint64) *wire.Reply {
	if group != m.state.Group {
		return failure(api.Error_INVALID, "these replicas were taken for another group, which has that home's data")
	}
	return nil
}

func (m *Machine) diverged() *wire.Reply {
	if m.state.Rewound {
		return failure(api.Error_UNAVAILABLE, "home %d has stopped: %s", m.state.Number, wire.RewoundReason)
	}
	if m.orderer.Trouble() == "" {
		return nil
	}
	refusal := failure(api.Error_UNAVAILABLE, "home %d and the orderer do not share a history, "+
		"so all groups must be restored from one backup: %s", m.state.Number, m.orderer.Trouble())
	refusal.Error.Retryable = false
	return refusal
}

func (m *Machine) takeAll(items []*wire.Item) {
	for _, item := range items {
		if item.Kind == wire.Item_OUTCOME {
			m.outcomes.Expect(item.Workflow)
		}
	}
	m.Trips.Start()
	for _, item := range items {
		m.take(item)
	}
}

func (m *Machine) take(item *wire.Item) {
	switch item.Kind {
	case wire.Item_OWE:
		m.outbox.AddAwaiting(m.outbox.Adopt(item.Effect), item.Ancestor, item.After, item.Awaited)
	case wire.Item_RELEASE:
		m.outbox.Release(item.Effect, item.Result)
	case wire.Item_OUTCOME:
		m.outcomes.Keep(item.Workflow, outcome.Decode(item.Outcome))
	case wire.Item_RESOLVE:
		// A late report may have finished the effect since the operator saw it.
		if e := m.outbox.Parked(item.Resolve.Effect); e != nil && item.Resolve.Round == e.Round() {
			m.outbox.Resolve(item.Resolve, item.ConfigurationVersion)
		}
	case wire.Item_RESTORED:
		m.doubt(item.Loss)
	case wire.Item_RESEND:
		m.outbox.Resend(item.Resolve.Service)
	case wire.Item_EXEMPT:
		// If it has been parked meanwhile, the orderer would take it off the list at a RESEND.
		if e := m.outbox.Exempt(item.Effect.Id); e.GetParked() != nil {
			owner{m}.Parked(e)
		}
	case wire.Item_TRACE:
		m.outbox.Trace(item.Effect.Id, item.Before)
	case wire.Item_SETTINGS:
		wire.RequireLevel(item.Settings.Level)
		m.outbox.EndPauses(m.state.Settings, item.Settings)
		m.state.Settings = item.Settings
		m.outbox.MarkAllDirty()
	case wire.Item_TICK:
		m.state.OrdererClockUs, m.state.OwedSpans = item.ClockUs, item.OwedSpans
	default:
		panic(fmt.Sprintf("home: the orderer fed an item of kind %v", item.Kind))
	}
}

func (m *Machine) passTime() {
	if m.state.ClockUs-m.state.SweptUs < sweepEveryUs {
		return
	}
	m.state.SweptUs = m.state.ClockUs
	m.outbox.PassTime()
	m.outbox.ContinueTraces(m.returnTraced)
	m.outbox.Dispatch()
	if m.state.Number != 0 {
		m.orderer.Send(&wire.Item{Kind: wire.Item_LOAD, Services: m.outbox.Status()})
	}
}

func (m *Machine) returnTraced(e *wire.Effect, before uint64) {
	brief := &wire.Effect{Id: e.Id, Links: &wire.Links{Resources: e.Links.Resources, ExactResources: e.Links.ExactResources}}
	m.orderer.Send(&wire.Item{Kind: wire.Item_TRACED, Effect: brief, Before: before})
}

// Query answers from the present state. The reply is valid until the machine is next used.
//
// An answer about a workflow says how much of the feed it rests on, so it is sound however far this replica lags.
func (m *Machine) Query(q *wire.Query) *wire.Reply {
	r := m.answer(q)
	r.Id = q.GetId()
	return m.marked(r)
}

func (m *Machine) answer(q *wire.Query) *wire.Reply {
	switch body := q.GetBody().(type) {
	case *wire.Query_Peek:
		return m.withLookup(cmp.Or(m.outcomes.Ended(body.Peek), m.blank()))
	case *wire.Query_Outcome:
		return m.withLookup(&wire.Reply{Outcome: cmp.Or(m.outcomes.Get(body.Outcome.Workflow).GetOutcome(), &api.Outcome{})})
	case *wire.Query_Assigned:
		if m.diverged() != nil {
			return m.blank()
		}
		jobs := m.outbox.Assigned(body.Assigned.Gateway, body.Assigned.After)
		for _, job := range jobs {
			job.Home = m.state.Number
		}
		return &wire.Reply{Jobs: jobs, Position: m.orderer.Position()}
	case *wire.Query_OwedTo:
		return &wire.Reply{Owed: m.outbox.ListOwed(body.OwedTo)}
	case *wire.Query_Probe: // admission control is timing this home
		return m.blank()
	case *wire.Query_Status:
		return m.withLookup(m.status())
	case *wire.Query_HasReached:
		return m.hasReached(body.HasReached)
	case *wire.Query_Pull:
		if refusal := m.checkGroup(body.Pull.Group); refusal != nil {
			return refusal
		}
		pulled := m.orderer.Pull(body.Pull.After)
		pulled.Home, pulled.Group = body.Pull.Home, body.Pull.Group
		return &wire.Reply{Chunks: pulled}
	}
	return failure(api.Error_INVALID, "query %d is for the orderer, and this is a home", q.GetId())
}

func (m *Machine) status() *wire.Reply {
	r := &wire.Reply{ClockUs: m.state.OrdererClockUs, Status: &api.Status{Services: m.outbox.Status()}}
	if m.awaitsRestored() {
		r.Error = api.Errorf(api.Error_UNAVAILABLE, "it has not heard from the orderer since a restore or a recovery")
	}
	return r
}

func (m *Machine) withLookup(r *wire.Reply) *wire.Reply {
	r = cmp.Or(m.diverged(), r)
	r.Lookup = &wire.Lookup{Position: m.orderer.Position(), Group: m.state.Group}
	return r
}

// Sweep says which stored rows are past their time, and may be deleted at leisure.
func (m *Machine) Sweep() (prefix []byte, expired func(value []byte) bool) {
	return m.outcomes.Sweep(m.owedSpans().Overlap)
}

// SearchHistory implements replica.Historian.
func (m *Machine) SearchHistory() func(table.Scan, *wire.HistorySearch) *wire.HistoryReply {
	return m.outcomes.List().Searcher(func(scan table.Scan) int64 {
		return table.SavedSingle[wire.HomeStateRow](scan, 'h').GetOrdererClockUs()
	})
}

// blank returns an empty reply, which must be sent before it is called again.
func (m *Machine) blank() *wire.Reply {
	m.spare = wire.Reply{}
	return &m.spare
}

func failure(code api.Error_Code, format string, args ...any) *wire.Reply {
	return &wire.Reply{Error: api.Errorf(code, format, args...)}
}

// owner is the machine as its outbox sees it.
type owner struct{ *Machine }

func (m owner) WallMs() int64 { return m.wallMs }

func (m owner) ClockUs() int64 { return m.state.ClockUs }

func (m owner) Level() uint32 { return m.state.Settings.Level }

func (m owner) Limits(service string) *wire.ServiceLimits { return m.state.Settings.LimitsOf(service) }

// Push sends nothing for a home that may have been put back in time, since that may have been sent under other keys.
func (m owner) Push(gateway uint64, job *wire.Job) {
	if m.reply != nil && m.orderer.Trouble() == "" && !m.state.Rewound {
		job.Home = m.state.Number
		m.pushed.Jobs = append(m.pushed.Jobs[:0], job)
		m.reply(gateway, m.marked(&m.pushed))
	}
}

// someWrite tells the orderer that an effect had writes. It needs no more of them.
var someWrite = []*wire.Write{{}}

// Finished returns only what the orderer needs, which keeps no row for the effect.
func (m owner) Finished(e *wire.Effect, result *wire.Result) {
	m.links = wire.Links{OrderingKeys: e.Links.OrderingKeys, Resources: e.Links.Resources, Refusable: e.Links.Refusable, Tally: e.Links.Tally}
	m.brief = wire.Effect{Id: e.Id, Record: e.Record, Links: &m.links}
	if e.Links.Admitted {
		m.brief.Service, m.links.Admitted, m.links.RateKey = e.Service, true, e.Links.RateKey
	}
	if len(e.Writes) > 0 {
		m.brief.Writes = someWrite
	}
	if result.Kind != wire.Result_DONE {
		m.brief.Workflow, m.brief.Detailed, m.links.Hold = e.Workflow, e.Detailed, e.Links.Hold
		m.links.FollowersInRun = e.Links.FollowersInRun
		m.brief.HoldExpiresWallMs, m.links.RaisedLifetimeMs = e.HoldExpiresWallMs, e.Links.RaisedLifetimeMs
	}
	m.item = wire.Item{Kind: wire.Item_FINISHED, Effect: &m.brief, Result: result.Kind}
	if result.Loaded {
		m.item.Loaded = result
	}
	if e.Links.Heard {
		m.links.Heard = true
		m.item.Loaded = &wire.Result{Kind: result.Kind, Value: result.HeardValue()}
	}
	m.orderer.Send(&m.item)
}

// maxReturnedAtOnce bounds the parked effects that the orderer applies together. A restore parks a whole backlog in one entry.
const maxReturnedAtOnce = 8 << 20

func (m owner) Parked(e *wire.Effect) {
	m.orderer.Send(&wire.Item{Kind: wire.Item_PARKED, Effect: e})
	if m.orderer.Unflushed() >= maxReturnedAtOnce {
		m.orderer.Flush(m.state.Leadership, 0)
	}
}
