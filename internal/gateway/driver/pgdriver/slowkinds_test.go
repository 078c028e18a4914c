package pgdriver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// The times are given, so a busy machine cannot change them.
func TestQuickKindsAreNotRationed(t *testing.T) {
	reading := func(name string) []driver.Step {
		return []driver.Step{{Records: &catalog.Records{Name: name}, Op: &wire.Op{}}}
	}
	for name, times := range map[string][]time.Duration{
		"many ordinary attempts": slices.Repeat([]time.Duration{9 * time.Millisecond}, 1000),
		"a few longer ones":      slices.Repeat([]time.Duration{100 * time.Millisecond}, 5),
		"a pause of the server":  {time.Millisecond, time.Minute, time.Millisecond},
	} {
		var l longAttempts
		l.expect(reading("untimed"))
		for i, took := range times {
			l.charge(reading("stock"), took)
			if slow, _ := l.isSlow(reading("stock")); slow || !l.request(reading("stock")) {
				t.Fatalf("%s: rationed after attempt %d", name, i+1)
			}
		}
	}
}

// A stream of intents of 200 ms alternates with one of 1 ms, for a minute of a clock that only they move.
func TestASlowKindGetsAQuarterOfTheLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l longAttempts
		offer := func(name string, took time.Duration) (applied int) {
			steps := []driver.Step{{Records: &catalog.Records{Name: name}, Op: &wire.Op{}}}
			l.expect(steps)
			if slow, due := l.isSlow(steps); slow && !due {
				return 0
			}
			time.Sleep(took)
			l.charge(steps, took)
			return 1
		}
		slow := 0
		for end := time.Now().Add(time.Minute); time.Now().Before(end); {
			slow += offer("slow", 200*time.Millisecond)
			if offer("quick", time.Millisecond) == 0 {
				t.Fatal("the quick kind is rationed")
			}
		}
		if slow < 75 || slow > 81 {
			t.Errorf("the slow kind was applied %d times", slow)
		}
	})
}
