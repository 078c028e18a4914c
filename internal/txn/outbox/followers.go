package outbox

import "sluice/internal/transport/wire"

// releaseFollowers lets go what waits for an effect that has ended. Its follower inJob is finished next, and needs no release.
func (o *Outbox) releaseFollowers(e *wire.Effect, result *wire.Result, inJob uint64) {
	if e.Links.Successor != 0 {
		o.passResult(e, result, o.edit(e.Links.Successor))
	}
	for _, id := range e.Links.Followers {
		if id == inJob {
			continue
		}
		follower := o.edit(id)
		if result.Kind != wire.Result_DONE {
			o.passGiveUp(e, follower)
		}
		o.unblock(follower)
	}
}

// passGiveUp takes a follower of an effect that was not made. One of the same run goes out only on an operator's word (I19). Otherwise:
//
//	a supplier refuses an order, and an operator gives it up     the mail behind it tells the customer "is ordered"
//
// The orderer asks for that word with the give-up, if it can see such a follower. It cannot see who follows a write,
// so that is parked, as is an irreversible effect of another run that has read the write (I27).
func (o *Outbox) passGiveUp(e, follower *wire.Effect) {
	word := e.Links.FollowersInRun
	switch {
	case word == wire.Links_DROPPED && follower.Workflow == e.Workflow:
		follower.Links.FollowersInRun = word
	case word == wire.Links_SENT && follower.Workflow == e.Workflow:
	case e.Links.Refusable && follower.Links.Irreversible, e.HasFollowersInRun() && follower.Id == e.Links.Successor:
		follower.Links.Orphaned = true
	}
}

// isDropped takes an effect whose turn has come.
func isDropped(e *wire.Effect) bool { return e.Links.FollowersInRun == wire.Links_DROPPED }
