package txn

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"
)

// A backup from before an upgrade is restored at its own level, and the upgrade is then finished again.
func TestEffectsThatWereInheritedBeforeAnUpgradeAreDoubtedAfterTheSwitch(t *testing.T) {
	w := newWorld(t)
	w.playSeam("start-at-level 3", "a: put shop/1 5", "a: hold mail/a is=irreversible", "a: seal", "b: hold mail/b is=irreversible", "b: seal")
	w.restoreSeam(maps.Clone(w.twinStore))
	w.effects[1].job = nil
	w.playSeam("raise-level", "resend mail")
	if e := w.sending("e2").job.Effects[0]; e.InheritedSend == 0 || e.InheritedSend != e.Sends {
		t.Errorf("its relay would take the restore's time for the deadline of the lost history's send: %v", e)
	}
	if got := w.playSeam("resolve e1 GIVE_UP", "parked"); !strings.Contains(got, "of a is parked, IN_DOUBT") {
		t.Errorf("the lost history may have sent a's mail, and:\n%s", got)
	}
}

// The lost history makes the hold again and undoes the backup's, which has not yet expired at the restore.
func TestAfterARestoreAPurchaseIsNotSentWithAHoldThatTheLostHistoryHasUndone(t *testing.T) {
	for _, oneHold := range []bool{false, true} {
		for _, lost := range []time.Duration{time.Second, 38 * time.Second, 45 * time.Second, 58 * time.Second, 70 * time.Second} {
			t.Run(fmt.Sprint(oneHold, lost), func(t *testing.T) {
				w := newWorld(t)
				v := sellSeat(w, oneHold, false)
				backup := maps.Clone(w.twinStore)
				v.pass(lost, only(isMail, turnedAway))
				v.restore(backup)
				v.pass(2*time.Second, allAnswered)
				if retried := v.retryIfInDoubt(); retried != (lost > time.Minute) {
					t.Fatalf("the purchase is in doubt: %t, after\n%s", retried, &w.out)
				}
				v.pass(2*time.Minute, allAnswered)
				if v.bookings != 1 {
					t.Fatalf("%d bookings are made after\n%s", v.bookings, &w.out)
				}
			})
		}
	}
}
