package figures

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sluice/internal/lab/history"
)

func TestARecoveryMustLastFiveSeconds(t *testing.T) {
	run := stalled(0, 0)
	run.loadEnd = at(20_000)
	run.commits = slices.Delete(run.commits, 8000, 11_000)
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

func TestCommitsBeforeTheStallAreNoRecovery(t *testing.T) {
	for name, stall := range map[string][2]int{
		"replies that were on their way, and a quick election": {10_002, 10_150},
		"a fault that is slow to be felt":                      {10_300, 10_900},
		"and one that is felt only after a second":             {11_100, 14_000},
	} {
		run := stalled(stall[0], stall[1])
		run.loadEnd = at(20_000)
		if got, want := run.recovery(at(10_000), at(10_000)), Millis(stall[1]-10_000); got != want {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

func TestRandomArrivalsAreNoStall(t *testing.T) {
	run, dice := stalled(0, 0), rand.New(rand.NewPCG(1, 1))
	run.loadEnd = at(20_000)
	for i := range run.commits {
		run.commits[i] = at(dice.IntN(20_000))
	}
	slices.Sort(run.commits)
	for fault := 5000; fault < 15_000; fault += 1000 {
		if got := run.recovery(at(fault), at(fault)); got > 250 {
			t.Errorf("a fault at %d ms that did no harm took %v", fault, got)
		}
	}
}

func TestTheReturnOfAllReplicasIsListedButIsNotTheSlowestRecovery(t *testing.T) {
	run := stalled(10_002, 14_600)
	for _, process := range []string{"replica-1", "replica-2", "replica-3"} {
		run.addRecovery(history.Fault{Do: "kill", Target: "replicas", Process: process, At: at(10_000), Undone: at(14_000)})
	}
	if want := []Recovery{{"kill", "all replicas", 10, 4600, 0}}; !slices.Equal(run.Recoveries, want) || run.SlowestRecovery != 0 {
		t.Errorf("got %v, of which the slowest is %v", run.Recoveries, run.SlowestRecovery)
	}
}

func TestWaitsAreNormalOnceTheyStayWithinTwiceTheEarlierP99(t *testing.T) {
	at := func(seconds int) history.Time { return history.Time(0).Add(time.Duration(seconds) * time.Second) }
	run := &tally{Report: &Report{manifest: history.Manifest{Faults: []history.Fault{{At: at(20), Undone: at(30)}}}}, loadEnd: at(60)}
	for second := range 60 {
		wait := Millis(10)
		if second >= 20 && second < 34 || second == 41 {
			wait = 21
		}
		run.arrivals = append(run.arrivals, arrival{at(second), wait})
	}
	if got := run.normalAfter(); got != 12_000 {
		t.Errorf("the waits were normal after %v ms", got)
	}
}
