package sim

import "testing"

// In this seed's plan, the configuration changes every 100 ms, and another program writes as often.
func TestRepairsThatAChangeOfConfigurationCausesAreNotCounted(t *testing.T) {
	t.Parallel()
	play(t, []uint64{4097819534306}, planOf(4097819534300))
}

// In these seeds' plans, others' undone calls make reads stale, or the record memory is shorter than a refresh.
// Each plan is played with other dice too, since any change of behaviour can send one seed another way.
func TestPlansThatWereRepairedInVain(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4097819512165, 4097819523276, 4097819534300, 4097819543333} {
		play(t, []uint64{seed}, nil)
		play(t, []uint64{seed + 1}, planOf(seed))
	}
}
