package accounts

import (
	"math"
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/attempts"
	"sluice/internal/txn/claims"
	"sluice/internal/txn/resources"
)

// amountOf is what an undo adds to the service's balance.
func amountOf(e *wire.Effect) int64 { return -e.Links.Delta }

// Undoing notes that an entry's undo is about to enter the outbox.
func (ac *Table) Undoing(c *attempts.Call, undo *wire.Effect) {
	if c.Delta < 0 {
		k := ac.tracker(c.Row(0))
		k.OwedDebits += c.Delta
		k.Refunds = append(k.Refunds, undo.Id)
	}
}

// UndoSent notes that an entry's undo is being given to a relay.
func (ac *Table) UndoSent(e *wire.Effect) {
	r := ac.resources.Get(e.Links.Resources[0])
	if e.Links.SentAt == 0 {
		e.Links.SentAt = ac.sent(r, amountOf(e))
	}
	e.Links.BalanceWhenSent, e.Links.VersionWhenSent = ac.tracker(r).Balance, ac.tracker(r).Version
}

// UndoAnswered takes the result of an entry's undo.
func (ac *Table) UndoAnswered(e *wire.Effect, r *resources.Row, result *wire.Result) {
	k := ac.tracker(r)
	k.Refunds = slices.DeleteFunc(k.Refunds, func(id uint64) bool { return id == e.Id })
	if e.Links.Reissued {
		k.ReissuedUndos--
	}
	if result.Kind != wire.Result_DONE && !e.Links.Noop {
		ac.credit(r, e.Links.Delta) // an operator gave the undo up, so the entry stays in the service
	}
	if e.Links.SentAt == 0 { // as the undo of a refused entry never is
		e.Links.SentAt = ac.sent(r, amountOf(e))
	}
	ac.answered(r, request{amountOf(e), e.Links.SentAt, result.Kind == wire.Result_DONE && !e.Links.Noop}, result)
	k.OwedDebits -= min(0, e.Links.Delta)
}

// Revive takes an effect as it is parked, before anybody can have seen it. If that is an entry's undo
// that can be made after all, it has the undo made again, and reports that it did.
func (ac *Table) Revive(e *wire.Effect) bool { return ac.reissueUndo(e) || ac.retryIfRoom(e) }

// reissueUndo deals with a service that refuses to take a credit back, because pending debits have spent it.
// It reports false if that is not the reason, and the undo needs an operator.
//
// Those debits spent money that was never committed. Their attempts abort, the youngest first, until their refunds
// are enough. The undo is then made again behind the refunds. The undos that followed it go at once, because
// one of them may be a refund that another credit's undo needs.
func (ac *Table) reissueUndo(e *wire.Effect) bool {
	if !e.Undo || !e.Links.Account || e.Links.Delta <= 0 {
		return false
	}
	r, refusal := ac.resources.Get(e.Links.Resources[0]), e.Parked
	k := ac.tracker(r)
	if refusal.Kind != wire.Result_REFUSED || k.Floor == nil || r.External {
		return false
	}
	forWantOfFunds := refusal.Balance == nil || *refusal.Balance-e.Links.Delta < *k.Floor // as far as is known
	spentOutside := r.Known && balanceOf(r) < *k.Floor
	mayChange := k.PendingDebits < 0 || k.OwedDebits < 0 || r.Changed > e.Links.SentAt
	if !forWantOfFunds || spentOutside || !mayChange {
		return false
	}
	if !refundsFit(k, refusal) {
		return false // A refund would be parked, and this undo would stay behind it even when there was room.
	}
	again := ac.owner.NewEffect(e.Workflow, e.Service)
	again.Undo, again.Payload, again.References, again.ConfigurationVersion = true, e.Payload, e.References, e.ConfigurationVersion
	again.Links.Attempt, again.Links.Account, again.Links.Delta, again.Links.Reissued = e.Links.Attempt, true, e.Links.Delta, true
	again.Detailed = e.Detailed
	ac.owner.CountUndo(again)
	ac.resources.Owe(again, r)
	k.ReissuedUndos++
	if t := ac.attempts.BornAt(e.Links.Attempt); t != nil {
		t.Edit()
		t.Undoing++
	}
	e.Links.Noop = true
	ac.outbox.Settle(e.Id, refusal)
	short := *k.Floor + again.Links.Delta - k.Balance
	if short <= 0 && refusal.Balance == nil {
		short = math.MaxInt64 // No answer shows how much is missing. With every debit refunded, another refusal is parked.
	}
	ac.refundDebits(r, short)
	ac.outbox.Add(again, 0, k.Refunds...)
	return true
}

// refundDebits takes pending debits off an account until the refunds that it is owed reach an amount.
func (ac *Table) refundDebits(r *resources.Row, amount int64) {
	for _, t := range ac.attempts.YoungestFirstOn(r) {
		switch _, debits := entries(t, r); {
		case -ac.tracker(r).OwedDebits >= amount:
			return
		case debits == 0, t.HasIntent: // the committed balance covers an intent's debits
		case ac.owner.Yield(t):
		default:
			ac.owner.Abort(t, api.Errorf(api.Error_SERVICE_FAILED, "workflow %q debited %s against a credit that has been withdrawn", t.Id.Workflow, r.Name), nil)
		}
	}
}

// MarkParked notes a parked call or undo on every account whose entry or undo it is, or holds up.
func (ac *Table) MarkParked(parked *wire.Effect) {
	if parked.Links.Attempt == 0 {
		return
	}
	seen := map[uint64]bool{}
	for ids := []uint64{parked.Id}; len(ids) > 0; ids = ids[1:] {
		e := ac.outbox.Edit(ids[0])
		if e == nil || seen[e.Id] {
			continue
		}
		seen[e.Id], ids = true, append(ids, e.Links.Followers...)
		if e.Links.Account {
			r := ac.resources.Get(e.Links.Resources[0])
			over := func(id uint64) bool { return id == parked.Id || ac.outbox.Parked(id) == nil }
			ac.tracker(r).Parked = append(slices.DeleteFunc(ac.tracker(r).Parked, over), parked.Id)
			ac.wakeReaders(ac.tracker(r))
			ac.resources.NoteFreed(r)
		}
	}
}

// NeedsOperator says why a wait for an account's service would last until an operator acts, or returns nil.
func (ac *Table) NeedsOperator(id *wire.Attempt, o *claims.Blocker) *api.Error {
	if o.Holder != nil || o.InServiceQueue || o.Behind {
		return nil
	}
	r := ac.resources.Get(o.Resource)
	if r == nil {
		return nil
	}
	for _, effect := range ac.tracker(r).GetParked() {
		e := ac.outbox.Parked(effect)
		if e != nil && (!o.ForAnswers || e.Links.Account && e.Links.Resources[0] == r.Name) {
			reason := api.Errorf(api.Error_SERVICE_FAILED, "%s cannot be settled until an operator resolves parked effect %d", r.Name, effect)
			reason.Retryable = ac.log.OutwaitsOperator(id)
			return reason
		}
	}
	return nil
}
