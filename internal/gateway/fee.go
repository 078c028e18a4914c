package gateway

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// An undo may keep its entry's fee. A repair that replaces an entry then changes the balance that it has just read:
//
//	run 2 reads 1000, and its debit has a fresh request id     the old debit is undone, which leaves 999
//	the read is stale, and run 3 reads 999                     its debit replaces that of run 2, which leaves 998
//
// So when that has happened once, the run's calls are undone before its repair, and the balances are read after that.

// undoBeforeRepair takes a stale seal, once the attempt has the fresh balances.
func (t *Attempt) undoBeforeRepair(ctx context.Context, seal *wire.Seal) error {
	if !t.gateway.atLevel(3) || !slices.ContainsFunc(seal.Records, t.mayBeStaleByOwnFee) {
		return nil
	}
	err := t.withdraw(ctx, nil, func(*wire.PendingCall) bool { return true })
	maps.DeleteFunc(t.bases, func(resource string, _ *base) bool { return slices.Contains(t.undoneAccounts, resource) })
	t.undoneAccounts, t.futileRepairs.lostFees = nil, true
	return err
}

func (t *Attempt) mayBeStaleByOwnFee(a *wire.Access) bool {
	fresh := t.bases[a.Base.Resource]
	return t.mayHaveLostAFee(a.Base.Resource) && record.Exact(a.Ops) && fresh != nil && !bytes.Equal(fresh.Value, a.Base.Value)
}

func (t *Attempt) mayHaveLostAFee(account string) bool {
	paysFee := func(c *Call) bool { return c.stands() && c.Op != nil && c.Resources[0] == account && c.Tool.HasFee() }
	return slices.Contains(t.undoneAccounts, account) && slices.ContainsFunc(t.calls, paysFee)
}

// noteUndo takes a pending call that took effect, and is about to be undone.
func (t *Attempt) noteUndo(p *wire.PendingCall) {
	if p.Account && !slices.Contains(t.undoneAccounts, p.Resources[0]) {
		t.undoneAccounts = append(t.undoneAccounts, p.Resources[0])
	}
}
