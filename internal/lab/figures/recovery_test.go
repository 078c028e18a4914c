package figures

import (
	"slices"
	"testing"

	"sluice/internal/lab/history"
)

func TestARecoveryMustLastFiveSeconds(t *testing.T) {
	run := stalled(0, 0)
	run.loadEnd = at(20_000)
	run.commits = slices.Delete(run.commits, 8000, 11_000)
	// The quarter of a second from 10,975 would do, but its first commit is at 11,000.
	if got := run.recovery(at(6000), at(6000)); got != 5000 {
		t.Errorf("got %v", got)
	}
}

func TestWhatEachFaultRecoversFrom(t *testing.T) {
	run := stalled(10_000, 14_000)
	for _, f := range []history.Fault{
		{Do: "failover", Target: "ledger", Process: "ledger"},
		{Do: "outage", Target: "ledger", Process: "ledger"},
		{Do: "kill", Target: "leader", Process: "replica-1", InZone: true},
		{Do: "kill", Target: "gateway", Process: "gateway-1", InZone: true},
	} {
		f.At, f.Undone = at(10_000), at(13_000)
		run.addRecovery(f)
	}
	want := []Recovery{{"failover", "ledger", 10, 1000, 0}, {"kill", "a zone", 10, 4000, 0}}
	if !slices.Equal(run.Recoveries, want) {
		t.Errorf("got %v, want %v", run.Recoveries, want)
	}
}

func TestCalmAndSettledWaits(t *testing.T) {
	run := stalled(0, 0)
	starve := history.Fault{Do: "starve", Target: "gateway", At: at(2000), Undone: at(9000)}
	run.manifest.Faults = []history.Fault{starve}
	for _, w := range [][3]int{{0, 1999, 1}, {0, 2001, 900}, {6999, 8000, 800}, {7000, 8000, 70}, {9000, 9500, 600}, {18_999, 20_000, 500}, {19_001, 20_000, 2}} {
		run.addWait(at(w[0]), at(w[1]), Millis(w[2]))
	}
	run.addRecovery(starve)
	if run.WorstSettledWait != 70 || !slices.Equal(run.calmWaits, []Millis{1, 2}) {
		t.Errorf("settled %v, calm %v", run.WorstSettledWait, run.calmWaits)
	}
}
