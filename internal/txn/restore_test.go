package txn

import (
	"maps"
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

// The lost replicas may have had an intent applied, and have sent its workflow's mail. So neither
// may go again, and the lane's numbers, which that history has used, must not be used again.
func TestARestoreSendsNoPendingIntentAgainAndStartsANewLane(t *testing.T) {
	w := newWorld(t)
	play := func(lines ...string) {
		for _, line := range lines {
			w.step(line)
		}
	}
	play("given db/x=0", "a: add db/x 1", "a: hold mail/a", "a: seal", "apply")
	play("b: hold carrier/b is=deciding", "b: seal")
	oldLane := w.db.relays[1].Intents.Incarnation

	w.twin.Restore(1, 2)
	checkpoint(w.twin, w.twinStore)
	w.machine, w.twin = Load(maps.Clone(w.twinStore)), Load(w.twinStore)
	w.out.Reset()
	play("pause-gateway 1", "start-gateway 1", "outcome a", "outcome b", "c: add db/x 1", "c: seal")

	const want = `outcome of a: aborted, REQUESTED: the cluster was restored from a backup
outcome of b: aborted, REQUESTED: the cluster was restored from a backup
gateway 1 has intent 1, of c
c: waits for a service, on (verdict of db)
`
	if got := w.out.String(); got != want {
		t.Errorf("got\n%s", got)
	}
	if w.db.relays[1].Intents.Incarnation <= oldLane {
		t.Error("the lane is the old one")
	}

	// Either decider may have applied its intent, and an operator has to be told so.
	w.out.Reset()
	play("parked", "resolve e2 RETRY", "resolve e3 DONE", "parked")
	const parked = `e2 of a is parked, IN_DOUBT, with 0 behind it
e3 of b is parked, IN_DOUBT, with 0 behind it
`
	if got := w.out.String(); got != parked {
		t.Errorf("got\n%s", got)
	}
}

// A worker keeps its answers, and so can report an effect of the lost history while the restored one still has that behind another.
func TestAReportFromALostHistoryDoesNotEndAnEffectBeforeItsTurn(t *testing.T) {
	w := newWorld(t)
	w.playSeam("a: hold mail/1 is=chained", "a: hold mail/2 is=chained", "a: seal", "back-up-orderer", "deliver e1")
	late := *w.named("e2")
	w.playSeam("restore-orderer", "start-gateway 1")
	w.report(&late, &wire.Result{})
	if got := w.playSeam("resolve e1 DONE", "parked"); !strings.Contains(got, "e2 of a is parked, IN_DOUBT") {
		t.Errorf("the second mail is not left to the operator:\n%s", got)
	}
}
