package accounts

import (
	"slices"

	"github.com/google/btree"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/resources"
)

// An account's service takes a debit at the call. So when an account runs dry, its last funds are held by attempts that
// may yet abort. Another debit can then be told neither yes, which the service refuses, nor no, which the committed
// balance contradicts. It waits in the account's queue until one of two things happens:
//
//   - The committed balance falls short of it, and it is told no.
//   - It is first in the queue, and enough has been freed. Its pending call is logged in the same step.
//
// A debit reads the balance before it joins, so that the whole queue can be told no in one step. One that still had
// to ask the service would come back after the credits that were waiting, and queue again. Only a debit that has
// already waited for something else joins as it is, because others may be waiting for the end of its turn.
//
// The queue is in the order in which the attempts opened, but a debit is urgent, and goes first, if others wait for
// funds that its attempt holds. Those that hold nothing might only take this account's funds and then need the other's.
//
// Thousands may wait, and thousands may hold funds. So, as in claims/sealqueue.go, a change to the account wakes only the
// debits that it lets go, and only the first in the queue need name a holder.

// debitQueue is an index of the waits for one account's funds.
type debitQueue struct {
	byAge  *btree.BTreeG[claims.Waiter]
	byNeed *btree.BTreeG[claims.Waiter] // only those that can be told no without asking the service
	wanted int64                        // the sum of all their amounts
}

func (q *debitQueue) first() claims.Waiter {
	first, _ := q.byAge.Min()
	return first
}

func ahead(a, b claims.Waiter) bool {
	if a.Wait.Urgent != b.Wait.Urgent {
		return a.Wait.Urgent
	}
	return a.Before(b)
}

// precedes reports whether the first debit in the queue goes before one of t's.
func (q *debitQueue) precedes(t *attempts.Attempt, urgent bool) bool {
	first := q.first()
	if first.Attempt != t && first.Wait.Urgent != urgent {
		return first.Wait.Urgent
	}
	return first.Attempt.Born < t.Born
}

func needier(a, b claims.Waiter) bool {
	return *a.Wait.Need > *b.Wait.Need || *a.Wait.Need == *b.Wait.Need && a.Before(b)
}

// Debited returns the account of a debit that has a lower bound, and the committed balance that would cover that
// debit. It returns nil for any other pending call, and if the balance is not known.
func (ac *Table) Debited(t *attempts.Attempt, logCall *wire.LogCall) (r *resources.Row, need int64) {
	p := logCall.PendingCall
	if !p.Account || p.Floor == nil || p.Delta >= 0 || p.Exclusive {
		return nil, 0
	}
	r = ac.resources.Get(p.Resources[0])
	if r == nil || !r.Known {
		return nil, 0
	}
	own, _ := entries(t, r)
	return r, *p.Floor - p.Delta - own
}

// RefuseDebit answers with the committed balance, if that does not cover a debit whose gateway has read it before.
// Any other debit goes to the service, which may have funds that the log has not heard of.
func (ac *Table) RefuseDebit(t *attempts.Attempt, logCall *wire.LogCall) *wire.Reply {
	if !logCall.Informed {
		return nil
	}
	r, need := ac.Debited(t, logCall)
	if r == nil || balanceOf(r) >= need {
		return nil
	}
	if !ac.mayUseBalance(t, r) {
		return &wire.Reply{Bases: []*wire.Base{ac.resources.AskService(r.Name)}}
	}
	if t.Repairs > 0 {
		// The credits that have waited for this no would otherwise make it stale again before the seal.
		ac.claims.ClaimAnswers(t, r.Name, []*wire.Op{{Kind: wire.Op_CHECK, Min: new(need), Refused: true}})
	}
	balance := ac.resources.Base(&wire.Base{Resource: logCall.PendingCall.Resources[0]})
	ac.Tell(t, balance)
	return &wire.Reply{Bases: []*wire.Base{balance}}
}

