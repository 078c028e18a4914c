package txn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice/internal/transport/wire"
)

// The holds from before the recovery must run out, since the lost replicas may have had the purchase sent with one of them.
func TestHoldsThatAreMadeAfterAHomesRecoveryAreUndone(t *testing.T) {
	t.Parallel()
	for _, before := range []time.Duration{time.Second, 45 * time.Second, 70 * time.Second} {
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			w := newWorldAtLevel3(t)
			v := sellSeat(w, false, true)
			v.pass(before, only(isMail, turnedAway))
			earlier := v.live()
			v.recoverHome()
			for second, doubled := 0, 0; second < 200; second++ {
				v.pass(time.Second, only(isMail, turnedAway))
				later := slices.DeleteFunc(v.live(), func(id string) bool { return slices.Contains(earlier, id) })
				if doubled++; len(later) < 2 {
					doubled = 0
				} else if doubled > 2 { // the undo follows the new hold
					t.Fatalf("the venue keeps the holds %v after\n%s", later, &w.out)
				}
			}
			v.pass(5*time.Second, allAnswered)
			v.wantOneBooking()
		})
	}
}

func TestAHoldThatAPurchaseMayHaveUsedIsNotUndoneThoughItIsARenewals(t *testing.T) {
	for name, doubt := range map[string]func(*venue){
		"a recovery": func(v *venue) { v.recoverHome() },
		"a request": func(v *venue) {
			v.pass(3*time.Second, only(isPurchase, requestLost))
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := sellSeat(newWorldAtLevel3(t), false, true)
			v.pass(45*time.Second, only(isMail, turnedAway))
			renewed := v.live()[0]
			doubt(v)
			v.pass(45*time.Second, only(func(e *wire.Effect) bool { return isMail(e) || isPurchase(e) }, requestLost))
			if live := v.live(); len(live) != 2 || !slices.Contains(live, renewed) {
				t.Errorf("the venue has the holds %v, and should have %s and the next", live, renewed)
			}
		})
	}
}

func (v *venue) recoverHome() {
	v.w.recoverHome(v.w.homes[0])
	v.w.playSeam("reconnect-home 1", "tick 1s", "tick 1s", "resend seat", "resend mail")
}
