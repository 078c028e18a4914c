package admission

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

func TestAnOverloadIsRefusedAndEndsWithItsCause(t *testing.T) {
	for name, c := range map[string]struct {
		times  float64
		adjust func(*model)
		worst  time.Duration // of any probe, the first wave included
	}{
		"twice the capacity": {2, func(*model) {}, 350 * ms},
		"five times":         {5, func(*model) {}, 750 * ms},
		"short workflows":    {2, func(m *model) { m.pause = 5 * ms }, 350 * ms},
		"one busy leader":    {2, func(m *model) { m.gateways = 4 }, 350 * ms},
		"far from the leader": {2, func(m *model) {
			m.extra = func(time.Duration) time.Duration { return 60 * ms }
		}, 500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(surge(c.times, 15*second, 55*second))
			m.maxWait, m.length = 10*second, 90*second
			c.adjust(m)
			m.run(1)
			if before := m.over(0, 15); before.refusals > 0 {
				t.Errorf("%d refusals before the overload", before.refusals)
			}
			if share := m.share(25, 55); share < 0.9 {
				t.Errorf("committed %.2f of the capacity", share)
			}
			if delay := m.over(0, 90).delay; delay > c.worst {
				t.Errorf("a trip took %v", delay)
			}
			if after := m.over(60, 90); after.newcomersRefused > 0 {
				t.Errorf("%d newcomers were refused over 5 s after the overload", after.newcomersRefused)
			}
			if slices.ContainsFunc(m.controllers, func(d Controller) bool { return d.Limit() != 0 }) {
				t.Error("a limit was never lifted")
			}
		})
	}
}

func TestWorkflowsOfAMinuteAreSteeredToo(t *testing.T) {
	t.Parallel()
	m := newModel(surge(2, 60*second, 400*second))
	m.capacity, m.pause, m.length, m.maxWait = 200, 5*second, 400*second, 10*second
	m.run(1)
	if share, delay := m.share(150, 400), m.over(0, 400).delay; share < 0.9 || delay > second {
		t.Errorf("committed %.2f of the capacity, and a trip took %v", share, delay)
	}
}

func TestPatientRetriesCrowdOutNoNewcomer(t *testing.T) {
	t.Parallel()
	m := newModel(surge(2, 10*second, 50*second))
	m.length = 80 * second
	m.run(1)
	if after := m.over(55, 80); after.refusals == 0 || after.newcomersRefused > 0 {
		t.Errorf("of %d refusals after the overload, %d were of newcomers", after.refusals, after.newcomersRefused)
	}
}

func TestAClusterThatIsJustTooSmallKeepsNobodyOutForLong(t *testing.T) {
	t.Parallel()
	m := newModel(surge(1.1, 15*second, 55*second))
	m.run(1)
	if all := m.over(0, 100); all.refusals == 0 || all.kept > 20*second {
		t.Errorf("there were %d refusals, and one workflow was kept out for %v", all.refusals, all.kept)
	}
}

func TestRetriesAloneFillTheCapacity(t *testing.T) {
	t.Parallel()
	m := newModel(func(now time.Duration) float64 {
		if now < 10*second {
			return 6
		}
		return 0.001
	})
	m.length = 50 * second
	m.run(1)
	if share := m.share(25, 50); share < 0.9 {
		t.Errorf("committed %.2f of the capacity", share)
	}
}

func TestAStallDoesNotGraceASurge(t *testing.T) {
	t.Parallel()
	m := newModel(surge(3, 20*second, 40*second))
	m.length, m.stalled = 30*second, between(20*second, 22*second)
	m.run(1)
	if m.over(22, 25).refusals == 0 {
		t.Error("nothing was refused in the 3 s after it")
	}
}

