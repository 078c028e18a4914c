package accounts

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
)

// A service's refusal may be due to another attempt's call that will never commit: A's pending debit fills a daily
// limit, B is declined, A aborts, and B commits "payment declined". A refusal for want of funds is checked against the
// committed balance (balance.go). Any other, of a call that shared its resources, is not believed. The gateway makes
// the call again as an exclusive pending call, which waits until nothing else on its resources is unsettled. If that is
// refused too, it keeps others out until its attempt ends, so the refusal stays true.

// Excludes reports whether a pending call keeps out calls that would otherwise share its resources.
func Excludes(p *wire.PendingCall) bool {
	return p.Exclusive && (p.Result == nil || p.Result.Kind != wire.Result_DONE)
}

// Admit returns what a new entry must wait for on its account.
func (ac *Table) Admit(t *attempts.Attempt, p *wire.PendingCall) *claims.Blocker {
	r := ac.resources.Get(p.Resources[0])
	if r == nil {
		return nil
	}
	other := ac.attempts.BornAt(ac.tracker(r).GetExclusive())
	if other != nil && other != t && other.Locks(r.Name, func(p *wire.PendingCall) bool { return !Excludes(p) }) {
		return &claims.Blocker{Resource: r.Name, Holder: other}
	}
	if p.Delta < 0 && ac.tracker(r).GetReissuedUndos() > 0 {
		return &claims.Blocker{Resource: r.Name} // or new debits could spend the credit again each time
	}
	if !p.Exclusive {
		return ac.awaitOppositeEntries(t, p, r)
	}
	every := func(*attempts.Call) bool { return true }
	o := &claims.Blocker{Resource: r.Name, Holder: ac.attempts.OldestOn(r, t, every), Holders: ac.attempts.AllOn(r, t, every)}
	if o.Holder == nil && r.Owed == 0 {
		return nil
	}
	ac.claims.ClaimQuiet(t, p.Resources)
	return o
}
