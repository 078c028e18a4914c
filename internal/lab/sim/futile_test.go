package sim

import (
	"testing"

	"sluice/internal/lab/knownbug"
)

// In this seed's plan, the configuration changes every 100 ms, and another program writes as often.
// Any change of behaviour can send the dice another way, so the test may pass while the bug is open.
func TestRepairsThatAChangeOfConfigurationCausesAreNotCounted(t *testing.T) {
	if knownbug.Sometimes(t, "repairs-wrongly-counted") {
		return
	}
	var drawn plan
	runScenario(4097819534300, func(p *plan) { drawn = *p }, nil)
	if r := runScenario(4097819534306, func(p *plan) { *p = drawn }, nil); r.Failure != "" {
		t.Fatal(r.Failure)
	}
}
