package outbox

import (
	"strings"

	"github.com/google/btree"

	"sluice/internal/transport/wire"
)

// Purchases are neighbours if their holds share a resource, as holds that commute do. A renewal takes no lock, so neighbours
// must give way to each other here. Otherwise:
//
//	a hall has two places, which A and B hold     A's second hold is refused, so its first is undone at its expiry
//	B asks for a second hold, and gets one        A's next hold is refused, and its purchase is parked
//
//   - A purchase whose hold is good asks for no second one while a neighbour has a need of any kind.
//   - A purchase that has lost its place does not ask again while a neighbour's hold is being replaced.
//   - A request that has already left can still take a neighbour's place, as can one from another home. So a refusal
//     is not final until any spare hold from such a request must have run out: see patienceUs.

// need is an entry in the index of the needs, which has one for each resource of a row.
type need struct {
	kind     wire.NeedRow_Kind
	resource string
	effect   uint64
}

func (a need) before(b need) bool {
	if a.kind != b.kind {
		return a.kind < b.kind
	}
	return a.resource < b.resource || a.resource == b.resource && a.effect < b.effect
}

// addNeed records a purchase's need under its own id until its next renewal is due, or under a renewal's until that ends.
func (o *Outbox) addNeed(id uint64, e *wire.Effect, kind wire.NeedRow_Kind) {
	if !e.Links.Hold.HasNeighbours {
		return
	}
	o.dropNeed(id)
	row := o.needs.Insert(id)
	row.Effect, row.Kind = id, kind
	for _, resource := range e.Links.Hold.Resources {
		row.Resources = append(row.Resources, strings.Clone(resource))
	}
	o.indexNeed(row)
}

func (o *Outbox) indexNeed(row *wire.NeedRow) {
	for _, resource := range row.Resources {
		o.needed.ReplaceOrInsert(need{row.Kind, resource, row.Effect})
	}
}

func (o *Outbox) dropNeed(id uint64) {
	row := o.needs.Get(id)
	if row == nil {
		return
	}
	for _, resource := range row.Resources {
		o.needed.Delete(need{row.Kind, resource, id})
	}
	o.needs.Delete(id)
}

// isNeeded reports whether some purchase has a need of one of the kinds on a resource of e's hold, or on a wider or narrower one.
func (o *Outbox) isNeeded(e *wire.Effect, kinds ...wire.NeedRow_Kind) bool {
	if !e.Links.Hold.HasNeighbours {
		return false
	}
	for _, kind := range kinds {
		for _, resource := range e.Links.Hold.Resources {
			if overlapsNeed(o.needed, kind, resource) {
				return true
			}
		}
	}
	return false
}

func overlapsNeed(needed *btree.BTreeG[need], kind wire.NeedRow_Kind, resource string) bool {
	firstFrom := func(name string) (first string, found bool) {
		needed.AscendGreaterOrEqual(need{kind: kind, resource: name}, func(n need) bool {
			first, found = n.resource, n.kind == kind
			return false
		})
		return first, found
	}
	if first, found := firstFrom(resource + "/"); found && strings.HasPrefix(first, resource+"/") {
		return true
	}
	for end := len(resource); end > 0; end = strings.LastIndexByte(resource[:end], '/') {
		if first, found := firstFrom(resource[:end]); found && first == resource[:end] {
			return true
		}
	}
	return false
}

// forgoesSecondHold reports whether a purchase, which has no need of its own, must do with its good hold for now.
func (o *Outbox) forgoesSecondHold(e *wire.Effect) bool {
	return o.holdLeftUs(e) > expiryMarginUs && o.isNeeded(e, wire.NeedRow_EXPIRING, wire.NeedRow_REPLACING, wire.NeedRow_REFUSED)
}

// renewLater has such a purchase look again a few times, and last at its hold's expiry.
func (o *Outbox) renewLater(e *wire.Effect) {
	left := o.holdLeftUs(e) - expiryMarginUs
	o.renewAt(e, o.owner.ClockUs()+min(left, max(2*expiryMarginUs, left/4)))
}

// giveWay takes the effect whose turn has come. It reports whether that is a request for a hold, and has been put off for a neighbour.
func (o *Outbox) giveWay(r *wire.Effect) bool {
	if !isRenewal(r.Id) || r.Undo || r.Links.Loose || r.Grants > 0 {
		return false
	}
	e := o.edit(purchaseID(r))
	switch kind := o.needs.Get(r.Id).GetKind(); {
	case kind == wire.NeedRow_NONE && o.forgoesSecondHold(e):
		o.loosenRenewal(e)
		o.renewLater(e)
		o.stopWaiting(e)
	case kind == wire.NeedRow_REFUSED && o.isNeeded(e, wire.NeedRow_REPLACING) && o.owner.ClockUs()-latestEndUs(e) < patienceUs(e):
		o.resume(r)
		o.awaitTurn(r, o.owner.ClockUs()+expiryMarginUs)
	default:
		return false
	}
	o.earn(o.service(r.Service)) // so that the requests that wait cannot use up the pace
	return true
}
