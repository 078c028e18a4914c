package txn

import (
	"fmt"
	"maps"
	"testing"
	"time"
)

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
