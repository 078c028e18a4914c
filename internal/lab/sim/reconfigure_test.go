package sim

import "testing"

// In this seed's plan there is no fault, but changes of configuration come about as fast as the log can take them.
func TestChangesOfConfigurationCostNoWorkerItsLease(t *testing.T) {
	t.Parallel()
	var drawn plan
	failure(t)(runScenario(4551643131188, func(p *plan) { drawn = *p }, nil))
	drawn.ReconfigureEvery /= 2
	if r := runScenario(1, func(p *plan) { *p = drawn }, nil); r.Failure != "" {
		t.Errorf("at twice the rate: %s", r.Failure)
	}
}