// QueueDebit returns what a debit must wait for in its account's queue.
//
// A debit that the service has not refused yet may pass the queue. If all waited, the funds would be spent by one batch
// of attempts at a time, and everybody would wait for the slowest of the batch. But newcomers that abort could then
// keep the funds from the queue for ever, and so could a stream of debits that are on their way to be refused. So they
// all join it once its first member is held up by nobody but newcomers. An attempt that has lost a deadlock over funds
// never passes, or it would take back the refund that it was aborted for, and close the same cycle again.
func (ac *Table) QueueDebit(t *attempts.Attempt, logCall *wire.LogCall, waited bool) *claims.Blocker {
	r, need := ac.Debited(t, logCall)
	if r == nil {
		return nil
	}
	// An attempt that another waits for could be part of a deadlock, so it names a holder and does not follow.
	q := ac.debits[r.Name]
	urgent := ac.contended(t) != ""
	behind := q != nil && q.precedes(t, urgent) && !ac.claims.Awaited(t)
	lostFunds := q != nil && t.Since != 0 && t.Contested == "" // the loser of any other deadlock waits for its turn
	newcomer := !logCall.Informed && !waited && !lostFunds
	if newcomer && !(behind && ac.overtaken(q.first())) || !behind && !ac.crowded(t, r, need) {
		return nil
	}
	if ac.giveWay(t, r.Name) {
		return &claims.Blocker{Resource: r.Name} // it has aborted
	}
	ac.claims.TakeTimestamp(t)
	o := &claims.Blocker{Resource: r.Name, Need: new(need), Behind: behind, Urgent: urgent}
	if !behind {
		debit := func(c *attempts.Call) bool { return c.Delta < 0 }
		o.Holder, o.Holders = ac.attempts.OldestOn(r, t, debit), ac.attempts.AllOn(r, t, debit)
	}
	return o
}

// overtaken reports whether the debit that another waits for was made after the waiter took its timestamp.
func (ac *Table) overtaken(debit claims.Waiter) bool {
	holder := ac.attempts.BornAt(debit.Wait.Holder)
	return holder != nil && !slices.ContainsFunc(holder.PendingCalls, func(p *attempts.Call) bool {
		return p.Delta < 0 && p.Resources[0] == debit.Wait.Resource && p.Effect < debit.Attempt.Timestamp
	})
}

// StuckQueue returns the length of the queue that a newcomer would join, if that may never drain, and otherwise 0.
// That happens when the account has a little left, and every attempt that gets it aborts: all the others can then
// only take it in turn.
func (ac *Table) StuckQueue(t *attempts.Attempt, logCall *wire.LogCall) uint64 {
	if len(ac.debits) == 0 {
		return 0
	}
	r, _ := ac.Debited(t, logCall)
	if r == nil || ac.debits[r.Name] == nil || t.Repairs > 0 || logCall.Informed {
		return 0
	}
	q := ac.debits[r.Name]
	first := q.first()
	if q.wanted <= balanceOf(r) || ac.log.ClockUs-first.Wait.SinceUs < ac.log.Settings.IdleUs/2 || !ac.overtaken(first) {
		return 0
	}
	return uint64(q.byAge.Len())
}

// crowded reports whether the committed balance covers a debit, but not after the debits of other attempts.
func (ac *Table) crowded(t *attempts.Attempt, r *resources.Row, need int64) bool {
	return balanceOf(r) >= need && ac.spare(t, r) < need
}

// spare is the committed balance, less the debits of other attempts that are pending or being compensated.
func (ac *Table) spare(t *attempts.Attempt, r *resources.Row) int64 {
	_, ownDebits := entries(t, r)
	k := ac.tracker(r)
	return balanceOf(r) + k.GetPendingDebits() - ownDebits + k.GetOwedDebits()
}

// Prolonged returns the attempt that a credit must wait for, if the credit is too small to empty its account's queue.
// With a trickle of top-ups, each held for a while by the attempt that spends it, the committed balance would never
// fall short. Nobody could be told no, and the queue would grow without end.
//
// A credit waits only for attempts that opened before it was sealed, so it is not starved. And a seal whose own debits
// are being waited for shortens a queue, so it goes on.
func (ac *Table) Prolonged(t *attempts.Attempt, a *wire.Access) *attempts.Attempt {
	q := ac.debits[a.Base.Resource]
	if q == nil || q.first().Attempt == t || q.first().Attempt.Born > t.Timestamp {
		return nil
	}
	r := ac.resources.Get(a.Base.Resource)
	credit, _ := entries(t, r)
	if credit <= 0 || ac.spare(t, r)+credit >= q.wanted || ac.contended(t) != "" {
		return nil
	}
	return q.first().Attempt
}

