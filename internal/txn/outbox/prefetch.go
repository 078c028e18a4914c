package outbox

import (
	"unsafe"

	"sluice/internal/gotune/prefetch"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/table"
)

// ExpectReport starts to load an effect and its job. It changes nothing.
// Call it for many, and then the two Fetch methods in their order, with other work in between.
func (o *Outbox) ExpectReport(effect uint64) {
	o.effects.Prefetch(effect)
	o.jobs.Prefetch(effect)
	o.expected = append(o.expected, effect)
}

// FetchExpected starts to load the rows themselves.
func (o *Outbox) FetchExpected() {
	for _, id := range o.expected {
		o.effects.PrefetchRow(id)
		o.jobs.PrefetchRow(id)
	}
}

// FetchRelated starts to load those effects' names and followers, and appends the effects to a list.
func (o *Outbox) FetchRelated(effects []*wire.Effect) []*wire.Effect {
	for _, id := range o.expected {
		e := o.effects.InMemory(id)
		if e == nil {
			continue
		}
		effects = append(effects, &e.Effect)
		for _, names := range [...][]string{e.Links.OrderingKeys, e.Links.Resources} {
			if len(names) > 0 {
				prefetch.Of(o.trips, unsafe.StringData(names[0]))
			}
		}
		if e.Links.Successor != 0 {
			o.effects.PrefetchRow(e.Links.Successor)
			o.jobs.Prefetch(e.Links.Successor)
		}
	}
	o.expected = o.expected[:0]
	return effects
}

// FetchSuccessors follows FetchRelated, and takes its list.
func (o *Outbox) FetchSuccessors(effects []*wire.Effect) {
	for _, e := range effects {
		if e.Links.Successor == 0 {
			continue
		}
		if next := o.effects.InMemory(e.Links.Successor); next != nil {
			next.PrefetchParts(o.trips)
		}
	}
}

// ExpectNew starts to load the memory for so many new effects, with ids from one up to another.
func (o *Outbox) ExpectNew(effects int, from, to uint64) {
	o.effects.PrefetchNew(effects)
	o.jobs.PrefetchNew(effects)
	for id := from; id < to; id += table.KeysTogether {
		o.effects.Prefetch(id)
		o.jobs.Prefetch(id)
	}
}
