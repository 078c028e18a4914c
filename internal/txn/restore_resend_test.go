package txn

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"sluice/internal/txn/outbox"
)

// The first lost history may have retried a's mails, and the operator's word is only for the second.
func TestAResendLeavesWhatAnEarlierRestoreWithheld(t *testing.T) {
	w := newWorld(t)
	w.playSeam("a: hold mail/a is=chained", "a: hold mail/a is=chained", "a: seal")
	w.restoreSeam(maps.Clone(w.twinStore))
	w.playSeam("b: hold mail/b", "b: seal")
	w.restoreSeam(maps.Clone(w.twinStore))
	if got := w.playSeam("resend mail"); strings.Contains(got, "a's mail") || !strings.Contains(got, "b's mail") {
		t.Errorf("only b's mail may go, and:\n%s", got)
	}
	if got := w.playSeam("resolve e1 DONE", "parked"); strings.Contains(got, "is to send") || !strings.Contains(got, "of a is parked, IN_DOUBT") {
		t.Errorf("the mail that waited for its turn must be parked, and:\n%s", got)
	}
	if got := w.playSeam("resolve e3 RETRY"); !strings.Contains(got, "a's mail") {
		t.Errorf("a retry must send it, and:\n%s", got)
	}
}

func TestAResendSpeaksOnlyForTheLatestRecoveryOfAHome(t *testing.T) {
	for _, c := range []struct {
		meanwhile, second string
		resent            bool
	}{
		{"tick 100ms", "restore-home 1 since=5s", false},
		{"tick 100ms", "restore-home 2 since=5s", false},
		{"tick 100ms", "restore-home 1 since=1s", false}, // it ran after the first recovery, though its own is dated before that
		{"tick 100ms", "restore-home 2 since=1s", false},
		{"cut-off-home 1", "restore-home 1 since=5s", false},
		{"cut-off-home 1", "restore-home 1 since=1s", true}, // both homes were lost before either was recovered
	} {
		t.Run(c.meanwhile+", "+c.second, func(t *testing.T) {
			w := newWorld(t)
			w.playSeam("add-home", "add-home", "a: hold mail/a", "a: seal", "tick 2s", c.meanwhile, "restore-home 2 since=1s", "reconnect-home 2", "tick 100ms")
			if got := w.playSeam("parked"); !strings.Contains(got, "e1 of a is parked") {
				t.Fatalf("home 2 does not have the mail:\n%s", got)
			}
			w.playSeam("tick 4s", c.second, "reconnect-home 1", "reconnect-home 2", "start-gateway 1", "tick 100ms")
			got := w.playSeam("resend mail", "tick 100ms", "parked")
			if strings.Contains(got, "is to send e1") != c.resent || strings.Contains(got, "e1 of a is parked") == c.resent {
				t.Errorf("resent must be %t, and:\n%s", c.resent, got)
			}
		})
	}
}

func TestAResendOfALongBacklogIsSpreadOverSweeps(t *testing.T) {
	const effects = 25
	defer func(n int) { outbox.ResentPerSweep = n }(outbox.ResentPerSweep)
	outbox.ResentPerSweep = 10
	for _, home := range []bool{false, true} {
		t.Run(fmt.Sprint("home=", home), func(t *testing.T) {
			w := newWorld(t)
			if home {
				w.playSeam("add-home")
			}
			for i := range effects {
				w.playSeam(fmt.Sprintf("w%d: hold mail/%d", i, i), fmt.Sprintf("w%d: seal", i))
			}
			if home {
				w.playSeam("restore-home 1", "reconnect-home 1", "tick 100ms")
			} else {
				w.restoreSeam(maps.Clone(w.twinStore))
			}
			w.playSeam("resend mail")
			if parked := w.machine.outbox.CountParked(); parked != effects-outbox.ResentPerSweep {
				t.Fatalf("after one step, %d of %d effects are listed", parked, effects)
			}
			// Only its own home can tell that an effect has not been sent yet.
			last := w.machine.outbox.ListParked(0, effects)[effects-outbox.ResentPerSweep-1]
			if refused := w.machine.dispatch.IsBeingResent(last); refused != home {
				t.Errorf("an operator's word on the last effect is refused: %t", refused)
			}
			got := w.playSeam("tick 100ms", "tick 100ms", "tick 100ms", "drain", "tick 100ms", "parked")
			if parked, owed := w.machine.outbox.CountParked(), w.machine.dispatch.Owed("mail"); parked != 0 || owed != 0 {
				t.Errorf("in the end %d effects are parked, and %d are owed:\n%.500s", parked, owed, got)
			}
		})
	}
}
