package txn

import (
	"testing"
	"time"

	"sluice/internal/transport/wire"
)

// The venue keeps the first hold until it is undone. Either all of it is down for three lifetimes more, or only its undos are.
func TestAPurchaseOutlastsAFailingUndoThatAloneCanFreeItsSeat(t *testing.T) {
	for name, fails := range map[string]func(*wire.Effect) bool{
		"an outage":     func(e *wire.Effect) bool { return !isMail(e) },
		"only the undo": func(e *wire.Effect) bool { return e.Undo },
	} {
		t.Run(name, func(t *testing.T) {
			v := sellSeat(newWorldAtLevel3(t), true, false)
			v.holds["result-of-e1"] += 100 * venueLifetimeMs
			v.pass(59*time.Second, only(isMail, turnedAway))
			v.pass(3*time.Minute, only(func(e *wire.Effect) bool { return fails(e) || isPurchase(e) }, turnedAway))
			v.pass(10*time.Second, allAnswered)
			v.wantOneBooking()
		})
	}
}