func TestNothingIsRefusedWithoutAnOverload(t *testing.T) {
	for name, adjust := range map[string]func(*model){
		"nearly full":       func(m *model) { m.offered = steady(0.9) },
		"an election":       func(m *model) { m.stalled = between(20*second, 21500*ms) },
		"all replicas down": func(m *model) { m.stalled = between(20*second, 28*second) },
		"collections":       func(m *model) { m.stalled = func(now time.Duration) bool { return now%(2*second) > 1800*ms } },
		"a long collection": func(m *model) { // in which the server has a tenth of its time
			m.stalled = func(now time.Duration) bool { return between(20*second, 20600*ms)(now) && now%(10*ms) != 0 }
		},
		"a busy host": func(m *model) {
			m.extra = func(now time.Duration) time.Duration {
				if now > 20*second && now%(10*second) > 9*second { // sooner, the start of the load is itself a surge
					return 200 * ms
				}
				return 2 * ms
			}
		},
		"a pause of a second": func(m *model) { m.offered, m.stalled = steady(0.8), between(20*second, 21*second) },
		"a sudden delay":      func(m *model) { m.extra = from(20*second, func(time.Duration) time.Duration { return 200 * ms }) },
		"a crowded host":      func(m *model) { m.extra = from(20*second, m.jitter(40*ms)) },
		"a slow service":      func(m *model) { m.offered, m.held = steady(0.2), between(20*second, 30*second) },
		"a long way":          func(m *model) { m.extra = func(time.Duration) time.Duration { return 150 * ms } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(steady(0.6))
			m.length = 50 * second
			adjust(m)
			m.run(1)
			if all := m.over(0, 50); all.refusals > 0 || all.queued > 0 {
				t.Errorf("%d refusals, and %d Begins waited", all.refusals, all.queued)
			}
		})
	}
}

func TestADelayThatRefusalsDoNotShortenIsAccepted(t *testing.T) {
	t.Parallel()
	m := newModel(steady(0.5))
	m.length = 70 * second
	m.extra = func(now time.Duration) time.Duration {
		if now < 20*second {
			return 2 * ms
		}
		return 100*ms + time.Duration(m.random.IntN(40))*ms // the disk has turned slow
	}
	m.run(1)
	if late := m.over(40, 70); late.refusals > 0 {
		t.Errorf("%d refusals, 20 s on", late.refusals)
	}
}

// The longer a queue, the fewer probes come back to tell of it.
func TestALossOfCapacityIsRefusedBeforeItsProbesReturn(t *testing.T) {
	for _, left := range []time.Duration{5, 20, 50} {
		t.Run("one part in "+strconv.Itoa(int(left)), func(t *testing.T) {
			t.Parallel()
			m := newModel(steady(0.6))
			m.pause, m.length = 5*ms, 25*second
			m.stalled = func(now time.Duration) bool { return now > 20*second && now%(left*ms) != 0 }
			m.run(1)
			if m.over(20, 22).refusals == 0 {
				t.Errorf("nothing was refused in 2 s, and %d in 5 s", m.over(20, 25).refusals)
			}
		})
	}
}

// These delays are from a real gateway whose link was narrowed. The next probe took 5.7 s.
func TestAQueueThatGrowsFromTheFirstProbeIsNoStall(t *testing.T) {
	for _, first := range []time.Duration{63 * ms, 6 * ms} { // after the second, 499 ms comes all at once
		d, now, open := new(Controller), time.Duration(0), 16
		delays := append(slices.Repeat([]time.Duration{6 * ms}, 100), first, 499*ms, 1053*ms, 1592*ms)
		refusals := 0
		for _, delay := range delays {
			for answered := now + 50*ms + delay; now < answered; now += 5 * ms {
				if now%TickEvery < 5*ms {
					d.Tick(now, open)
				}
				d.Begin(now, now.String(), func(hint time.Duration) {
					if hint != 0 {
						refusals++
					} else if delay > 6*ms {
						open++ // no more attempts end
					}
				})
			}
			d.Observe(now, delay)
		}
		if refusals == 0 || open > 400 {
			t.Errorf("after a probe of %v, %d were refused and %d are open", first, refusals, open)
		}
	}
}

func TestPatientCallersGetInInTheOrderInWhichTheyCame(t *testing.T) {
	t.Parallel()
	m := newModel(surge(2, 10*second, 50*second))
	m.length = 140 * second
	m.run(1)
	var latest, overtaken time.Duration // the latest arrival to get in, and by how much it came after one still out
	for _, a := range m.admissions {
		if a.admitted > 50*second && !a.wasRefused {
			continue // once the overload is over, new workflows pass its backlog
		}
		latest = max(latest, a.arrived)
		overtaken = max(overtaken, latest-a.arrived)
	}
	if kept := m.over(0, 140).kept; kept < 30*second || overtaken > 10*second {
		t.Errorf("the longest wait was %v, and a workflow was overtaken by one that came %v later", kept, overtaken)
	}
}

