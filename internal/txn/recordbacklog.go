package txn

import (
	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
)

// maxOwedRefusableWrites is how many writes a record may be owed if its service can refuse them.
// Each such write is a request of its own, so the last of them waits for that many round trips.
const maxOwedRefusableWrites = 100

// recordBacklogged refuses a new write to a record that takes commits faster than its service can take their writes.
// Like backlogged, it lets a repair through.
//
// max_backlog alone would let one hot record use up its service's whole backlog. That drains at one write for each
// round trip, and every opaque read of the record, and every irreversible effect that rests on it, waits meanwhile.
func (m *Machine) recordBacklogged(t *attempts.Attempt, a *wire.Access) *api.Error {
	if !a.Refusable || t.Repairs > 0 {
		return nil
	}
	r := m.resources.Get(a.Base.Resource)
	if r == nil || m.waitingLists.Admits(writesBound+r.Name, t.Id.Workflow, uint64(r.Owed), maxOwedRefusableWrites) {
		return nil
	}
	return api.Errorf(api.Error_OVERLOADED, "%s is owed %d writes, which go one at a time because service %s may refuse them. "+
		"If it never does, declare never_refuses", r.Name, r.Owed, a.Service)
}
