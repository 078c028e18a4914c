package txn

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/internal/lab/knownbug"
	"sluice/internal/transport/wire"
)

func TestAPurchaseIsMadeThoughAnOutageOutlastsItsHoldAndARivalComes(t *testing.T) {
	if knownbug.Open(t, "purchase-parked-after-its-hold-expires", "0 bookings are made") {
		return
	}
	v := buySeat(newWorld(t), true, false)
	v.pass(62*time.Second, func(*wire.Effect) fate { return turnedAway })
	v.pass(200*time.Second, only(func(e *wire.Effect) bool { return !isPurchase(e) }, denied))
	v.wantOneBooking()
}

func TestAPurchaseWhoseAnswersAreLostUntilItsHoldExpiresNeedsNoOperator(t *testing.T) {
	if knownbug.Open(t, "purchase-parked-with-no-rival", "1 bookings are made") {
		return
	}
	v := buySeat(newWorld(t), true, false)
	v.pass(62*time.Second, only(isPurchase, answerLost))
	v.pass(200*time.Second, allAnswered)
	v.wantOneBooking()
}

func TestAPurchaseIsMadeAfterAnOutageThoughItsVenueKeepsTheOldHold(t *testing.T) {
	if knownbug.Open(t, "kept-hold-blocks-its-rescue", "0 bookings are made") {
		return
	}
	v := buySeat(newWorld(t), true, false)
	v.holds["result-of-e1"] += 100 * venueLifetimeMs
	v.pass(62*time.Second, only(isPurchase, turnedAway))
	v.pass(200*time.Second, allAnswered)
	v.wantOneBooking()
}

// A lifetime passes at the venue. The log has no leader for that long, and its replicas' clocks are put back by as much.
func TestNoPurchaseLeavesOnAHoldThatExpiredWhileNoClockCounted(t *testing.T) {
	if knownbug.Open(t, "hold-needs-right-clocks", "which is over") {
		return
	}
	v := buySeat(newWorld(t), true, false)
	v.pass(time.Second, only(isPurchase, turnedAway))
	v.holds["result-of-e1"] -= venueLifetimeMs + venueLagMs
	v.pass(10*time.Second, allAnswered)
}

func TestASealDoesNotWaitBehindAnotherKeysSlowedRate(t *testing.T) {
	if knownbug.Open(t, "one-key-delays-the-others", "the quiet key's seal waits") {
		return
	}
	w := newWorld(t)
	w.step("limit seat rate=100")
	w.slowKey7()
	buyForty(w, 7)
	w.step("quiet: call hold hall/quiet fresh=30s")
	hold := fmt.Sprint("e", len(w.effects))
	if got := w.playSeam("deliver "+hold, "quiet: hold seat/quiet is=irreversible rate-key=9 with="+hold, "quiet: seal"); !strings.Contains(got, "quiet: committed") {
		t.Errorf("the quiet key's seal waits:\n%s", got)
	}
}
