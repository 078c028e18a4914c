// Package hold says what becomes of a committed purchase whose hold expires (I28).
//
// A seal commits only if its purchase has its turn in the first half of its hold's lifetime (txn/purchase.go), so nearly
// every purchase goes from Held straight to its end. All the other phases follow an outage that has outlasted the hold:
//
//	Held ──Expired──► Lapsed ──Alarm──► Asking ──Refused for a lifetime──► Lost ──Forced──► LastAsking ──Refused──► Waived
//	 ▲                  ▲                │  │                                                   │
//	 │                  └────Refused─────┘  │                                                   │
//	 └───────────────Granted────────────────┴───────────────────────────────────────────────────┘
//
// Retried takes a purchase from Lost back to Lapsed, for one more request.
//
// Three things are true on every path. A hold is asked for only when every earlier one must have run out, so a purchase never has
// two. No hold is undone here, so no undo can cancel a sale. And only an operator has a purchase sent without a hold.
//
// Next is the whole rule. The outbox tells it facts and carries out its actions (outbox/purchase.go), and a relay decides nothing.
package hold

// Phase is stored, so each keeps its number.
type Phase uint32

const (
	Held       Phase = iota // it rests on a hold, and goes out at its turn
	Lapsed                  // its hold cannot be counted on, and it waits to ask for another
	Asking                  // its request for a hold, the rescue, is under way
	Lost                    // no hold could be had, and it is parked
	LastAsking              // an operator has retried it, and it goes whatever the answer
	Waived                  // it goes without a hold, on an operator's word
	Bought                  // it has been made, and stays owed until a hold that it may not have used must have run out
	Abandoned               // likewise, but it has been given up
)

// MayGo reports whether a relay may be given the purchase.
func (p Phase) MayGo() bool { return p == Held || p == Waived }

// HasEnded reports whether the purchase has its result.
func (p Phase) HasEnded() bool { return p == Bought || p == Abandoned }

// State is all that is kept for a purchase. Times are the log's.
type State struct {
	Phase          Phase
	OverByUs       int64 // when every hold that it may have had must have run out
	PatientUntilUs int64 // unless 0, a rescue that is first sent from then on is the last
	Unanswered     bool  // a request that named an expired hold may have taken effect
}

// Fact is something that has happened to a purchase.
type Fact int

const (
	Expired           Fact = iota // its relay had no time left to send it, and none of its requests has taken effect
	ExpiredUnanswered             // likewise, but one of them may have
	ExpiredInherited              // likewise, and that may have been in a history which was lost
	Alarm                         // the time of a Sleep has come
	Granted                       // its rescue has made a hold
	Refused                       // its rescue has made none
	Unknown                       // its rescue may have made a hold, which it cannot use
	Forced                        // an operator has retried it, though it was parked for want of a hold
	Retried                       // likewise, but it is to go only with a hold
	Made                          // says its service, or an operator
	GivenUp                       // by an operator
	Restored                      // a history has been lost, which may have rescued it
)

// Event is a fact, with its circumstances.
type Event struct {
	Fact       Fact
	NowUs      int64
	LifetimeUs int64 // the longest that its service may keep a hold, with the error of that service's clock
	AskedUs    int64 // for the answer to a rescue: when that was first sent. A service may repeat what it said then
}

// Verb is what the outbox must do. Any but Nothing first ends the purchase's alarm and its rescue.
type Verb int

const (
	Nothing  Verb = iota
	Sleep         // until Action.UntilUs
	Ask           // for one hold, under a new key
	Send          // at once
	Park          // for want of a hold
	Withhold      // as any effect from before a restore
	Finish        // it is no longer owed
)

// Action is the answer to an event.
type Action struct {
	Verb    Verb
	UntilUs int64
}

// Next is the one transition function.
func Next(s State, e Event) (State, Action) {
	asking := s.Phase == Asking || s.Phase == LastAsking
	ends := e.Fact == Made || e.Fact == GivenUp
	if e.Fact == Restored || asking && (ends || e.Fact == Unknown) {
		// A request whose answer nobody will see may yet make a hold. It gets half a lifetime to land.
		s.OverByUs = max(s.OverByUs, e.NowUs+e.LifetimeUs*3/2)
	}
	mayStand := e.NowUs < s.OverByUs

	switch {
	case s.Phase.HasEnded() && mayStand:
		return s.sleep(s.Phase, s.OverByUs)
	case s.Phase.HasEnded():
		return s.become(s.Phase, Finish)

	// Others wait while a hold that nobody will use may stand. Otherwise one is refused that seat, and commits on "sold out".
	// A purchase that is Held has only its own hold, which it has used, or which is undone because it is given up.
	case e.Fact == Made && mayStand && (s.Phase != Held || s.Unanswered):
		return s.sleep(Bought, s.OverByUs)
	case e.Fact == Made:
		return s.become(Bought, Finish)
	case e.Fact == GivenUp && mayStand && s.Phase != Held:
		return s.sleep(Abandoned, s.OverByUs)
	case e.Fact == GivenUp:
		return s.become(Abandoned, Finish)

	case e.Fact == Restored:
		s.PatientUntilUs = 0
		return s.become(Held, Withhold)

	// A resend repeats old requests, and makes no new one. Otherwise a card that the lost history has captured is authorized again.
	case s.Phase == Held && e.Fact == ExpiredInherited:
		return s.become(Held, Withhold)

	// Until the old hold must have run out, a service may refuse the next for its sake, or answer with the old one.
	case s.Phase == Held && (e.Fact == Expired || e.Fact == ExpiredUnanswered):
		s.Unanswered = e.Fact == ExpiredUnanswered
		return s.sleep(Lapsed, s.OverByUs)
	case s.Phase == Lapsed && e.Fact == Alarm:
		return s.become(Asking, Ask)
	case asking && e.Fact == Granted:
		s.OverByUs, s.PatientUntilUs = e.NowUs+e.LifetimeUs, 0
		return s.become(Held, Send)

	// Whoever has the seat may only be holding it, so a refusal is final only after a lifetime.
	case s.Phase == Asking && (e.Fact == Refused || e.Fact == Unknown):
		if s.PatientUntilUs == 0 {
			s.PatientUntilUs = max(e.NowUs, s.OverByUs) + e.LifetimeUs
		}
		if e.AskedUs >= s.PatientUntilUs {
			return s.become(Lost, Park)
		}
		return s.sleep(Lapsed, max(s.OverByUs, e.NowUs+e.LifetimeUs/asksPerLifetime))

	case e.Fact == Retried:
		s.Unanswered, s.PatientUntilUs = false, e.NowUs // so one refusal parks it again
		return s.sleep(Lapsed, max(s.OverByUs, e.NowUs))
	case e.Fact == Forced && mayStand:
		return s.become(Waived, Send)
	case e.Fact == Forced:
		s.Unanswered = false // the operator has said so
		return s.become(LastAsking, Ask)
	case s.Phase == LastAsking && (e.Fact == Refused || e.Fact == Unknown):
		return s.become(Waived, Send)
	}
	return s, Action{}
}

// asksPerLifetime is how often a hold that is refused is asked for again.
const asksPerLifetime = 32

func (s State) become(phase Phase, verb Verb) (State, Action) {
	s.Phase = phase
	return s, Action{Verb: verb}
}

func (s State) sleep(phase Phase, untilUs int64) (State, Action) {
	s.Phase = phase
	return s, Action{Sleep, untilUs}
}
