package sim

import "testing"

// bookingsBesideAnotherProgram has that program write a row during most deciding calls.
func bookingsBesideAnotherProgram(p *plan) {
	*p = calmPlan(2 * ms)
	p.Services["carrier"] = calmPlan(200 * ms).Services["carrier"]
	p.Workflows, p.Steps, p.Keys, p.Storm, p.Tools = 96, 3, 2, 8000*ms, []string{"get", "book", "restock"}
	p.Deciding = decidingPlan{Store: decidesInLane, Headroom: 1e9, Booking: true, Pinned: true, OtherEvery: 150 * ms}
}

func TestAPromiseThatOnlyReadsIsSerialBesideAnotherProgram(t *testing.T) {
	for dice := range uint64(20) {
		if r := runScenario(dice, bookingsBesideAnotherProgram, nil); r.Failure != "" {
			t.Fatalf("with the dice of seed %d: %s", dice, r.Failure)
		}
	}
}
