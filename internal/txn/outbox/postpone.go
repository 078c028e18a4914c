package outbox

import (
	"github.com/google/btree"

	"sluice/internal/transport/wire"
)

// A job that fails waits here for its next attempt, and takes up none of its service's concurrency meanwhile.

// dueEffect is a place in a service's list of postponed effects.
type dueEffect struct {
	us     int64
	effect uint64
}

func (a dueEffect) before(b dueEffect) bool {
	return a.us < b.us || a.us == b.us && a.effect < b.effect
}

// postpone takes back a job from its present relay.
func (o *Outbox) postpone(e *wire.Effect, p *wire.Postponement) {
	o.recall(e.Id)
	o.earn(o.service(e.Service)) // so that effects which always fail cannot use up the pace
	e.Failing = p.Failing
	if p.HoldUnused && e.Links.HoldWasUnsent {
		e.Links.HoldUnsent = true
	}
	if p.NoEffect && e.Grants == 1 {
		// A later refusal is then final. But the key's lifetime does not start again: a proxy may have sent the
		// request twice and passed on only the copy's failure, and the service remembers the key from that time.
		e.Grants = 0
		if p.NeverSent { // no service has seen the key
			e.FirstWallMs = 0
		}
	}
	o.awaitTurn(e, o.owner.ClockUs()+p.PauseUs)
	if p.Overdue && isCall(e) {
		e.Links.Overdue = true
		o.ListIfOverdue(e.Id)
	}
	if p.Stalled {
		o.stall(e)
	}
}

// awaitTurn lists an effect among the postponed ones, which take turns with their service's queue.
func (o *Outbox) awaitTurn(e *wire.Effect, dueUs int64) {
	row := o.postponed.Insert(e.Id)
	*row = wire.PostponedRow{Effect: e.Id, Service: e.Service, DueUs: dueUs}
	o.indexPostponed(row)
}

func (o *Outbox) indexPostponed(row *wire.PostponedRow) {
	if o.due[row.Service] == nil {
		o.due[row.Service] = btree.NewG(16, dueEffect.before)
	}
	o.due[row.Service].ReplaceOrInsert(dueEffect{row.DueUs, row.Effect})
}

// resume ends an effect's pause, if it has one, because it is being given out or has finished.
func (o *Outbox) resume(e *wire.Effect) {
	if e.Failing == nil {
		return
	}
	if row := o.postponed.Get(e.Id); row != nil {
		o.due[e.Service].Delete(dueEffect{row.DueUs, e.Id})
		o.postponed.Delete(e.Id)
	}
}

// firstDue returns a postponed effect whose pause is over, or 0.
func (o *Outbox) firstDue(service string) uint64 {
	if list := o.due[service]; list != nil {
		if first, found := list.Min(); found && first.us <= o.owner.ClockUs() {
			return first.effect
		}
	}
	return 0
}

// next returns the effect that gets a service's next free slot, or 0. Postponed effects
// and queued ones take turns, so that neither kind can keep the other waiting. Both keep to the
// pace: in a long outage any number are postponed, and all are due within seconds of its end.
func (o *Outbox) next(s *service) uint64 {
	due := o.firstDue(s.Name)
	queued := s.Head != s.Tail
	if due == 0 && !queued || !o.spend(s) {
		return 0
	}
	if due != 0 && (s.Grants%2 == 0 || !queued) {
		return due
	}
	key := queueKey(s.Name, s.Head)
	id := o.queues.Get(key).Effect
	o.queues.Delete(key)
	s.Head++
	return id
}

// Postponed counts a service's effects that have failed, and wait for their next attempt.
func (o *Outbox) Postponed(service string) int {
	if list := o.due[service]; list != nil {
		return list.Len()
	}
	return 0
}
