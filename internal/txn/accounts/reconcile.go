package accounts

import (
	"sluice/internal/transport/wire"
	"sluice/internal/txn/cluster"
	"sluice/internal/txn/resources"
)

// A service shows every entry at once, committed or not, and other programs make entries too. So an
// account's committed balance is the balance in one of the service's answers, less the uncommitted entries
// and undos that Sluice had made by then, plus what has committed since. What is left of any difference
// from the last such balance came from outside: a top-up, a payout, or a fee that an undo did not return.
//
// Versions say which entries an answer includes. A request that was sent before the answer was logged may
// be in it, and one that was sent later cannot be. So a reconciliation starts from the newest answer, and
// ends when the requests that were in flight at its start have been answered. The next one starts at once
// if there is a newer answer by then. This takes constant time for each answer, however busy the account is.

// request is an entry or an undo that has been answered.
type request struct {
	amount  int64 // what it would add to the service's balance
	sentAt  uint64
	applied bool
}

// sent notes that an entry or an undo is about to be given to a relay for the first time, and returns when that is.
func (ac *Table) sent(r *resources.Row, amount int64) (sentAt uint64) {
	k := ac.track(r)
	k.Unanswered++
	k.UnansweredCredits += max(0, amount)
	return ac.log.Next()
}

// answered takes the result of an entry or an undo.
func (ac *Table) answered(r *resources.Row, q request, result *wire.Result) {
	k, sentAt := ac.tracker(r), q.sentAt
	var amount int64
	if q.applied {
		amount = q.amount
	}
	cluster.Assert(k.GetUnanswered() > 0, "an entry is answered only after it was sent")
	k.Unanswered--
	k.UnansweredCredits -= max(0, q.amount)
	k.Uncommitted += amount
	if run := k.Running; run != nil && sentAt < run.StartedAt {
		run.Unanswered--
		if result.Version <= run.Version {
			run.Committed -= amount
		}
	}
	switch {
	case result.Balance != nil:
		if amount != 0 && wentBack(k, result.Version, sentAt) {
			// A copy that lags cannot have made an entry, so the service's versions have started again.
			k.Version = result.Version
			ac.distrust(k)
		}
		ac.takeBalance(k, *result.Balance, result.Version, sentAt)
	case amount != 0:
		ac.distrust(k) // it rests on an operator's word, so nothing says which answers include it
	}
	ac.reconcile(r)
}

// takeBalance takes a balance that the service gave in answer to a request that was sent after sentAt.
func (ac *Table) takeBalance(k *wire.BalanceTracker, balance int64, version, sentAt uint64) {
	if wentBack(k, version, sentAt) {
		// It may come from a copy that lags, or the versions may have started again. If it were merely
		// ignored, a remembered 90 would count as confirmed by an answer that says 10.
		ac.distrust(k)
	}
	run := k.Running
	contradictsRun := run != nil && sentAt < run.StartedAt && version == run.Version && balance != run.Balance
	newest := version > k.Version || version == k.Version && sentAt >= k.AnsweredAt
	if contradictsRun || !newest && version == k.Version && balance != k.Balance {
		// Two balances have one version, as when versions are timestamps. If 100 becomes 90 and then 60
		// within a second, taking both entries to be in the answer of 90 would make the 60 read as 90.
		ac.distrust(k)
	}
	if newest {
		k.Balance, k.Version, k.VersionAt = balance, version, ac.log.Position
		k.Trusted, k.Unreconciled = sentAt >= k.DistrustedAt, true
	}
	k.AnsweredAt = ac.log.Position
}

// wentBack reports whether an answer has a lower version than one that was logged before its request was sent.
func wentBack(k *wire.BalanceTracker, version, sentAt uint64) bool {
	return version < k.Version && sentAt >= k.VersionAt
}

// distrust sets aside the answers to all requests that have been sent so far.
func (ac *Table) distrust(k *wire.BalanceTracker) {
	ac.wakeReaders(k)
	k.Running, k.Trusted, k.DistrustedAt = nil, false, ac.log.Next()
}

// reconcile ends the running reconciliation if it has all its answers, and starts the next.
func (ac *Table) reconcile(r *resources.Row) {
	k := ac.tracker(r)
	r.Edit()
	r.Version = k.Version // which outlasts the balance tracker when the account falls quiet
	if run := k.Running; run != nil {
		if run.Unanswered > 0 {
			return
		}
		ac.wakeReaders(k)
		k.Running, k.ReconciledAt = nil, run.StartedAt
		ac.setBalance(r, run.Committed)
	}
	switch {
	case !k.Trusted:
		return
	case k.Unreconciled && k.Unanswered > 0:
		k.Running = &wire.Reconciliation{
			StartedAt: ac.log.Next(), Balance: k.Balance, Version: k.Version,
			Committed: k.Balance - k.Uncommitted, Unanswered: k.Unanswered,
		}
		k.Unreconciled = false
		return
	case k.Unreconciled:
		k.Unreconciled = false
		ac.setBalance(r, k.Balance-k.Uncommitted)
	}
	k.ReconciledAt = ac.log.Position
}

// wakeReaders wakes the reads that wait for the running reconciliation.
func (ac *Table) wakeReaders(k *wire.BalanceTracker) {
	if k.Running != nil {
		ac.claims.WakeWaitersOf(k.Running.StartedAt)
	}
}

func (ac *Table) setBalance(r *resources.Row, committed int64) {
	if r.Known && balanceOf(r) == committed {
		return
	}
	ac.tracker(r).MovedAt = ac.log.Position
	if r.Known {
		ac.resources.Change(r) // another program has made an entry
		ac.noteOtherWriter(r.Name)
		if committed < balanceOf(r) {
			ac.tracker(r).FellAt = ac.log.Position
		}
	}
	storeBalance(r, committed)
}

// MovedSince reports whether the log has learnt of an entry from outside, or of the balance itself, since a position.
func (ac *Table) MovedSince(account string, position uint64) bool {
	r := ac.resources.Get(account)
	return r != nil && ac.tracker(r).GetMovedAt() >= position
}

// credit adds a committed entry.
func (ac *Table) credit(r *resources.Row, delta int64) {
	k := ac.tracker(r)
	k.Uncommitted -= delta
	if k.Running != nil {
		k.Running.Committed += delta
	}
	if r.Known {
		storeBalance(r, balanceOf(r)+delta)
	}
}

// leastBalance is the least that the committed balance can be, going by the newest
// answer: every unanswered credit may be in that answer, and every unanswered debit may not.
//
// Other attempts may still be told the balance from an older answer, so that counts too. If it is 100,
// and a debit of 120 committed on a top-up that only the newest answer shows, they would read -20.
func (ac *Table) leastBalance(r *resources.Row) (least int64, ok bool) {
	k := ac.tracker(r)
	least = k.GetBalance() - k.GetUncommitted() - k.GetUnansweredCredits()
	if run := k.GetRunning(); run != nil {
		least = min(least, run.Committed-k.UnansweredCredits)
	}
	if r.Known {
		least = min(least, balanceOf(r))
	}
	return least, k.GetTrusted()
}