func TestASlowHostIsAcceptedThoughASurgeHasComeWithIt(t *testing.T) {
	for name, extra := range map[string]func(*model) func(time.Duration) time.Duration{
		"crowded":      func(m *model) func(time.Duration) time.Duration { return m.jitter(40 * ms) },
		"very crowded": func(m *model) func(time.Duration) time.Duration { return m.jitter(120 * ms) },
		"slower and slower": func(*model) func(time.Duration) time.Duration {
			return func(now time.Duration) time.Duration { return min(300*ms, (now-20*second)/20) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(func(now time.Duration) float64 {
				if now < 19*second {
					return 0.2
				}
				return 0.5
			})
			m.length, m.extra = 80*second, from(20*second, extra(m))
			m.run(1)
			refusing := slices.DeleteFunc(m.seconds, func(s tally) bool { return s.refusals == 0 })
			if len(refusing) > 25 {
				t.Errorf("there were refusals in %d of 60 seconds", len(refusing))
			}
		})
	}
}

func TestEveryBeginIsAnsweredSoonAndARefusedOneKeepsItsPlace(t *testing.T) {
	c, now := new(Controller), time.Duration(0)
	const open = 1000
	for ; c.Limit() == 0; now += TickEvery {
		c.Begin(now, now.String(), func(time.Duration) {})
		c.Observe(now, ms+now/10)
		c.Tick(now, open)
	}
	answers := map[string]time.Duration{}
	begin := func(id string) { c.Begin(now, id, func(hint time.Duration) { answers[id] = hint }) }
	flood := func(prefix string) {
		for i := range 1000 {
			begin(prefix + strconv.Itoa(i))
		}
	}
	answerAll := func() {
		for end := now + maxWait; now <= end; now += TickEvery {
			c.Observe(now, target)
			c.Tick(now, open)
		}
		if c.Waiting() > 0 {
			t.Fatalf("%d Begins have waited for over %v", c.Waiting(), maxWait)
		}
	}
	flood("warm") // so that the overload is not over
	answerAll()
	flood("a")
	answerAll()
	if answers["warm100"] >= answers["a999"] || answers["a999"] != maxHint {
		t.Errorf("an early place got a hint of %v, and a distant one %v", answers["warm100"], answers["a999"])
	}
	flood("b")
	begin("a999")
	answerAll()
	if answers["a999"] != 0 || answers["b999"] == 0 {
		t.Errorf("the workflow that came back was told %v, and the last newcomer %v", answers["a999"], answers["b999"])
	}
}

func TestAGatewayThatKnowsItsCostHasASmallerFirstWave(t *testing.T) {
	t.Parallel()
	run := func(local bool) *model {
		m := newModel(func(now time.Duration) float64 { return max(0.6, surge(5, 15*second, 45*second)(now)) })
		m.local, m.maxWait, m.length = local, 10*second, 45*second
		m.run(1)
		return m
	}
	knowing, blind := run(true), run(false)
	if share, delay, before := knowing.share(25, 45), knowing.over(0, 45).delay, blind.over(0, 45).delay; share < 0.9 || delay > before/2 {
		t.Errorf("it committed %.2f of its capacity, and a trip took %v, against %v without its cost", share, delay, before)
	}
}

func TestAGatewayThatKnowsItsCostBoundsTheFirstWaveOfAnySurge(t *testing.T) {
	t.Parallel()
	for _, times := range []float64{2, 5} {
		m := newModel(func(now time.Duration) float64 { return max(0.6, surge(times, 15*second, 45*second)(now)) })
		m.local, m.maxWait, m.length = true, 10*second, 60*second
		m.run(1)
		if share, delay := m.share(25, 45), m.over(0, 60).delay; share < 0.9 || delay > 150*ms {
			t.Errorf("at %v times, it committed %.2f of its capacity, and a trip took %v", times, share, delay)
		}
	}
}

func TestItsCostRefusesNothingThatAGatewayCanDo(t *testing.T) {
	t.Parallel()
	m := newModel(func(now time.Duration) float64 { return max(0.55, surge(0.92, 15*second, 45*second)(now)) })
	m.local, m.length = true, 50*second
	m.run(1)
	if all := m.over(0, 50); all.refusals > 0 {
		t.Errorf("%d refusals", all.refusals)
	}
}

func TestALimitEndsWithTheSicknessThatSetIt(t *testing.T) {
	t.Parallel()
	m := newModel(steady(0.3))
	m.maxWait, m.length = 0, 70*second
	m.stalled = func(now time.Duration) bool { return between(20*second, 50*second)(now) && now%(200*ms) >= 10*ms }
	m.run(1)
	if sick, well := m.over(20, 50), m.over(53, 70); sick.refusals == 0 || well.refusals > 0 {
		t.Errorf("%d were refused while the server had a twentieth of its time, and %d from 3 s after that", sick.refusals, well.refusals)
	}
}
