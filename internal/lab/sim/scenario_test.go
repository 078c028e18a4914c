package sim

import (
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/replica/core"
)

// A seed does not replay on new code, so each cause of late seeds has a scenario, which must settle on any dice.

// calmPlan has no faults and no tight limits.
func calmPlan(serviceLatency time.Duration) plan {
	p := plan{
		Replicas: 1, Gateways: 1, Workers: 2, Limits: core.DefaultLimits(),
		Claims: "lazy", Lease: 3000 * ms, RelayLease: 2000 * ms, Idle: 30000 * ms, Budget: 250 * ms, Queue: 3000 * ms,
		RecordMemory: 30000 * ms, MaxOpen: 1000, Services: map[string]servicePlan{},
		Keys: 1, Think: 5 * ms, Storm: 1000 * ms, FaultGap: time.Hour, Latency: ms, Disk: 5 * ms,
	}
	for _, name := range serviceNames {
		p.Services[name] = servicePlan{
			Dedupe: catalog.DedupeKey, RemembersRefusals: true, Concurrency: 1000, MaxBacklog: 1000,
			Latency: serviceLatency, KeyLifetime: time.Hour,
		}
	}
	return p
}

func playScenario(t *testing.T, fixed plan) {
	t.Parallel()
	play(t, seedsFrom(0, 5), func(p *plan) { *p = fixed })
}

// Somebody always waits for the one key, so every request for approval costs a run and its undoing.
// Each function does something else when it runs again, so a needless repair costs another request.
func TestApprovalsOnOneContestedKeySettle(t *testing.T) {
	p := calmPlan(100 * ms)
	p.Workflows, p.Steps, p.Fickle, p.Tools = 34, 7, 1, []string{"bump", "swap"}
	p.Approval = approvalPlan{Guarded: p.Tools, Wait: time.Second, Ponder: 3000 * ms, MaxApprovals: 1000}
	playScenario(t, p)
}

// Two rivals ask again as soon as they are answered, and would take every place that falls free.
func TestPatientCallersGetPastRivalsAtTheBoundOnApprovals(t *testing.T) {
	p := calmPlan(2 * ms)
	p.Workflows, p.Steps, p.Rivals, p.Think, p.Tools = 16, 7, 2, 300*ms, []string{"get", "restock"}
	p.Fickle, p.Disk = 1, ms
	p.Approval = approvalPlan{Guarded: []string{"restock"}, Wait: time.Hour, Ponder: 3000 * ms, MaxApprovals: 2}
	playScenario(t, p)
}

// A function hangs before its attempt has needed the log, and then the gateway that knows its deadline dies.
func TestASubmittedWorkflowThatHangsOutlivesItsGateway(t *testing.T) {
	p := calmPlan(2 * ms)
	p.Workflows, p.Steps, p.Tools, p.Hanging = 12, 2, []string{"price"}, 1
	p.Submitted = submittedPlan{Share: 1, Slots: 100}
	p.Storm, p.FaultGap, p.Faults = 4000*ms, 1000*ms, []string{"gateway is killed"}
	playScenario(t, p)
}

// Far more workflows use one record and one opaque resource than can take turns there. A full queue is to refuse them, and not keep them until their deadlines.
func TestACrowdIsRefusedBeforeItsDeadlines(t *testing.T) {
	p := calmPlan(2 * ms)
	p.Workflows, p.Steps, p.Think, p.Tools = 500, 4, 300*ms, []string{"get", "put", "swap"}
	p.Storm, p.Queue, p.Timeout = 4000*ms, 300*ms, 9000*ms // a tenth of the times in the outside check
	if late := play(t, seedsFrom(0, 1), func(drawn *plan) { *drawn = p }).Paths["aborted: DEADLINE"].Times; late > 0 {
		t.Errorf("with no fault, %d attempts have waited until their deadlines", late)
	}
}
