package txn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/internal/transport/wire"
)

// slowVenue takes one request at a time, and each takes a second. Its holds last for a minute.
type slowVenue struct {
	*world
	purchases int
	requests  []string
}

func newSlowVenue(t *testing.T, purchases int) *slowVenue {
	v := &slowVenue{world: newWorldAtLevel3(t), purchases: purchases}
	for n := range purchases {
		v.playSeam(fmt.Sprintf("w%d: has timeout=1h", n), fmt.Sprintf("w%d: call hold seat/%[1]d fresh=30s", n), fmt.Sprint("deliver e", n+1))
	}
	v.step("limit seat concurrency=1")
	return v
}

func (v *slowVenue) commitNotes(workflow string, count int) {
	for n := range count {
		v.step(fmt.Sprintf("%s: hold seat/note-%[1]s-%d", workflow, n))
	}
	v.step(workflow + ": seal")
}

// commitPurchases has each follow a call on a resource, unless that is empty.
func (v *slowVenue) commitPurchases(follows string) {
	for n := range v.purchases {
		if follows != "" {
			v.step(fmt.Sprintf("w%d: hold %s-%[1]d is=irreversible,chained", n, follows))
		}
		v.playSeam(fmt.Sprintf("w%d: hold seat/%[1]d with=e%d is=irreversible,chained", n, n+1), fmt.Sprintf("w%d: seal", n))
	}
}

// given returns the index of the effect that the venue has been given, or -1.
func (v *slowVenue) given() int {
	return slices.IndexFunc(v.effects, func(e *effect) bool { return e.job != nil && e.job.Effects[0].Service == "seat" })
}

// serve reports whether some purchase was given out with a hold that had expired.
func (v *slowVenue) serve(d time.Duration) (expired bool) {
	for range d / time.Second {
		v.step("tick 1s")
		i := v.given()
		if i < 0 {
			continue
		}
		head := v.effects[i].job.Effects[0]
		if head.HoldExpiresWallMs != 0 && head.HoldExpiresWallMs <= v.machine.log.WallMs {
			expired = true
			v.step(fmt.Sprint("find-hold-expired e", i+1))
			continue
		}
		if !head.Undo {
			v.requests = append(v.requests, string(head.Payload))
		}
		v.report(v.effects[i], &wire.Result{Value: fmt.Append(nil, len(v.requests))})
	}
	return expired
}

func (v *slowVenue) count(prefix string) (n int) {
	for _, request := range v.requests {
		if strings.HasPrefix(request, prefix) {
			n++
		}
	}
	return n
}

func TestAHoldIsMadeAgainInTimeAheadOfItsServicesBacklog(t *testing.T) {
	v := newSlowVenue(t, 1)
	v.commitPurchases("mail/a") // which is never answered
	v.commitNotes("b", 80)
	if v.serve(45 * time.Second); v.count("hold") != 1 {
		t.Errorf("the venue got %v", v.requests)
	}
}

// With no renewal the last would go at 55 s.
func TestRenewalsDoNotMakeABacklogOfPurchasesOutlastItsHolds(t *testing.T) {
	v := newSlowVenue(t, 55)
	v.commitPurchases("")
	v.commitNotes("b", 30)
	if expired := v.serve(58 * time.Second); expired || v.count("w") != 55 {
		t.Errorf("the venue got %v", v.requests)
	}
}

// The venue cannot make so many holds in a lifetime.
func TestRenewalsDoNotKeepOutWhatTheirPurchasesMustFollow(t *testing.T) {
	t.Parallel()
	v := newSlowVenue(t, 70)
	v.commitNotes("b", 45)
	v.commitPurchases("seat/note")
	if v.serve(10 * time.Minute); v.count("w") != 140 {
		t.Errorf("the venue got %v", v.requests)
	}
}

// The purchase takes its renewal's turn, and fails. By then the renewals of younger holds are waiting.
func TestAPurchaseThatFailsHasItsHoldMadeAgainBeforeYoungerOnes(t *testing.T) {
	v := newSlowVenue(t, 30)
	v.commitPurchases("")
	for range 42 {
		v.step("tick 1s")
	}
	v.serve(time.Second)
	i := v.given()
	failed := v.effects[i].job.Effects[0].Id
	v.playSeam("tick 1s", fmt.Sprintf("postpone e%d pause=1s is=harmless", i+1))
	for range 2 { // renewals get every other turn
		if v.effects[v.given()].job.Effects[0].Id == failed|wire.RenewalBit {
			return
		}
		v.serve(time.Second)
	}
	t.Errorf("its renewal still waits after\n%s", &v.out)
}
