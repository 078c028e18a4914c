package sim

import (
	"testing"
	"time"

	"sluice/internal/lab/knownbug"
)

// In this seed's plan, 24 workflows each need one resource to themselves, and a person takes up to 3 s over requests
// that expire after 1 s. The plan is played with other dice, and with so many that no change can make it pass by sending it another way.
func TestApprovalsInSeriesSettleThoughRequestsExpire(t *testing.T) {
	if knownbug.Open(t, "approvals-in-series") {
		return
	}
	var drawn plan
	runScenario(988493584132, func(p *plan) { drawn = *p }, nil)
	for dice := range uint64(200) {
		if r := runScenario(dice, func(p *plan) { *p = drawn }, nil); r.Failure != "" {
			t.Fatalf("with the dice of seed %d: %s", dice, r.Failure)
		}
	}
}

// Effects follow from a record that two rivals keep adding to. A workflow commits only if they happen to come out the same twice.
func TestARunThatIsOutrunFailsAndSaysSo(t *testing.T) {
	t.Parallel()
	p := calmPlan(2 * ms)
	p.Workflows, p.Steps, p.Rivals, p.Think, p.Tools = 4, 30, 2, 300*ms, []string{"get", "restock", "mail"}
	p.Approval = approvalPlan{Guarded: []string{"mail"}, Wait: time.Hour, Ponder: 500 * ms, MaxApprovals: 1000}
	for dice := range uint64(20) {
		if r := runScenario(dice, func(drawn *plan) { *drawn = p }, nil); r.Failure != "" {
			if r.OpenBug != outrunBug {
				t.Errorf("with the dice of seed %d: %s", dice, r.Failure)
			}
			return
		}
	}
	t.Error("no run was late")
}
