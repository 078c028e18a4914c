package gateway

import (
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
)

// repairedDecliner has read a decider's record and made a call on an account, has declined, and has repeated both in a repair.
func repairedDecliner(r *rig, tool string, n int) *agent {
	r.gateway.Catalog().Services["company"].Decides = true
	r.items["hot"] = record.Integer(0)
	r.move("ann", 10)
	a := r.begin("a")
	a.call("get", "hot", 0)
	a.call(tool, "ann", n)
	r.items["hot"] = record.Integer(1)
	r.verdict = &wire.Verdict{Kind: wire.Verdict_STALE, Step: 1, Rows: []*wire.Row{{Resource: "item/hot", Value: r.items["hot"]}}}
	r.want("the first decline", a.decline(), "REPAIR")
	a.call("get", "hot", 0)
	a.call(tool, "ann", n)
	r.verdict = &wire.Verdict{Kind: wire.Verdict_ACCEPTED}
	return a
}

func TestADeclineKeepsNoClaimOnARecordWhileItsLedgerAnswers(t *testing.T) {
	for tool, n := range map[string]int{"charge": 5, "covers": 50, "balance": 0} {
		onRig(t, "", func(r *rig) {
			a := repairedDecliner(r, tool, n)
			ledger := make(chan struct{})
			r.slow["load ann"] = ledger
			declining := a.startEnd(&api.CommitRequest{Decline: "no"})
			r.want("the decline waits for the ledger", declining.waits(), true)
			b := r.begin("b")
			b.call("put", "hot", 2)
			writing := b.startCommit()
			waits := writing.waits()
			close(ledger)
			r.want("the write waits for the ledger", waits, false)
			r.want("the write", writing.result(), "COMMITTED")
			r.want("the decline", declining.result(), "ABORTED REQUESTED")
		})
	}
}

func TestADeclineThatItsDeciderAcceptsIsRepairedIfItsBalanceHasChanged(t *testing.T) {
	for tool, n := range map[string]int{"charge": 50, "covers": 50, "balance": 0} {
		onRig(t, "", func(r *rig) {
			a := repairedDecliner(r, tool, n)
			r.move("ann", 100)
			r.want("the second decline", a.decline(), "REPAIR")
			a.call("get", "hot", 0)
			a.call(tool, "ann", n)
			r.want("the third decline", a.decline(), "ABORTED REQUESTED")
		})
	}
}
