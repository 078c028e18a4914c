package gateway

import (
	"testing"

	"sluice/internal/lab/knownbug"
)

// The ledger has a ceiling of 100, and the tool credit declares none. One workflow's charge is pending,
// another's credit takes the room that it has made, and the first then aborts.
func TestKnownLimitACreditCommitsOnAPendingDebitUnderAFalseMax(t *testing.T) {
	if knownbug.Open(t, "false-max") {
		return
	}
	onRig(t, "", func(r *rig) {
		r.ceiling = 100
		r.move("ann", 100)
		a, b := r.begin("a"), r.begin("b")
		a.call("charge", "ann", 80)
		credit := b.startCall("credit", "ann", 80)
		if credit.waits() {
			a.abort()
			credit.result()
			b.commit()
		} else {
			commit := b.startCommit()
			commit.waits()
			a.abort()
			t.Log("the credit's workflow:", commit.result())
		}
		r.want("refunds that the ledger has refused", len(r.parked()), 0)
	})
}
