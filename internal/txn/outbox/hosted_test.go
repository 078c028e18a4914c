package outbox

import (
	"slices"
	"testing"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

var post = wire.HostedService("post")

// hostedOwner notes the gateway of each push.
type hostedOwner struct {
	fakeOwner
	to []uint64
}

func (d *hostedOwner) Push(gateway uint64, _ *wire.Job)  { d.to = append(d.to, gateway) }
func (*hostedOwner) Finished(*wire.Effect, *wire.Result) {}

// owing has a central gateway, 1, and a local one, and owes effects 1 to n of a hosted service.
func owing(n uint64) (*Outbox, *hostedOwner) {
	d := &hostedOwner{}
	o := Load(table.NewSet(table.Memory{}), d)
	o.Renew(1, 10)
	o.Renew(local, 20)
	for id := range n {
		e := o.New(id+1, post)
		e.Leadership, e.Links.Gateway = 7, 1
		o.Add(e, 0)
	}
	return o, d
}

const local = 2 | wire.LocalGateway

func offer(o *Outbox, gateway, number uint64, slots uint32) {
	o.Offer(gateway, &wire.Offers{Number: number, Offers: []*wire.Offer{{Service: post, Slots: slots}}})
	o.Dispatch()
}

func (d *hostedOwner) want(t *testing.T, to ...uint64) {
	t.Helper()
	if !slices.Equal(d.to, to) {
		t.Fatalf("jobs were pushed to %v, want %v", d.to, to)
	}
	d.to = nil
}

func TestHostedJobsGoOnlyToFreeSlots(t *testing.T) {
	o, d := owing(5)
	d.want(t)
	offer(o, local, 1, 2)
	d.want(t, local, local)
	o.Report(local, &wire.Report{Effect: 1, Result: &wire.Result{}})
	o.Dispatch()
	d.want(t, local)
	offer(o, 1, 1, 1)
	d.want(t, 1)

	o.Expire(10) // its job waits for a slot of the other
	o.Dispatch()
	d.want(t)
}

func TestARepeatedOfferDoesNotOutliveItsWithdrawal(t *testing.T) {
	o, d := owing(1)
	o.Offer(1, &wire.Offers{Number: 2})
	offer(o, 1, 1, 1)
	d.want(t)
}

func TestCallsThatWorkflowsWaitForTakeNoSlot(t *testing.T) {
	o, d := owing(0)
	offer(o, 1, 1, 1)
	o.New(1, post)
	o.Take(1, 1, 1)
	o.Add(o.New(2, post), 0)
	d.want(t, 1)
}

// A restored log gives the same id to another effect, and a worker still has a result for the first.
func TestAResultFromAnotherHistoryEndsNothing(t *testing.T) {
	o, _ := owing(1)
	offer(o, 1, 1, 1)
	for _, leadership := range []uint64{6, 7} {
		o.Report(1, &wire.Report{Effect: 1, Leadership: &leadership, Result: &wire.Result{}})
		if ended := o.Owed(post) == 0; ended != (leadership == 7) {
			t.Errorf("a result under leadership %d ended the effect: %t", leadership, ended)
		}
	}
}

func TestAHostedJobThatIsHandedBackGoesRoundTheGateways(t *testing.T) {
	o, d := owing(1)
	o.Renew(3, 10)
	offer(o, 1, 1, 100)
	offer(o, 3, 1, 1)
	offer(o, local, 1, 1)
	for _, gateway := range []uint64{1, 3, local, 1} {
		d.want(t, gateway)
		o.Report(gateway, &wire.Report{Effect: 1, Grant: o.jobs.Get(1).Grant, Postponement: &wire.Postponement{Failing: &wire.Failing{Count: 3}}})
		o.MarkAllDirty()
		o.Dispatch()
	}
}
