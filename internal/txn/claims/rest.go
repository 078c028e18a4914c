package claims

import (
	"maps"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/frontier"
	"sluice/internal/txn/search"
)

// A repair of a report claims a whole table while its model thinks. No cap on one claim will do, since a step that
// outlasts the cap would be stale every time. So it is their share of the time that is bounded (P30). Otherwise:
//
//	three reports take turns at a table, for 20 s each     no order ever commits
//
// A run **needs** a claim for twice its slowest step. If that is long, it claims in a **turn** of that length. A claim is **wide** while
// it holds up a bystander: an attempt that uses only a part of its resource. For each such second of a turn, the resource
// **rests** for nine, in which no turn may claim it. A rest holds up only the commands that came after it began.
// So each command waits for one rest at most, and all that have waited for it share the next turn.
//
// A rest puts off the next turn, and never ends one that is running. That one commits, or its budget runs out and doubles. Otherwise:
//
//	A's turn earns a rest, and its seal needs a balance loaded     A waits for the rest with no claim, and is stale again
//
// A claim outside a turn earns no rest and waits for none. It is brief unless a fault or a queue prolongs it, and a rest would multiply that:
//
//	quick repairs claim a search for 35 s in all, while nodes fail     the nodes return, and the search rests for five minutes

const (
	// restRatio is how much longer a resource rests than it has held bystanders up.
	restRatio = 9
	// restCreditUs is the rest that is waived, so that repairs which reuse their model's answer go on without a pause.
	restCreditUs = 1_000_000
	// briefUs is the greatest need that takes no turn. A bystander keeps its place in the queue, so such claims delay it and cannot stop it.
	briefUs = 500_000
)

// needUs is for how long an attempt's next run needs its claims, given its worker's estimate.
func (c *Table) needUs(t *attempts.Attempt, estimateMs uint32) int64 {
	return max(c.of(t).GetNeedUs(), int64(estimateMs)*1000)
}

// startTurn comes with the budget of a run, before its claims.
func (c *Table) startTurn(h *claimant, estimateMs uint32) {
	h.NeedUs = c.needUs(h.attempt, estimateMs)
	if h.NeedUs > briefUs {
		h.TurnUntilUs = c.log.ClockUs + h.NeedUs
	}
}

// raiseNeed is for a run whose budget has run out. If it is not waiting, it has many steps, or a slow one that its worker does not time.
func (c *Table) raiseNeed(h *claimant) {
	if t := h.attempt; len(t.Waits) == 0 && h.ClaimedUs != untimed {
		h.NeedUs = 2 * min(max(h.NeedUs, h.ClaimsUntilUs-t.ActiveUs), h.ClaimsUntilUs-h.ClaimedUs)
	}
}

// Rests reports whether a run with an estimate may not claim a resource now.
func (c *Table) Rests(t *attempts.Attempt, resource string, estimateMs uint32) bool {
	awaitsRests := c.needUs(t, estimateMs) > briefUs || c.starvesFor(t, resource)
	return awaitsRests && c.mustWaitOutRest(t, resource) && !c.hasTurnOn(t, resource)
}

func (c *Table) mustWaitOutRest(t *attempts.Attempt, resource string) bool {
	return c.cameInRest(t, resource) && !c.holdsOthersUp(t, resource) && !c.retriesByName(t, resource)
}

// IsOwedATurn reports whether a stale seal is one that rests hold up. Once it is past them it must claim, whatever else it has to load. Otherwise:
//
//	A waits out a long rest, and is repaired with no claim     B has its turn meanwhile, so A is stale and meets the next rest
func (c *Table) IsOwedATurn(t *attempts.Attempt, seal *wire.Seal) bool {
	if slices.ContainsFunc(c.UnnamedReads(t, seal), func(resource string) bool { return c.starvesFor(t, resource) }) {
		return true
	}
	return c.needUs(t, seal.BudgetMs) > briefUs && len(WideReads(seal))+len(c.UnnamedReads(t, seal)) > 0
}

