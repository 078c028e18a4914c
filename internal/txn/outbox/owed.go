package outbox

import (
	"cmp"
	"maps"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// maxSought bounds each of the three searches of ListOwed, since an effect's row may have to be read from the disk.
const maxSought = 1000

// ListOwed describes the effects of a workflow that are neither delivered nor parked. Those of a commit have the ids just after
// its epoch. Its reversible calls and undos are found only among those that are with a relay or postponed.
func (o *Outbox) ListOwed(q *wire.OwedTo) (owed []*api.Owed) {
	found := map[uint64]bool{}
	for id := q.Epoch + 1; q.Epoch != 0 && id <= q.Epoch+maxSought; id++ {
		if e := o.get(id); e != nil && !e.Links.Proxy && e.Workflow != q.Workflow {
			break
		}
		found[id] = true
	}
	for _, job := range wire.First(o.jobs.All(), maxSought, byEffect) {
		found[job.Effect] = true
	}
	for _, list := range o.postponed.lists {
		left := maxSought
		list.Ascend(func(due dueEffect) bool {
			found[due.effect] = true
			left--
			return left > 0
		})
	}
	for _, id := range slices.Sorted(maps.Keys(found)) {
		if e := o.get(id); e != nil && e.Workflow == q.Workflow && e.Parked == nil && !e.Links.Proxy && !e.Links.Noop {
			owed = append(owed, o.describeOwed(e))
		}
	}
	return owed
}

func byEffect(a, b *wire.JobRow) int { return cmp.Compare(a.Effect, b.Effect) }

func (o *Outbox) describeOwed(e *wire.Effect) *api.Owed {
	var payload wire.Payload
	_ = payload.UnmarshalVT(e.Payload) // if it cannot be read, its relay will say so
	owed := &api.Owed{
		Effect: e.Id, Round: e.Round(), Service: e.Service, Tool: payload.Tool, Compensation: e.Undo,
		State: api.Owed_QUEUED, FailedTries: e.Failing.GetCount(), LastError: e.Failing.GetReason(),
	}
	switch {
	case o.jobs.Get(e.Id) != nil:
		owed.State = api.Owed_SENDING
	case o.postponed.Get(e.Id) != nil:
		owed.State = api.Owed_POSTPONED
	case e.Links.Blockers > 0:
		owed.State = api.Owed_FOLLOWING
	}
	return owed
}
