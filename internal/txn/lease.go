package txn

import (
	"cmp"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/leases"
)

func (m *Machine) join(gateway uint64, join *wire.Join) *wire.Reply {
	if join.Level != 0 && m.log.Level() != 0 && !wire.MayJoin(join.Level, m.log.Level()) {
		return cluster.Failure(api.Error_INVALID, "%v", &wire.LevelError{InForce: m.log.Level(), Oldest: join.Level - 1, Newest: join.Level})
	}
	if m.log.Identity == nil {
		m.log.Identity = join.Identity
	}
	if m.configuration() == nil && join.Settings != nil {
		m.log.Settings.Level = join.Level
		row := m.configurations.Insert(0)
		row.KeepsStrings = true
		m.install(row, join.Text, join.Settings, "the first gateway")
	}
	m.renewRelay(gateway)
	return &wire.Reply{
		Identity: m.log.Identity, Configuration: m.configuration(), ClockUs: m.log.ClockUs,
		WallMs: m.log.WallMs, Placement: m.dispatch.Placement(), Status: &api.Status{Level: m.log.Level(), Closed: m.log.Closed},
	}
}

func (m *Machine) renewRelay(gateway uint64) {
	m.outbox.Renew(gateway, m.log.ClockUs+m.log.Settings.RelayLeaseUs)
}

func (m *Machine) heartbeatBatch(gateway uint64, batch *wire.HeartbeatBatch) *wire.Reply {
	if !batch.Outdated(m.log.Level()) {
		m.renewRelay(gateway)
		m.outbox.Offer(gateway, batch.Offers)
		m.outbox.NoteHealth(gateway, batch.Sick)
		m.intents.TakeTrips(gateway, batch.Trips)
	}
	reply := &wire.Reply{ClockUs: m.log.ClockUs, WallMs: m.log.WallMs, Status: m.summary(), ConfigurationVersion: m.configurationVersion()}
	reply.Placement, reply.Digest = m.dispatch.Placement(), m.compareDigest(batch.Digest)
	for _, service := range batch.SilentDatabases {
		m.intents.Probe(service)
	}
	for _, service := range batch.FullDatabases {
		m.intents.NoteRefusedSession(service)
	}
	reply.FullDatabases = m.intents.FullDatabases()
	reply.ClosedLanes, reply.Promotions = m.closedLanes(), m.timelines.Promotions()
	reply.LastStatements, reply.Floors = m.tail.LastStatements(), m.floors()
	reply.WantsCallers = m.wantsCallers(gateway)
	m.schedules.NoteHeartbeat()
	m.noteErrors(batch.Errors)
	reply.LostLeases, reply.Strangers = m.leases.Renew(batch)
	return reply
}

// expireLeases aborts the attempts of stalled workers. That is rare enough to look through all attempts for them.
func (m *Machine) expireLeases() {
	expired := m.leases.Expire()
	if len(expired) == 0 {
		return
	}
	var lost []*attempts.Attempt
	for t := range m.attempts.All() {
		if _, found := slices.BinarySearch(expired, t.Id.Lease); found {
			lost = append(lost, t)
		}
	}
	slices.SortFunc(lost, func(a, b *attempts.Attempt) int {
		return cmp.Or(cmp.Compare(a.Id.Lease, b.Id.Lease), attempts.ByBirth(a, b))
	})
	for _, t := range lost {
		m.abort(t, leases.Lost(t.Id.Lease))
	}
	for _, lease := range expired {
		m.submissions.LoseLease(lease, leases.Lost(lease))
	}
}
