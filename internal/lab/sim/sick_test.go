package sim

import (
	"testing"
	"time"
)

var reactionsToSickness = []string{"replica: handed over for being sick", "gateway: said that it was sick", "worker: left a slow gateway"}

func TestSeedsWithSickNodes(t *testing.T) {
	t.Parallel()
	play(t, seedsFrom(FirstSeedWithSickNodes, 24), nil)
}

// Few seeds have several gateways, one of which is slow for long enough while it has workers. This plan does on any dice.
func TestWorkLeavesSickNodes(t *testing.T) {
	t.Parallel()
	p := calmPlan(2 * ms)
	p.Replicas, p.Gateways, p.Workers, p.Pings, p.FaultGap = 3, 2, 3, true, 8*time.Second
	p.Workflows, p.Steps, p.Tools, p.Storm = 24, 2, []string{"get", "restock"}, 30*time.Second
	for fault, reactions := range map[string][]string{
		"node is starved": reactionsToSickness, "node's packets are late": reactionsToSickness,
		"replica is hidden from the gateways": reactionsToSickness[:1],
	} {
		t.Run(fault, func(t *testing.T) {
			p.Faults = []string{fault}
			play(t, seedsFrom(0, 5), func(drawn *plan) { *drawn = p }).mustReach(t, reactions...)
		})
	}
}

func TestNothingMovesWhileAllNodesAreEquallySlow(t *testing.T) {
	t.Parallel()
	p := calmPlan(2 * ms)
	p.Replicas, p.Gateways, p.Pings, p.Latency, p.Disk, p.Stragglers = 3, 3, true, 60*ms, 100*ms, 0.002
	p.Workflows, p.Steps, p.Tools, p.Storm = 12, 2, []string{"get", "restock"}, 20*time.Second
	summary := play(t, seedsFrom(0, 5), func(drawn *plan) { *drawn = p })
	for _, reaction := range reactionsToSickness {
		if times := summary.Paths[reaction].Times; times > 0 {
			t.Errorf("%s, %d times", reaction, times)
		}
	}
}