// hasTurnOn reports whether an attempt's turn is running, and has claimed what it reads of a resource.
func (c *Table) hasTurnOn(t *attempts.Attempt, resource string) bool {
	return c.of(t).GetTurnUntilUs() != 0 && c.rows.Get(t.Born).claimsRead(resource)
}

// owesRest reports whether a claimant has a turn on a resource that rests.
func (c *Table) owesRest(h *claimant) bool {
	return c.rests.Len() > 0 && slices.ContainsFunc(h.Claims, func(claim *wire.Claim) bool {
		return c.log.ClockUs < c.rests.Get(claim.Resource).GetUntilUs() && c.hasTurnOn(h.attempt, claim.Resource)
	})
}

func (h *claimant) claimsRead(resource string) bool {
	return h.find(&h.Claims, resource, frontier.OpaqueRead) != nil || h.find(&h.Claims, resource, frontier.Read) != nil
}

// cameInRest reports whether a resource rests, and has done so since before an attempt's waiting commands came.
func (c *Table) cameInRest(t *attempts.Attempt, resource string) bool {
	if c.rests.Len() == 0 {
		return false
	}
	rest := c.rests.Get(resource)
	cameBefore := func(w *wire.Wait) bool { return w.SinceUs < rest.SinceUs }
	return rest != nil && c.log.ClockUs < rest.UntilUs && !slices.ContainsFunc(t.Waits, cameBefore)
}

// passRest reports whether a claimant may add a claim. One that passes a rest because others wait for it gives up its turn.
// Otherwise a stream of those would lengthen the rest for ever.
func (c *Table) passRest(h *claimant, resource string, mode frontier.Mode) bool {
	switch {
	case h.TurnUntilUs == 0 || !c.cameInRest(h.attempt, resource):
	case c.holdsOthersUp(h.attempt, resource):
		h.TurnUntilUs = 0
	case h.find(&h.Claims, resource, mode) == nil:
		h.Wanted = strings.Clone(resource)
		return false
	}
	return true
}

// holdsOthersUp reports whether an attempt's wait for a rest would be theirs too, because of a scope or a pending call. Otherwise:
//
//	A has a pending call on doc/1, and waits for doc to rest     B has claimed doc, and waits for A's call
//	B's claim holds writers up, so the rest grows                faster than the time passes
func (c *Table) holdsOthersUp(t *attempts.Attempt, resource string) bool {
	scope := c.of(t).GetScope()
	for w, waiter := range c.byHolder[t.Born] {
		inScope := func(claim *wire.Claim) bool { return frontier.Overlap(claim.Resource, w.Resource) }
		if waiter != t && (!w.AtGate || slices.ContainsFunc(scope, inScope)) {
			return true
		}
	}
	return slices.ContainsFunc(scope, func(claim *wire.Claim) bool { return frontier.Covers(claim.Resource, resource) })
}

// AwaitRest has an attempt wait, with no claim but its scope, until it may claim a resource.
func (c *Table) AwaitRest(t *attempts.Attempt, resource string) *Blocker {
	c.Release(t)
	c.ReleaseAdvisory(t, nil)
	c.claimant(t).Wanted = strings.Clone(resource)
	return &Blocker{Resource: "(the rest of " + resource + ")"}
}

// RestedUs is how far an attempt's waits for rests have moved its deadline.
func (c *Table) RestedUs(t *attempts.Attempt) int64 { return c.of(t).GetRestedUs() }

// TendRests is part of each sweep, and comes before its time is noted.
func (c *Table) TendRests() {
	clear(c.margins)
	holders := slices.Sorted(maps.Keys(c.byHolder))
	c.charge(holders...)
	c.lapseUnnamed(holders)
	if c.rests.Len() == 0 {
		return
	}
	for _, h := range slices.Collect(c.rows.All()) {
		if h.Wanted != "" {
			c.tendWaiter(c.rows.Edit(h.Attempt))
		}
	}
	for _, rest := range slices.Collect(c.rests.All()) {
		if rest.UntilUs+restCreditUs <= c.log.ClockUs {
			c.rests.Delete(rest.Resource)
		}
	}
}

