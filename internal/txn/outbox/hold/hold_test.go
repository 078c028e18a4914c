package hold

import (
	"slices"
	"testing"
)

const lifetime = 64

// walk is one history of a purchase, with what its service may really have.
type walk struct {
	state       State
	last        Action
	now, asked  int64
	standsUntil int64 // the latest end of any hold that the service may have made
	spareUntil  int64 // likewise, of those that the purchase has not been given
	forced      bool
	facts       []Fact
}

// possible lists the facts that can follow an action. A late report, or a restore, can come at any time.
func (w walk) possible() []Fact {
	switch {
	case w.state.Phase.HasEnded():
		return []Fact{Alarm, Restored}
	case w.last.Verb == Sleep:
		return []Fact{Alarm, Made, Restored}
	case w.last.Verb == Ask:
		return []Fact{Granted, Refused, Unknown, Made, Restored}
	case w.last.Verb == Park:
		return []Fact{Forced, Retried, Made, GivenUp, Restored}
	case w.state.Phase == Waived:
		return []Fact{Made, GivenUp, Restored}
	}
	return []Fact{Expired, ExpiredUnanswered, ExpiredInherited, Made, GivenUp, Restored}
}

func (w walk) after(t *testing.T, fact Fact, wait int64) walk {
	w.facts, w.now = append(slices.Clip(w.facts), fact), w.now+wait
	unseen := fact == Unknown || w.last.Verb == Ask && fact == Made
	switch {
	case fact == Alarm:
		w.now = max(w.now, w.last.UntilUs)
	case fact == Forced:
		w.forced = true
	case unseen:
		w.standsUntil, w.spareUntil = w.now+lifetime, w.now+lifetime
	case fact == Granted:
		w.standsUntil = w.now + lifetime
	case fact == Restored: // which forgets what others were waiting for
		w.standsUntil, w.spareUntil = w.now+lifetime, 0
	}
	w.state, w.last = Next(w.state, Event{Fact: fact, NowUs: w.now, LifetimeUs: lifetime, AskedUs: w.asked})
	switch verb := w.last.Verb; {
	case verb == Nothing:
		t.Fatalf("after %v it waits for nothing", w.facts)
	case verb == Ask && w.now < w.standsUntil:
		t.Fatalf("after %v it asks for a second hold", w.facts)
	case verb == Send && fact != Granted && !w.forced:
		t.Fatalf("after %v it is sent without a hold", w.facts)
	case verb == Finish && w.now < w.spareUntil:
		t.Fatalf("after %v others go on, though a spare hold may stand", w.facts)
	case (verb == Send || verb == Withhold) != w.state.Phase.MayGo():
		t.Fatalf("after %v it is told %v in phase %v", w.facts, verb, w.state.Phase)
	case verb == Ask:
		w.asked = w.now
	}
	return w
}

func TestEveryHistoryKeepsToOneHold(t *testing.T) {
	reached := map[Phase]bool{}
	var explore func(w walk)
	explore = func(w walk) {
		reached[w.state.Phase] = true
		if len(w.facts) == 8 || w.last.Verb == Finish {
			return
		}
		for _, fact := range w.possible() {
			explore(w.after(t, fact, 1))
			explore(w.after(t, fact, 2*lifetime))
		}
	}
	explore(walk{state: State{OverByUs: lifetime}, standsUntil: lifetime})
	if len(reached) != int(Abandoned)+1 {
		t.Errorf("only the phases %v are reached", reached)
	}
}

func TestARefusalIsFinalOnlyAfterALifetime(t *testing.T) {
	w := walk{state: State{OverByUs: lifetime}}.after(t, Expired, lifetime)
	// The first request is answered only after an outage, perhaps with what the service said before it.
	w = w.after(t, Alarm, 0).after(t, Refused, 10*lifetime)
	first := w.now
	for w.last.Verb != Park && w.now < first+2*lifetime {
		w = w.after(t, Alarm, 0).after(t, Refused, 0)
	}
	if waited := w.now - first; waited != lifetime {
		t.Errorf("it is told %v, %d after the first refusal", w.last.Verb, waited)
	}
}

func TestAResentPurchaseStaysOwedUntilItsNewHoldHasRunOut(t *testing.T) {
	for fact, want := range map[Fact]Action{Expired: {Verb: Finish}, ExpiredUnanswered: {Sleep, 2 * lifetime}} {
		w := walk{state: State{OverByUs: lifetime}}.after(t, fact, lifetime).after(t, Alarm, 0).after(t, Granted, 0).after(t, Made, 1)
		if w.last != want {
			t.Errorf("after %v it is told %v, and not %v", w.facts, w.last, want)
		}
	}
}
