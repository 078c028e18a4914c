package check

import (
	"testing"
	"time"

	"sluice/internal/lab/history"
)

// delay holds an effect up for a minute, and with it every later one of its lane and of those workflows.
func (s *story) delay(w *flow, kind history.Kind) {
	stuck := map[string]bool{}
	from := *effect(w, kind)
	for _, later := range s.workflows[w.Workflow-1:] {
		behind := false
		for i := range later.Effects {
			e := &later.Effects[i]
			lane := e.Kind == history.Write || e.Kind == history.Message
			if behind = behind || *e == from || lane && stuck[e.Kind.String()+e.Key]; behind {
				e.Reached, e.Applied = e.Reached+60_000*ms, e.Applied+60_000*ms
				stuck[e.Kind.String()+e.Key] = true
			}
			behind = behind && e.Kind != history.Write
		}
	}
}

func TestAnEffectThatIsAMinuteLateNeedsAnExcuse(t *testing.T) {
	fault := func(target string, length time.Duration) []history.Fault {
		return []history.Fault{{Do: "kill", Target: target, At: start, Undone: start.Add(length)}}
	}
	for _, kind := range []history.Kind{history.Write, history.Booking, history.Message, history.Reversal} {
		for name, c := range map[string]struct {
			faults  []history.Fault
			unknown bool
			late    int // what waited behind it is not blamed
		}{
			"no fault":            {late: 1},
			"a short fault":       {faults: fault("leader", 3*time.Second), late: 1},
			"a fault on a worker": {faults: fault("worker", time.Minute), late: 1},
			"a long outage":       {faults: fault("carrier", 25*time.Second)},
			"faults by hand":      {unknown: true},
		} {
			s := newStory(t)
			s.manifest.Faults, s.manifest.FaultsUnknown = c.faults, c.unknown
			s.delay(s.last(having(kind), earlier(s.workflows[200])), kind)
			v := Check(s.load())
			if v.Violations() != c.late || v.Counts[LateEffect] != c.late || c.faults == nil && v.Overdue < 59*time.Second {
				t.Errorf("a late %v with %s was overdue by %v: %v", kind, name, v.Overdue, v)
			}
		}
	}
}
