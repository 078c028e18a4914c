// Package leases knows which workers are alive.
//
// A worker gets a lease, and renews it with heartbeats. The contract:
//
//   - A lease ends at the first Expire after its time, by the log's clock.
//   - A lease that has ended never comes back, and its id is never used again. That fences its worker, and
//     with it the attempts that the log has not heard of yet.
//   - Only its owner renews a lease, or runs workflows under it.
//
// The caller asks Admits before it opens an attempt, and aborts the attempts of the leases that Expire returns.
// The leases of relays are another matter, and are in package outbox.
package leases

import (
	"cmp"
	"slices"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/table"
)

// heartbeatAgeUs is how old a heartbeat may be and still count in full. Without such a limit:
//
//	a worker sends a heartbeat, and its gateway is paused     the worker stalls
//	the gateway wakes, and logs the heartbeat                 the stalled worker has a whole new lease
const heartbeatAgeUs = 1_000_000

// Table is the live leases.
type Table struct {
	log  *cluster.State
	rows *table.Table[uint64, wire.LeaseRow, *wire.LeaseRow]
}

// Load opens the table, whose prefix is 'l'.
func Load(set *table.Set, log *cluster.State) *Table {
	return &Table{log: log, rows: table.Resident[uint64, wire.LeaseRow](set, 'l')}
}

// Grant starts a lease, and returns its id.
func (l *Table) Grant(grant *wire.Grant) uint64 {
	id := l.log.Next()
	*l.rows.Insert(id) = wire.LeaseRow{
		Id: id, Worker: grant.Worker, Owner: grant.Owner, ExpiresUs: l.log.ClockUs + l.log.Settings.LeaseUs,
	}
	return id
}

// Renew extends leases. It returns those that have ended, and the indexes of the heartbeats that are not from
// their lease's owner. Those leases are not reported as lost, or their owners would be told so.
func (l *Table) Renew(batch *wire.HeartbeatBatch) (lost []uint64, strangers []uint32) {
	for i, id := range batch.Leases[:min(len(batch.Leases), len(batch.ClocksUs))] {
		lease := l.rows.Edit(id)
		switch {
		case lease == nil:
			lost = append(lost, id)
		case i < len(batch.Owners) && batch.Owners[i] != lease.Owner:
			strangers = append(strangers, uint32(i))
		default:
			sentUs := min(l.log.ClockUs-heartbeatAgeUs, batch.ClocksUs[i]) + heartbeatAgeUs
			lease.ExpiresUs = max(lease.ExpiresUs, sentUs+l.log.Settings.LeaseUs)
		}
	}
	return lost, strangers
}

// Expire ends the leases whose time is up, and returns their ids in order.
func (l *Table) Expire() (expired []uint64) {
	for lease := range l.rows.All() {
		if lease.ExpiresUs <= l.log.ClockUs {
			expired = append(expired, lease.Id)
		}
	}
	slices.Sort(expired)
	for _, id := range expired {
		l.rows.Delete(id)
	}
	return expired
}

// Admits reports whether an attempt may open: it names no lease, or a live one whose owner has its workflow id.
func (l *Table) Admits(id *wire.Attempt) bool {
	if id.Lease == 0 {
		return true
	}
	row := l.rows.Get(id.Lease)
	return row != nil && strings.HasPrefix(id.Workflow, row.Owner)
}

// Lost is why the attempts of a lease that has ended abort.
func Lost(lease uint64) *api.Error {
	return api.Errorf(api.Error_LEASE_LOST, "the worker's lease %d has expired", lease)
}

// Len counts the live leases.
func (l *Table) Len() int { return l.rows.Len() }

// Worker names the worker of a live lease, or returns "".
func (l *Table) Worker(lease uint64) string { return l.rows.Get(lease).GetWorker() }

// maxListBytes keeps the list within one message, however many leases a worker takes. It has room for over 100,000 ordinary ones.
const maxListBytes = 8 << 20

// List describes the live leases, oldest first.
func (l *Table) List() *api.ListLeasesResponse {
	list := &api.ListLeasesResponse{}
	for lease := range l.rows.All() {
		list.Leases = append(list.Leases, &api.Lease{Id: lease.Id, ClockUs: lease.ExpiresUs, Worker: lease.Worker})
	}
	slices.SortFunc(list.Leases, func(a, b *api.Lease) int { return cmp.Compare(a.Id, b.Id) })
	list.Leases = wire.Cut(list.Leases, maxListBytes)
	return list
}

// Expect starts to load a lease that is about to be used. Call it for many, and then Fetch for each.
func (l *Table) Expect(lease uint64) { l.rows.Prefetch(lease) }

// Fetch follows Expect.
func (l *Table) Fetch(lease uint64) { l.rows.PrefetchRow(lease) }
