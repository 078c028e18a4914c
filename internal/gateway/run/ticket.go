package run

import (
	"context"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// ticket is an attempt's place among a chain's repairs, from a reply until its next seal: see txn/ticket.go.
type ticket struct {
	number uint64 // under which the next repair awaits what that seal writes, or 0
	lost   bool   // the repair before it has passed nothing on
}

// awaitTicket takes a seal that was sent along, and returns the bases to go on with. If there are none, the same run is sealed again, and waits.
func (t *Attempt) awaitTicket(ctx context.Context, reply *wire.Reply) []*wire.Base {
	changing := reply.Stale.Changing
	isRow := func(b *wire.Base) bool { return b.Resource == changing.Resource }
	passed, _ := t.ask(ctx, letter(&wire.Letter{Ticket: changing.AfterTicket, WithinUs: changing.WithinUs})) // an error is as good as no value
	from, to := slices.IndexFunc(passed.GetBases(), isRow), slices.IndexFunc(reply.Bases, isRow)
	if from < 0 || to < 0 {
		t.ticket.lost = true
		return nil
	}
	reply.Bases[to] = wire.PendingBase(changing.Resource, passed.Bases[from].Value)
	return reply.Bases
}

// passOn ends the ticket just before a seal is sent. The next repair is told what that seal leaves in its chained rows, or else that it need not wait.
// The caller must call done.
func (t *Attempt) passOn(ctx context.Context, seal *wire.Seal) (done func()) {
	held := t.ticket
	t.ticket, seal.LostTicket = ticket{}, held.lost
	if held.number == 0 {
		return func() {}
	}
	post := &wire.Letter{Ticket: held.number}
	for _, a := range seal.Records {
		if a.Chains && !held.lost {
			left, _ := record.Replay(a.Base.Value, a.Ops)
			post.Values = append(post.Values, &wire.Base{Resource: a.Base.Resource, Value: left})
		}
	}
	wait := t.runner.LeaderClient.StartQuery(ctx, letter(post), nil)
	return func() { t.unlocked(func() { _, _ = wait() }) } // a letter may be lost
}

func letter(l *wire.Letter) *wire.Query { return &wire.Query{Body: &wire.Query_Letter{Letter: l}} }
