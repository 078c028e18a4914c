package health

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestVerdicts(t *testing.T) {
	type spell struct {
		lasts, own, others time.Duration
		then               State
	}
	for name, spells := range map[string][]spell{
		"a little further away": {{time.Minute, 25 * ms, ms, Well}},
		"all are loaded":        {{time.Minute, 400 * ms, 100 * ms, Well}},
		"short stalls":          {{900 * ms, time.Second, ms, Suspect}, {100 * ms, ms, ms, Well}, {900 * ms, time.Second, ms, Suspect}},
		"a lucky moment":        {{500 * ms, 50 * ms, ms, Suspect}, {400 * ms, 20 * ms, ms, Suspect}, {200 * ms, 50 * ms, ms, Slow}},
		"its work makes it sick again": {
			{2100 * ms, 50 * ms, ms, Sick}, {9 * time.Second, ms, ms, Well}, {2100 * ms, 50 * ms, ms, Sick}, {14 * time.Second, ms, ms, Sick},
			{2 * time.Minute, ms, ms, Well}, {2100 * ms, 50 * ms, ms, Sick}, {5 * time.Second, ms, ms, Well},
		},
		"shedding some helps":    {{1500 * ms, 50 * ms, ms, Slow}, {100 * ms, ms, ms, Well}},
		"a fault comes and goes": {{2100 * ms, 50 * ms, ms, Sick}, {4000 * ms, ms, ms, Sick}, {100 * ms, 50 * ms, ms, Sick}, {4000 * ms, ms, ms, Sick}, {1100 * ms, ms, ms, Well}},
	} {
		var v Verdict
		var now time.Duration
		for i, s := range spells {
			for end := now + s.lasts; now < end; now += PingEvery {
				v.Observe(now, s.own, s.others)
			}
			if got := v.State(now); got != s.then {
				t.Errorf("%s: after spell %d it is %d, want %d", name, i, got, s.then)
			}
		}
	}
}

func TestAtMostHalfOfTheGatewaysAreWorseThanTheReach(t *testing.T) {
	var g Gateways
	g.Hear(0, 9, Ping{Local: true})
	for i, want := range []Reach{{1, 0, ms}, {2, 0, ms}, {3, 0, 200 * ms}} {
		g.Hear(0, uint64(i), Ping{Delay: []time.Duration{ms, 200 * ms, 300 * ms}[i]})
		if got := g.Reach(0); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	if silent, gone := g.Reach(950*ms), g.Reach(2*time.Second); silent != (Reach{3, 0, 800 * ms}) || gone != (Reach{}) {
		t.Errorf("without pings it is %v, and then %v", silent, gone)
	}
}

func TestProbationEndsWhenTheGatewayIsNeeded(t *testing.T) {
	for all, want := range map[Reach]State{{2, 1, 200 * ms}: Sick, {2, 2, ms}: Sick, {2, 2, 200 * ms}: Well, {1, 1, 200 * ms}: Well} {
		v := Verdict{state: Sick, probation: time.Minute, returns: time.Minute}
		if v.JudgeGateway(0, Ping{Delay: 200 * ms}, all); v.State(0) != want {
			t.Errorf("among %+v it is %d, want %d", all, v.State(0), want)
		}
	}
}
