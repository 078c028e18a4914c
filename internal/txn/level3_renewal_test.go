package txn

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"sluice/api"
)

// Purchases wait behind mails and each other while relays fail in every way. Whatever becomes of their holds, the restarted twin
// agrees and nothing is left. If no service refuses anything, nothing is parked.
func TestHoldsAreRenewedUnderRandomFailures(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playRenewals(newWorldAtLevel3(t), rand.New(rand.NewPCG(seed, 0)), seed%2 == 0) })
	}
}

func playRenewals(w *world, r *rand.Rand, refusing bool) {
	const purchases = 3
	for n := range purchases {
		w.playSeam(fmt.Sprintf("w%d: has timeout=1h", n), fmt.Sprintf("w%d: call hold seat/%[1]d fresh=30s", n), fmt.Sprint("deliver e", n+1))
	}
	w.step(fmt.Sprint("limit seat concurrency=", 1+r.IntN(2)))
	withHome := r.IntN(3) == 0
	if withHome {
		w.step("add-home")
	}
	for n := range purchases {
		for _, line := range []string{"hold mail/a is=irreversible,chained", fmt.Sprintf("hold seat/%d with=e%d is=irreversible,chained", n, n+1), "seal"} {
			w.step(fmt.Sprintf("w%d: %s", n, line))
		}
	}
	for range 80 {
		w.step(fmt.Sprint("tick ", []string{"100ms", "1s", "9s", "25s"}[r.IntN(4)]))
		if i := r.IntN(len(w.effects)); w.effects[i].job != nil {
			verbs := []string{"deliver %s", "postpone %s pause=4s", "postpone %s pause=40s is=harmless"}
			if e := w.effects[i].job.Effects[0]; e.HoldExpiresWallMs != 0 && e.HoldExpiresWallMs <= w.machine.log.WallMs && !e.Undo {
				verbs = []string{"find-hold-expired %s"}
			} else if refusing {
				verbs = append(verbs, "refuse %s", "doubt %s")
			}
			w.effects[i].result = nil
			w.step(fmt.Sprintf(verbs[r.IntN(len(verbs))], fmt.Sprint("e", i+1)))
		}
		parked := w.machine.outbox.ListParked(0, purchases)
		switch {
		case !refusing && len(parked) > 0:
			w.t.Fatalf("%v is parked after\n%s", parked[0], &w.out)
		case len(parked) > 0 && r.IntN(4) == 0:
			w.resolve(parked[0].Id, []api.ResolveRequest_Action{api.ResolveRequest_RETRY, api.ResolveRequest_GIVE_UP}[r.IntN(2)])
		case refusing && !withHome && r.IntN(60) == 0:
			w.restoreRenewals()
		}
	}
	for range 20 {
		w.playSeam("tick 1m", "drain")
		for _, e := range w.machine.outbox.ListParked(0, purchases) {
			w.resolve(e.Id, api.ResolveRequest_GIVE_UP)
		}
	}
	if owed := w.machine.dispatch.Owed("seat") + w.machine.dispatch.Owed("mail"); owed > 0 {
		w.t.Fatalf("%d effects are still owed after\n%s", owed, &w.out)
	}
	w.finish()
}

// restoreRenewals restores the present state, and checks that nothing is sent for it until an operator allows that.
func (w *world) restoreRenewals() {
	for _, e := range w.effects {
		e.job = nil
	}
	w.restoreSeam(maps.Clone(w.twinStore))
	w.homeIsLost = true // the last check compares all that a machine has changed since it was new
	w.step("tick 50s")
	if slices.ContainsFunc(w.effects, func(e *effect) bool { return e.job != nil }) {
		w.t.Fatalf("the restored cluster sends by itself:\n%s", &w.out)
	}
	w.playSeam("resend seat", "resend mail")
}
