//go:build integration

package pgdriver_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/transport/wire"
)

// The standby has all that its primary wrote before it froze, as a synchronous one has.
func TestAJointBatchCommitsOnceWhenAPrimaryFreezesBetweenItsPhases(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		frozen, seenIn, text string
		toServer             bool
	}{
		"the participant, as it answers PREPARE":  {"p", "p", "PREPARE TRANSACTION", false},
		"the participant, before COMMIT PREPARED": {"p", "p", "COMMIT PREPARED", true},
		"the coordinator, before it decides":      {"s", "p", "PREPARE TRANSACTION", false},
		"the coordinator, as it answers COMMIT":   {"s", "s", "COMMIT", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := databases{"s": pgtest.Start(t), "p": pgtest.Start(t)}
			p := &pair{lab: newLab(t, all[test.frozen]), standby: all[test.frozen].Standby(t)}
			var prepared, frozen atomic.Bool
			for service, db := range all {
				db.Run(t, stockSchema)
				db.URL = db.Tap(t, func(data []byte, toServer bool) bool {
					if bytes.Contains(data, []byte("PREPARE TRANSACTION")) {
						prepared.Store(true)
					}
					if prepared.Load() && service == test.seenIn && toServer == test.toServer && bytes.Contains(data, []byte(test.text)) {
						frozen.Store(true)
					}
					if frozen.Load() && service == test.frozen {
						<-t.Context().Done()
					}
					return t.Context().Err() == nil
				})
			}
			p.db.URL = strings.Replace(p.db.URL, "/postgres?", ","+p.standby.Address+"/postgres?", 1)
			r := all.relay(t, 1, nil)

			batch, decided := r.batch(steps{r.add("s/a", 2), r.add("p/a", 3)}), make(chan []*wire.Verdict, 1)
			go func() {
				for t.Context().Err() == nil {
					if verdicts, _ := r.driver.Decide(t.Context(), soon(), batch); verdicts != nil {
						decided <- verdicts
						return
					}
				}
			}()
			p.await(frozen.Load)
			p.awaitStandby()
			p.promote()
			p.awaitWithin(maxWait/5, func() bool { return len(decided) > 0 }) // which is less than any time-out of the driver's
			r.wantVerdicts(<-decided, "accepted")
			r.await(func() bool { return r.finishIn("p").Kind == driver.Done })

			all[test.frozen] = p.standby
			r.wantStock("s", "a,102;b,100")
			r.wantStock("p", "a,103;b,100")
			if left := r.preparedIn("p"); len(left) > 0 {
				t.Fatalf("%v is left prepared", left)
			}
		})
	}
}
