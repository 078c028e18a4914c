package attempts

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
)

// A hold is a reversible call that reserves something for a held effect. Its service keeps it for a limited time.

// AgedHolds returns the pending calls of a seal that are too near their expiry for a commit to rest on them.
// Otherwise a hold could expire while its workflow waits for approval: the workflow would
// commit, the customer would be charged, and the purchase would find no seat.
func (t *Attempt) AgedHolds(seal *wire.Seal, log *cluster.State) (effects []uint64) {
	for _, id := range seal.PendingCalls {
		if p := t.PendingCall(id).Message(); p.GetFreshForMs() != 0 && ageMs(p, log) >= oldAtMs(p, seal) {
			effects = append(effects, id)
		}
	}
	return effects
}

// oldAtMs returns the age from which no commit may rest on a hold: half of its lifetime, or less if its purchase may need more than the other half.
func oldAtMs(hold *wire.PendingCall, seal *wire.Seal) int64 {
	for _, held := range seal.Held {
		if held.Hold == hold.Effect && NeedsYoungHold(held, hold) {
			return min(hold.FreshForMs, spareMs(held, hold))
		}
	}
	return hold.FreshForMs
}

// HoldGrowsOld returns the time of day from which no commit may rest on a purchase's hold.
func (t *Attempt) HoldGrowsOld(purchase *wire.Held, seal *wire.Seal, log *cluster.State) int64 {
	hold := t.PendingCall(purchase.Hold).Message()
	return log.WallMs - ageMs(hold, log) + oldAtMs(hold, seal)
}

// NeedsYoungHold reports whether a purchase follows too many writes for half of its hold's lifetime, and yet
// is sure to be answered in time if it commits in the first seventh. A shorter span could pass in every repair.
func NeedsYoungHold(purchase *wire.Held, hold *wire.PendingCall) bool {
	return purchase.LeadMs+purchase.RequestMs >= hold.FreshForMs && purchase.SlowestMs != 0 && spareMs(purchase, hold) >= 2*hold.FreshForMs/7
}

func spareMs(purchase *wire.Held, hold *wire.PendingCall) int64 {
	return 2*hold.FreshForMs - purchase.ClockErrorMs - purchase.SlowestMs
}

// FreshMs returns what is left of the first half of the lifetime of a purchase's hold.
func (t *Attempt) FreshMs(purchase *wire.Held, log *cluster.State) int64 {
	hold := t.PendingCall(purchase.Hold).Message()
	if hold == nil {
		return 0
	}
	return hold.FreshForMs - ageMs(hold, log)
}

// ageMs goes by whichever clock says more. The log's stands still while there is no leader, and the time of day can be put back.
func ageMs(p *wire.PendingCall, log *cluster.State) int64 {
	if p.MadeClockUs == 0 {
		return log.WallMs - p.MadeWallMs
	}
	return max(log.WallMs-p.MadeWallMs, (log.ClockUs-p.MadeClockUs)/1000)
}

// HoldOf returns what is needed to release the hold of a held effect, or nil if it has none.
func (t *Attempt) HoldOf(held *wire.Held) *wire.PendingCall {
	if held.Hold == 0 {
		return nil
	}
	p := t.PendingCall(held.Hold)
	if p == nil {
		return nil
	}
	return wire.Copy(&wire.PendingCall{
		Service: p.Service, Payload: p.Payload, Resources: p.Resources, Result: p.Result, ConfigurationVersion: p.ConfigurationVersion,
	})
}

// HoldExpiry returns the time of day at which a held effect's hold may expire, or 0 for never.
// A hold is fresh for half of its lifetime, counted from before it was first sent.
func (t *Attempt) HoldExpiry(held *wire.Held, log *cluster.State) int64 {
	if held.Hold == 0 {
		return 0
	}
	return Expiry(t.PendingCall(held.Hold).Message(), log)
}

// Expiry is HoldExpiry for a pending call, which may be nil.
func Expiry(p *wire.PendingCall, log *cluster.State) int64 {
	if p.GetFreshForMs() == 0 {
		return 0
	}
	return log.WallMs - ageMs(p, log) + 2*p.FreshForMs
}
