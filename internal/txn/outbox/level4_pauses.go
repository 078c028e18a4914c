package outbox

// redefinitionEndsPauses is false at level 4, where a postponed effect keeps its time across a change of its service.
func (o *Outbox) redefinitionEndsPauses() bool { return o.owner.Level() >= 5 }
