package txn

import (
	"testing"
	"time"
)

// At 41 s the renewal is told to wait for longer than the hold lasts. Only then does the mail go out, or the decider answer.
func TestAPausedRenewalDoesNotKeepBackAPurchaseWhoseTurnComesLater(t *testing.T) {
	for name, start := range map[string]func(w *world, oneHold, withHome bool) *venue{"a mail": sellSeat, "an intent": intendToBuy} {
		for _, pause := range []string{"pause=40s is=harmless", "pause=40s"} {
			t.Run(name+" "+pause, func(t *testing.T) {
				inEachHomeAtLevel3(t, func(w *world, withHome bool) {
					v := start(w, false, withHome)
					w.playSeam("tick 31s", "tick 10s", "postpone e3 "+pause, "tick 1s", "deliver e2")
					if v.pass(5*time.Second, allAnswered); v.bookings != 1 {
						w.t.Fatalf("the purchase waits, though its hold is good:\n%s", &w.out)
					}
					v.pass(40*time.Second, allAnswered)
					v.wantOneBooking()
				})
			})
		}
	}
}
