package outbox

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/outbox/hold"
)

// Park leaves an effect, which waits for no other, to an operator.
func (o *Outbox) Park(e *wire.Effect, reason *wire.Result) {
	if isRescue(e.Id) { // its purchase is parked instead, if it ends up with no hold
		o.finishJob(e, reason)
		return
	}
	o.recall(e.Id)
	if o.overdue.has(e.Id) {
		e.Links.Resends++ // an operator may have looked while it was listed and still being resent: see StopResending
	}
	o.unlistOverdue(e)
	e.Detach()
	e.Parked = wire.Copy(reason)
	e.Links.Inherited = o.withholds(e) // so that it says whether a Resend will let the effect go
	o.parked.add(e.Id)
	o.stall(e)
	o.owner.Parked(e)
	e.Links.Admitted = false // the owner has stopped counting it
}

// CountParked counts the effects that need an operator.
func (o *Outbox) CountParked() int { return o.parked.count() }

// ListParked returns the first of them that come after an id.
func (o *Outbox) ListParked(after uint64, limit int) (effects []*wire.Effect) {
	for _, id := range o.parked.firstAfter(after, limit) {
		effects = append(effects, o.get(id))
	}
	return effects
}

// ParkedAheadOf returns the listed effects after an id that are wanted, or that a wanted effect must follow, however
// indirectly. It looks at no more than budget effects, the parked ones first and then their followers, level by level.
func (o *Outbox) ParkedAheadOf(after uint64, budget int, wanted func(*wire.Effect) bool) []*wire.Effect {
	type visit struct{ effect, root uint64 }
	var queue []visit
	parked := o.Listed(after, budget)
	for _, e := range parked {
		queue = append(queue, visit{e.Id, e.Id})
	}
	ahead, seen := map[uint64]bool{}, map[visit]bool{}
	for i := 0; i < min(len(queue), budget); i++ {
		v := queue[i]
		e := o.get(v.effect)
		if e == nil || ahead[v.root] {
			continue
		}
		ahead[v.root] = wanted(e)
		for _, id := range e.Links.Followers {
			if next := (visit{id, v.root}); len(queue) < budget && !seen[next] {
				queue, seen[next] = append(queue, next), true
			}
		}
	}
	return slices.DeleteFunc(parked, func(e *wire.Effect) bool { return !ahead[e.Id] })
}

// Parked returns an effect if it needs an operator, and otherwise nil.
func (o *Outbox) Parked(id uint64) *wire.Effect {
	if !o.parked.has(id) {
		return nil
	}
	return o.get(id)
}

// Resolve does with a parked effect as an operator says, whose action must not be RESEND.
func (o *Outbox) Resolve(r *api.ResolveRequest, configurationVersion uint64) {
	switch r.Action {
	case api.ResolveRequest_RETRY:
		o.retry(r.Effect, configurationVersion, r.WithoutHold)
	case api.ResolveRequest_DONE:
		o.Settle(r.Effect, &wire.Result{Kind: wire.Result_DONE, Value: []byte(r.ResultJson)})
	default:
		o.edit(r.Effect).Links.FollowersInRun = wordOnFollowers[r.Action]
		o.Settle(r.Effect, &wire.Result{Kind: wire.Result_REFUSED})
	}
}

var wordOnFollowers = map[api.ResolveRequest_Action]wire.Links_Followers{
	api.ResolveRequest_GIVE_UP_AND_SEND_FOLLOWERS: wire.Links_SENT,
	api.ResolveRequest_GIVE_UP_AND_DROP_FOLLOWERS: wire.Links_DROPPED,
}

// Retry sends a parked effect again, as a new generation and so under a new key.
// No earlier copy took effect, so its job may go out on the terms of the present configuration.
func (o *Outbox) Retry(id, configurationVersion uint64) { o.retry(id, configurationVersion, false) }

func (o *Outbox) retry(id, configurationVersion uint64, withoutHold bool) {
	e := o.edit(id)
	o.parked.remove(id)
	for member, left := e, e.Links.JobSize; left > 1; left-- {
		member = o.edit(member.Links.Followers[0])
		member.ConfigurationVersion = configurationVersion
	}
	if e.VersionAtCommit == nil {
		e.VersionAtCommit = new(e.ConfigurationVersion)
	}
	e.ConfigurationVersion = configurationVersion
	// The operator has been told so, or has said what to do if so.
	holdExpired := e.Parked.HoldExpired || withoutHold && isPurchase(e)
	if e.InheritedSend != 0 {
		// The lost history may have had the next generations too. Its service's grants have jumped at the restore, and never repeat.
		e.Leadership = o.peek(e.Service).Grants
	}
	e.InheritedSend = 0
	e.Generation++
	e.Links.Inherited, e.Links.NeverResent = false, false
	e.FirstWallMs = 0
	e.Failing, e.HarmlessSends = nil, 0
	e.Parked, e.Grants, e.Sends, e.DeadlineWallNs = nil, 0, 0, 0
	switch {
	case holdExpired && isPurchase(e) && !withoutHold:
		o.tell(e, hold.Retried, nil, nil)
		return
	case holdExpired && isPurchase(e):
		o.tell(e, hold.Forced, nil, nil)
		return
	case holdExpired: // as for an undo that is late
		e.HoldExpiresWallMs = 0
	}
	o.ready(e)
}

// Settle ends a parked effect with an operator's word for its result. That word is not for the writes that travelled with it,
// which the operator has not been shown. They go on as a job that may have been sent, and their versions settle them.
func (o *Outbox) Settle(id uint64, result *wire.Result) {
	e := o.edit(id)
	if size := e.Links.JobSize; size > 1 {
		next := o.edit(e.Links.Followers[0])
		e.Links.JobSize, next.Links.JobSize = 1, size-1
		next.Grants = max(next.Grants, 1)
	}
	o.finishJob(e, result)
}
