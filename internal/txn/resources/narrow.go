package resources

import (
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// OweOpaque is Owe for all the resources of a held effect, on the rows of UseForEffect.
func (t *Table) OweOpaque(e *wire.Effect, names []string) {
	for _, name := range names {
		t.Owe(e, t.UseForEffect(name))
	}
	if !slices.Equal(e.Links.Resources, names) {
		e.Links.ExactResources = names
	}
}

// Narrow moves an effect from the rows of first segments that have come to be watched, to those of its own resources.
// It is for a parked effect and those behind it, which do not drain. Otherwise:
//
//	a note on ticket/1 is counted on ticket, and is parked     somebody reads ticket/2, the first read of any ticket
//	                                                           that read and all later ones wait for an operator
//
// The effect itself is left as it is, since another home may have it.
func (t *Table) Narrow(e *wire.Effect) {
	if !slices.ContainsFunc(e.Links.ExactResources, t.Watched) {
		return
	}
	before, row := t.TakeOwed(e), t.narrowed.Insert(e.Id)
	for _, name := range e.Links.ExactResources {
		r := t.UseForEffect(name)
		t.Reserve(r)
		row.Resources = append(row.Resources, strings.Clone(r.Name))
	}
	for _, name := range before {
		t.Unreserve(t.Get(name))
	}
}

// NarrowParked goes on to visit the effects that were parked before their first segment was watched.
// sweep visits some from an id on, and returns where to go on, or 0.
func (t *Table) NarrowParked(sweep func(from uint64, visit func(*wire.Effect)) uint64, visit func(*wire.Effect)) {
	if from := t.all.Row.NarrowFrom; from != 0 {
		t.all.Edit().NarrowFrom = sweep(from, visit)
	}
}

// NarrowBefore returns the id from which on Narrow would change nothing.
func (t *Table) NarrowBefore() uint64 { return t.all.Row.NarrowBefore }

// OwedOn returns the resources on which an effect is counted.
func (t *Table) OwedOn(e *wire.Effect) []string {
	if row := t.narrowed.Get(e.Id); row != nil {
		return row.Resources
	}
	return e.Links.GetResources()
}

// TakeOwed is OwedOn for a caller that takes the effect off each.
func (t *Table) TakeOwed(e *wire.Effect) []string {
	if t.narrowed.Get(e.Id) == nil {
		return e.Links.Resources
	}
	names := slices.Clone(t.OwedOn(e))
	t.narrowed.Delete(e.Id)
	return names
}
