package accounts

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/resources"
)

// On an account with a floor and a ceiling, the pending entries of different attempts must all have one sign.
// Otherwise there may be no order in which the service accepts their undos. With bounds of 0 and 200:
//
//	A debits 150 of 150, and B credits 190    the service has 190
//	C debits 50 and commits                   the service has 140, and the committed balance is 100
//	A and B abort                             A's undo would leave 290, and B's would leave -50
//
// Undoing entries of one sign only moves the balance towards the committed one. An attempt with entries of both signs
// has the account to itself, so its undos, the newest first, pass through balances that the service has accepted
// before.
//
// A service can have a bound that its tools do not declare, and the first sign of that is an undo which it refuses. So entries
// of opposite signs take turns on every account, unless the user has vouched for its bounds, or for every undo. The service then
// holds each entry against its true bounds, with no pending entry of another attempt to make room for it.

// awaitOppositeEntries returns what a new entry must wait for because its account may refuse an undo.
func (ac *Table) awaitOppositeEntries(t *attempts.Attempt, p *wire.PendingCall, r *resources.Row) *claims.Blocker {
	hasCeiling := p.Ceiling != nil || ac.tracker(r) != nil && ac.tracker(r).Ceiling != nil
	mayHideBounds := !p.SharesWithOpposites
	if !hasCeiling && !mayHideBounds && !ac.hasFalseBounds(r.Name) || p.Delta == 0 {
		return nil
	}
	opposite := func(other *attempts.Call) bool {
		return other.Account && other.Delta != 0 && (other.Delta < 0) != (p.Delta < 0)
	}
	o := &claims.Blocker{Resource: r.Name, Holder: ac.attempts.OldestOn(r, t, opposite), Holders: ac.attempts.AllOn(r, t, opposite)}
	oppositeUndos := len(ac.tracker(r).GetRefunds())
	if p.Delta < 0 {
		oppositeUndos = int(r.OwedUndos) - oppositeUndos
	}
	if o.Holder == nil && oppositeUndos == 0 {
		return nil
	}
	ac.claims.ClaimQuiet(t, p.Resources) // or a stream of entries of the other sign could keep this one out for ever
	return o
}

// refundsFit reports whether an account's ceiling leaves room for the refunds that it is owed.
func refundsFit(k *wire.BalanceTracker, refusal *wire.Result) bool {
	balance := k.Balance
	if refusal.Balance != nil {
		balance = *refusal.Balance
	}
	return fits(k, balance, -k.OwedDebits)
}