// ReleaseCredits follows the end of a wait, which may have been first in an account's queue.
func (ac *Table) ReleaseCredits(t *attempts.Attempt, w *wire.Wait) {
	if w.Command.GetLogCall().GetPendingCall().GetAccount() {
		ac.claims.WakeWaitersFor(t)
	}
}

// contended returns the last by name of the accounts with a queue on which an attempt has a pending debit, or "".
func (ac *Table) contended(t *attempts.Attempt) (account string) {
	if len(ac.debits) == 0 {
		return ""
	}
	for _, p := range t.PendingCalls {
		if p.Account && p.Delta < 0 && ac.debits[p.Resources[0]] != nil {
			account = max(account, p.Resources[0])
		}
	}
	return account
}

// giveWay aborts an attempt that would wait for one dry account while it holds funds of another, unless it takes the
// two in the order of their names. When two accounts run dry together, hundreds of attempts hold the one and need the
// other. To find those deadlocks takes a holder at a time, and both sides abort each other before the refunds arrive.
// The next attempt of the id may wait in either order, and keeps its age, so it wins in the end.
func (ac *Table) giveWay(t *attempts.Attempt, account string) bool {
	held := ac.contended(t)
	if held <= account || t.Since != 0 {
		return false
	}
	ac.owner.Abort(t, api.Errorf(api.Error_DEADLOCK, "workflow %q would wait for %s while others wait for its funds in %s",
		t.Id.Workflow, account, held), &wire.RetryState{Since: t.Seniority()})
	return true
}

// Enqueue follows that of package claims, and puts a wait for funds in its account's queue.
func (ac *Table) Enqueue(t *attempts.Attempt, w *wire.Wait) {
	if w.Need == nil {
		return
	}
	if ac.debits[w.Resource] == nil {
		ac.debits[w.Resource] = &debitQueue{byAge: btree.NewG(16, ahead), byNeed: btree.NewG(16, needier)}
	}
	q := ac.debits[w.Resource]
	q.byAge.ReplaceOrInsert(claims.Waiter{Attempt: t, Wait: w})
	if w.Command.GetLogCall().Informed {
		q.byNeed.ReplaceOrInsert(claims.Waiter{Attempt: t, Wait: w})
	}
	q.wanted -= w.Command.GetLogCall().PendingCall.Delta
}

// Dequeue comes before that of package claims.
func (ac *Table) Dequeue(t *attempts.Attempt, w *wire.Wait) {
	if w.Need == nil {
		return
	}
	q := ac.debits[w.Resource]
	q.byAge.Delete(claims.Waiter{Attempt: t, Wait: w})
	q.byNeed.Delete(claims.Waiter{Attempt: t, Wait: w})
	q.wanted += w.Command.GetLogCall().PendingCall.Delta
	if q.byAge.Len() == 0 {
		delete(ac.debits, w.Resource)
	}
	ac.MarkDirty(w.Resource)
}

// MarkDirty notes that an account's queue, if it has one, may be able to move.
func (ac *Table) MarkDirty(account string) {
	if len(ac.debits) > 0 && ac.debits[account] != nil && !slices.Contains(ac.dirty, account) {
		ac.dirty = append(ac.dirty, account)
	}
}

func (ac *Table) movable(account string) *attempts.Attempt {
	q, r := ac.debits[account], ac.resources.Get(account)
	if q == nil {
		return nil
	}
	first := q.first()
	neediest, informed := q.byNeed.Min()
	switch {
	case r == nil || !r.Known || r.External:
		return first.Attempt
	case informed && *neediest.Wait.Need > balanceOf(r):
		return neediest.Attempt
	case first.Wait.Behind || !ac.crowded(first.Attempt, r, *first.Wait.Need):
		return first.Attempt
	}
	return nil
}

// NextDebit returns an attempt whose waiting debit can move, or nil. It must go before all other attempts, so that
// every debit that the committed balance does not cover is told so before a credit that has waited commits.
func (ac *Table) NextDebit() *attempts.Attempt {
	for len(ac.dirty) > 0 {
		account := ac.dirty[0]
		ac.dirty = ac.dirty[1:]
		if t := ac.movable(account); t != nil {
			return t
		}
	}
	return nil
}

// FirstInQueue returns the attempt at the head of an account's queue, which must not be empty.
func (ac *Table) FirstInQueue(account string) *attempts.Attempt {
	return ac.debits[account].first().Attempt
}