func (c *Table) tendWaiter(h *claimant) {
	switch t := h.attempt; {
	case len(t.Waits) == 0 || t.HasIntent:
		h.Wanted = ""
	case !c.mustWaitOutRest(t, h.Wanted):
		h.Wanted = ""
		c.Wake(t)
	case slices.ContainsFunc(t.Waits, func(w *wire.Wait) bool { return w.Command.StopsClock }):
		elapsedUs := c.log.ClockUs - c.log.SweptUs
		h.RestedUs += elapsedUs
		c.attempts.SetDeadline(t, t.Id.DeadlineUs+elapsedUs)
	}
}

// charge lengthens the rests for the time since the last sweep in which some attempts' turns have held bystanders up.
func (c *Table) charge(holders ...uint64) {
	if len(c.byHolder) == 0 {
		return
	}
	var spans map[string]span
	for _, born := range holders {
		h := c.rows.Get(born)
		if h == nil || max(h.TurnUntilUs, h.UnnamedUntilUs) <= c.log.SweptUs {
			continue
		}
		for w := range c.byHolder[born] {
			resource := h.wideClaimOver(w)
			if resource == "" || h.earnsRestUntilUs(resource) <= c.log.SweptUs {
				continue
			}
			held := span{max(w.SinceUs, h.ClaimedUs, c.log.SweptUs), min(h.earnsRestUntilUs(resource), h.ClaimsUntilUs, c.log.ClockUs)}
			if other, found := spans[resource]; found {
				held = span{min(held.fromUs, other.fromUs), max(held.toUs, other.toUs)}
			} else if spans == nil {
				spans = map[string]span{}
			}
			spans[resource] = held
		}
	}
	for _, resource := range slices.Sorted(maps.Keys(spans)) {
		c.lengthenRest(resource, spans[resource])
	}
}

// span is a time in which bystanders have waited.
type span struct{ fromUs, toUs int64 }

func (c *Table) lengthenRest(resource string, held span) {
	held.fromUs = max(held.fromUs, c.rests.Get(resource).GetChargedUs()) // several claims may hold the same bystanders up
	if held.fromUs >= held.toUs {
		return
	}
	rest := c.rests.Edit(resource)
	if rest == nil {
		rest = c.rests.Insert(resource)
		rest.Resource, rest.UntilUs = resource, held.fromUs-restCreditUs
	}
	if rest.UntilUs <= c.log.ClockUs {
		rest.SinceUs = c.log.ClockUs
	}
	rest.UntilUs = max(rest.UntilUs, held.fromUs-restCreditUs) + (1+restRatio)*(held.toUs-held.fromUs)
	rest.ChargedUs = held.toUs
}

// wideClaimOver returns the resource of a claim for which a wait is a bystander's, or "".
// Those who have read the whole resource too are no bystanders. They are its queue, as on a record.
func (h *claimant) wideClaimOver(w *wire.Wait) string {
	if !w.AtGate {
		return ""
	}
	isWide := func(resource string) bool {
		return h.claimsRead(resource) && !slices.Contains(WideReads(w.Command.GetSeal()), resource)
	}
	for above := range frontier.Above(w.Resource) {
		if isWide(above) {
			return above
		}
	}
	// A tool may name a whole table for its write of one row, and each write of a record names its index keys.
	standsForMany := !strings.Contains(w.Resource, "/") || search.IsIndexKey(w.Resource)
	if standsForMany && h.attempt.Repairs > 0 && isWide(w.Resource) {
		return w.Resource
	}
	return ""
}

// WideReads returns the resources of a seal's opaque reads and searches. The seal may be nil.
func WideReads(seal *wire.Seal) (resources []string) {
	for _, read := range seal.GetOpaqueReads() {
		resources = append(resources, read.Resources...)
	}
	for _, s := range seal.GetSearches() {
		resources = append(resources, search.Resource(s))
	}
	return resources
}
