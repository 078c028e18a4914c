package check

import (
	"slices"
	"testing"

	"sluice/internal/lab/history"
)

// newDecidingStory has two shipments whose bookings precede their commits, and one that the carrier refuses.
// It also returns what the third would have left, had it committed.
func newDecidingStory(t *testing.T) (s *outsideStory, withheld []history.Effect) {
	s = newEmptyStory(t, "testdata/deciding.toml")
	for _, n := range []uint64{100, 200, 300} {
		w := s.g.workflow(n)
		move(w, func(e history.Effect) bool { return e.Kind == history.Write || e.Kind == history.Entry }, s.g.now+ms/10)
		move(w, on("order/1", history.Booking), s.g.now+ms/20)
		w.Requests = []history.Request{{Memo: effect(w, history.Booking).Memo, Reached: s.g.now + ms/20}}
		s.workflows = append(s.workflows, w)
	}
	refused := s.workflows[2]
	refusal := *effect(refused, history.Booking)
	refusal.Kind = history.Refusal
	withheld, refused.Effects = refused.Effects, []history.Effect{refusal}
	refused.Outcomes = []history.Outcome{{Workflow: 300, Attempt: 1, Decision: history.Abort, Code: history.RefusedAtCommit, At: refused.End.At}}
	refused.End.Status = history.Declined
	return s, withheld
}

func TestACarrierThatDecides(t *testing.T) {
	if s, _ := newDecidingStory(t); Check(s.load()).Violations() > 0 {
		t.Fatal(Check(s.load()))
	}
	leave := func(kind history.Kind) func([]*flow, []history.Effect) {
		return func(all []*flow, withheld []history.Effect) {
			all[2].Effects = append(all[2].Effects, withheld[slices.IndexFunc(withheld, func(e history.Effect) bool { return e.Kind == kind })])
		}
	}
	book := on("order/1", history.Booking)
	for name, c := range map[string]struct {
		spoil func([]*flow, []history.Effect)
		want  Kind
	}{
		"a refusal leaves a charge": {leave(history.Entry), StrayEffect},
		"a refusal leaves a row":    {leave(history.Write), StrayEffect},
		"a refusal leaves a mail":   {leave(history.Message), StrayEffect},
		"an abort leaves a booking": {leave(history.Booking), StrayEffect},
		"nobody refused":            {func(all []*flow, _ []history.Effect) { all[2].Effects = nil }, FalseRefusal},
		"a call precedes its seal":  {func(all []*flow, _ []history.Effect) { all[2].Requests[0].Reached -= ms }, StrayEffect},
		"rows precede the yes":      {func(all []*flow, _ []history.Effect) { move(all[1], book, all[1].Runs[0].At+ms/5) }, EarlyEffect},
		"a call precedes an earlier commit": {func(all []*flow, _ []history.Effect) {
			all[1].Runs[0].At = all[0].Runs[0].At
			move(all[1], book, all[1].Runs[0].At)
		}, EarlyEffect},
	} {
		s, withheld := newDecidingStory(t)
		c.spoil(s.workflows, withheld)
		if v := Check(s.load()); v.Counts[c.want] == 0 {
			t.Errorf("%s: got %v", name, v)
		}
	}
}

func TestOnlyABookingsAddsMayCommitApartFromItsSharedOverwrites(t *testing.T) {
	for moved, torn := range map[string]bool{"stock/1": false, "own/1": true} {
		s := newEmptyStory(t, "testdata/deciding-shared.toml")
		w := s.g.workflow(100)
		move(w, func(e history.Effect) bool { return e.Kind == history.Write }, s.g.now+ms/10)
		move(w, on(moved, history.Write), s.g.now+ms/9)
		move(w, on("order/1", history.Booking), s.g.now+ms/20)
		w.Requests = []history.Request{{Memo: effect(w, history.Booking).Memo, Reached: s.g.now + ms/20}}
		s.workflows = append(s.workflows, w)
		if v := Check(s.load()); v.Counts[Torn] > 0 != torn || !torn && v.Violations() > 0 {
			t.Errorf("with %s apart: got %v", moved, v)
		}
	}
}
