package outbox

import "sluice/internal/transport/wire"

// A proxy is a row that stands for an effect in another home's outbox. It is never sent and is not counted as owed.
// Effects here follow it as they would any other, until the orderer says that the real one has finished.
// The orderer's outbox also has a proxy for each effect that a home has parked, so that operators find all in one place.

// AddAwaiting is Add for an effect that must also follow some that other homes have.
func (o *Outbox) AddAwaiting(e *wire.Effect, ancestor uint64, after, awaited []uint64) {
	for _, id := range awaited {
		o.follow(e, o.proxy(id).Id)
	}
	o.Add(e, ancestor, after...)
}

// AddProxy makes one that nothing follows yet.
func (o *Outbox) AddProxy(id uint64) { o.proxy(id) }

func (o *Outbox) proxy(id uint64) *wire.Effect {
	if e := o.edit(id); e != nil {
		return e
	}
	e := o.effects.Insert(id)
	e.Id, e.Links = id, &e.links
	e.Links.Proxy = true
	return &e.Effect
}

// Release says that an effect of another home has finished. It does nothing if that has no proxy.
func (o *Outbox) Release(finished *wire.Effect, result wire.Result_Kind) {
	e := o.edit(finished.Id)
	if e == nil {
		return
	}
	o.unpark(e)
	o.effects.Delete(e.Id)
	e.Links.Refusable = finished.Links.GetRefusable()
	e.Workflow, e.Links.FollowersInRun = finished.Workflow, finished.Links.GetFollowersInRun()
	e.Links.Successor = 0 // a parked proxy has that of its home
	o.releaseFollowers(e, &wire.Result{Kind: result}, 0)
}

// ParkProxy lists an effect that a home has parked, and returns its proxy.
func (o *Outbox) ParkProxy(parked *wire.Effect, home uint32) *wire.Effect {
	e := o.proxy(parked.Id)
	o.unpark(e)
	followers, traced := e.Links.Followers, e.Links.TracedBefore
	encoded, _ := parked.MarshalVT()
	*e = wire.Effect{}
	if err := e.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	e.Links.Proxy, e.Links.Home, e.Links.TracedBefore = true, home, traced
	e.Links.FollowersInHome, e.Links.Followers = e.Links.Followers, followers
	o.parked.add(e.Id)
	return e
}

// UnparkProxy takes a proxy off the list, because an operator's decision is on its way to its home.
func (o *Outbox) UnparkProxy(id uint64) { o.unpark(o.edit(id)) }

func (o *Outbox) unpark(e *wire.Effect) {
	if e.Parked != nil {
		o.parked.remove(e.Id)
		e.Parked = nil
	}
}
