package txn

import (
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

// The purchase's turn comes at 52 s, and its relay finds that its time-out does not fit in the rest of its hold.
func TestAPurchaseThatComesTooLateForItsTimeOutGetsANewHold(t *testing.T) {
	for _, lateUndo := range []catalog.LateUndo{catalog.LateUndoSend, catalog.LateUndoSkip} {
		inEachHome(t, func(w *world, withHome bool) {
			v := sellSeat(w, true, withHome)
			v.lateUndo = lateUndo
			for range 52 {
				v.passWithout(time.Second, w.named("e2"))
			}
			w.step("deliver e2")
			purchase := w.effects[len(w.effects)-1]
			if e := purchase.job.Effects[0]; !isPurchase(e) || e.RenewableLifetimeMs != venueLifetimeMs {
				w.t.Fatalf("the relay is given %v after\n%s", e, &w.out)
			}
			w.report(purchase, &wire.Result{Kind: wire.Result_REFUSED, HoldExpired: true})
			v.pass(15*time.Second, allAnswered)
			v.wantOneBooking()
		})
	}
}

// passWithout answers every job but one, which stays with its relay.
func (v *venue) passWithout(d time.Duration, kept *effect) {
	job := kept.job
	kept.job = nil
	v.pass(d, allAnswered)
	kept.job = job
}
