package dispatch

import (
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// An effect follows the last one under each of its ordering keys, and any that it is told to follow. If that one is in
// the same home, the home orders the two. Otherwise the new effect's home makes a proxy for it, and the orderer
// feeds a RELEASE once it has heard that the effect has finished:
//
//	A commits, and its mail goes to home 1     the key "order/7" points at A's mail
//	B commits, and its mail goes to home 2     home 2 is told to await A's mail, and the key points at B's
//	home 1 applies the report of A's mail      it returns FINISHED, and the orderer feeds RELEASE to home 2
//
// The orderer believes only a home's applied log, and never a gateway. A parked effect has not finished, so it keeps its place.

// Ref names an effect that may still be owed. The zero value names none.
type Ref struct {
	ID   uint64
	Home uint32
}

// RefOf returns the Ref of a new effect.
func RefOf(e *wire.Effect) Ref { return Ref{e.Id, e.Links.Home} }

// Add hands a new effect to its home. It follows the effects in after, and its ordering keys.
// It also follows ancestor, unless that is 0, and inherits its references. The ancestor must be in the same home.
func (d *Dispatcher) Add(e *wire.Effect, ancestor uint64, after ...Ref) {
	item, home := &d.item, e.Links.Home
	*item = wire.Item{Kind: wire.Item_OWE, Effect: e, Ancestor: ancestor, After: item.After[:0], Awaited: item.Awaited[:0]}
	for _, ref := range after {
		d.follow(item, ref)
	}
	for _, key := range e.Links.OrderingKeys {
		d.follow(item, d.keys.replace(key, RefOf(e)))
	}
	d.countPurchase(e)
	if home == BuiltIn {
		d.Outbox.AddAwaiting(e, ancestor, item.After, item.Awaited)
		return
	}
	d.count(e)
	d.keepInSight(e.Id)
	d.send(home, item)
}

// LastUnder returns the last unfinished effect with an ordering key, or 0.
func (d *Dispatcher) LastUnder(key string) uint64 {
	if row := d.keys.find(table.HashName(key), key); row != nil {
		return row.Effect
	}
	return d.keys.old.Get(key).GetEffect()
}

// HasKey reports whether an effect with an ordering key has yet to finish.
func (d *Dispatcher) HasKey(key string) bool {
	return d.keys.find(table.HashName(key), key) != nil || d.keys.old.Get(key) != nil
}

func (d *Dispatcher) follow(item *wire.Item, first Ref) {
	home := item.Effect.Links.Home
	switch {
	case first.ID == 0 || first.ID == item.Effect.Id:
	case first.Home == home:
		item.After = append(item.After, first.ID)
	default:
		item.Awaited = append(item.Awaited, first.ID)
		d.noteAwaited(first.ID, home)
	}
}

func (d *Dispatcher) noteAwaited(effect uint64, by uint32) {
	row := d.awaited.Edit(effect)
	if row == nil {
		row = d.awaited.Insert(effect)
	}
	if !slices.Contains(row.Homes, by) {
		row.Homes = append(row.Homes, by)
	}
}

// finished takes the news that an effect has left an outbox.
func (d *Dispatcher) finished(e *wire.Effect, result *wire.Result) {
	d.flow.Count()
	awaited := d.awaited.Get(e.Id)
	if awaited != nil && slices.Contains(awaited.Homes, BuiltIn) {
		d.Outbox.Release(e, result.Kind)
	}
	for _, key := range e.Links.OrderingKeys {
		d.keys.finish(key, e.Id)
	}
	if awaited != nil {
		first := &wire.Effect{Id: e.Id, Links: &wire.Links{Refusable: e.Links.Refusable}}
		if word := e.Links.FollowersInRun; word != wire.Links_UNSAID {
			first.Workflow, first.Links.FollowersInRun = e.Workflow, word
		}
		for _, home := range awaited.Homes {
			if home != BuiltIn {
				d.send(home, &wire.Item{Kind: wire.Item_RELEASE, Effect: first, Result: result.Kind})
			}
		}
		d.awaited.Delete(e.Id)
	}
	d.owner.Finished(e, result)
}

// Trace has the owner told of a parked effect and of all that wait behind it, in any home, as far as their ids are below before.
func (d *Dispatcher) Trace(parked *wire.Effect, before uint64) {
	home := uint32(BuiltIn)
	if parked.Links.Proxy {
		home = parked.Links.Home
	}
	d.traceIn(home, parked.Id, before)
}

func (d *Dispatcher) traceIn(home uint32, effect, before uint64) {
	if home == BuiltIn {
		d.Outbox.Trace(effect, before)
	} else if effect < before {
		d.send(home, &wire.Item{Kind: wire.Item_TRACE, Effect: &wire.Effect{Id: effect}, Before: before})
	}
}

// traced takes an effect that a trace has reached in its own home, and goes on in the homes that await it.
func (d *Dispatcher) traced(e *wire.Effect, before uint64) {
	d.owner.Traced(e)
	for _, home := range d.awaited.Get(e.Id).GetHomes() {
		d.traceIn(home, e.Id, before)
	}
}
