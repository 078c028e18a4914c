package outbox

import (
	"math/bits"

	"sluice/internal/transport/wire"
)

// A job that fails waits here for its next attempt, and takes up none of its service's concurrency meanwhile.

// postpone takes back a job from its present relay.
func (o *Outbox) postpone(e *wire.Effect, p *wire.Postponement) {
	o.recall(e.Id)
	o.earn(o.service(e.Service)) // so that effects which always fail cannot use up the pace
	e.Failing = p.Failing
	if p.NoEffect && e.Grants == 1 {
		// A later refusal is then final. But the key's lifetime does not start again: a proxy may have sent the
		// request twice and passed on only the copy's failure, and the service remembers the key from that time.
		e.Grants = 0
		if p.NeverSent || isRescue(e.Id) { // no service has seen the key, or has made a hold whose lifetime counts from it
			e.FirstWallMs = 0
		}
	}
	o.postponed.put(e.Id, e.Service, o.owner.ClockUs()+o.pauseUs(e.Service, p))
	if p.Overdue && isCall(e) {
		e.Links.Overdue = true
		o.ListIfOverdue(e.Id)
	}
	if p.Stalled {
		o.stall(e)
	}
}

// resume ends an effect's pause, if it has one, because it is being given out or has finished.
func (o *Outbox) resume(e *wire.Effect) {
	if e.Failing != nil {
		o.postponed.remove(e.Id)
	}
}

// firstDue returns a postponed effect whose pause is over, or 0.
func (o *Outbox) firstDue(service string) uint64 {
	return o.postponed.firstDue(service, o.owner.ClockUs())
}

// next returns the effect that gets a service's next free slot, or 0. Purchases go first. Other postponed
// effects and queued ones take turns, so that neither kind can keep the other waiting. All keep to the
// pace: in a long outage any number are postponed, and all are due within seconds of its end.
func (o *Outbox) next(s *service) uint64 {
	due, purchase := o.firstDue(s.Name), o.firstInLine(s.Name)
	queued := s.Head != s.Tail
	if due == 0 && purchase == 0 && !queued || !o.spend(s) {
		return 0
	}
	if s.PurchasesInARow < PurchasesInARow || due == 0 && !queued {
		s.PurchasesInARow++
		if due != 0 && goesFirst(o.get(due)) {
			return due
		} else if purchase != 0 {
			o.line.remove(purchase)
			return purchase
		}
	}
	turn := s.Grants
	if s.PurchasesInARow >= PurchasesInARow { // the others' turns may then always be an even number of grants apart
		turn = uint64(bits.OnesCount64(turn))
	}
	s.PurchasesInARow = 0
	if due != 0 && (turn%2 == 0 || !queued) {
		return due
	}
	key := queueKey(s.Name, s.Head)
	id := o.queues.Get(key).Effect
	o.queues.Delete(key)
	s.Head++
	return id
}

// Postponed counts a service's effects that have failed, and wait for their next attempt.
func (o *Outbox) Postponed(service string) int { return o.postponed.count(service) }
