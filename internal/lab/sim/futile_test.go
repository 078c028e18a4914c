package sim

import "testing"

// In this seed's plan, the configuration changes every 100 ms, and another program writes as often.
func TestRepairsThatAChangeOfConfigurationCausesAreNotCounted(t *testing.T) {
	var drawn plan
	runScenario(4097819534300, func(p *plan) { drawn = *p }, nil)
	if r := runScenario(4097819534306, func(p *plan) { *p = drawn }, nil); r.Failure != "" {
		t.Fatal(r.Failure)
	}
}

// In these seeds' plans, others' undone calls make reads stale, or the record memory is shorter than a refresh.
// Each plan is played with other dice too, since any change of behaviour can send one seed another way.
func TestPlansThatWereRepairedInVain(t *testing.T) {
	for _, seed := range []uint64{4097819512165, 4097819523276, 4097819534300, 4097819543333} {
		var drawn plan
		failure(t)(runScenario(seed, func(p *plan) { drawn = *p }, nil))
		if r := runScenario(seed+1, func(p *plan) { *p = drawn }, nil); r.Failure != "" {
			t.Errorf("the plan of seed %d with other dice: %s", seed, r.Failure)
		}
	}
}
