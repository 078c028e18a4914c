package txn

import (
	"maps"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/home"
)

// restoreWithASilentHome restores both groups. Home 1 then answers only when it is reconnected.
func (w *world) restoreWithASilentHome() {
	for _, e := range w.effects {
		e.job = nil
	}
	w.step("cut-off-home 1")
	h := w.homes[0]
	h.twin.Recover(1, 2)
	checkpoint(h.twin, h.twinStore)
	h.machine, h.twin = home.Load(maps.Clone(h.twinStore)), home.Load(h.twinStore)
	w.homeIsLost = true
	w.restoreSeam(maps.Clone(w.twinStore))
}

func TestAResendIsRefusedUntilEveryRestoredHomeHasAnswered(t *testing.T) {
	w := newWorld(t)
	w.playSeam("add-home", "a: hold mail/a", "a: seal", "tick 100ms")
	w.restoreWithASilentHome()
	early := w.playSeam("resend mail")
	if got := w.playSeam("reconnect-home 1", "tick 100ms", "tick 100ms", "parked"); !strings.Contains(early, "UNAVAILABLE") {
		t.Fatalf("it is accepted, and then:\n%s", got)
	}
	if got := w.playSeam("resend mail", "tick 100ms"); !strings.Contains(got, "is to send e1") {
		t.Errorf("the mail does not go:\n%s", got)
	}
}

func TestAResolveIsRefusedUntilItsHomeHasListedItsEffectsAnew(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"restore": (*world).restoreWithASilentHome,
		"recovery": func(w *world) { // of which the orderer hears
			w.playSeam("cut-off-home 1", "restore-home 1")
			h := w.homes[0]
			pull := &wire.Pull{Home: h.number, Group: h.group()}
			w.logChunks(nil, proto.CloneOf(h.machine.Query(&wire.Query{Body: &wire.Query_Pull{Pull: pull}}).Chunks))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.playSeam("add-home", "a: hold mail/a", "a: seal", "refuse e1", "tick 100ms")
			lose(w)
			early := w.playSeam("resolve e1 GIVE_UP")
			if got := w.playSeam("reconnect-home 1", "tick 100ms", "tick 100ms", "parked"); !strings.Contains(early, "UNAVAILABLE") {
				t.Fatalf("it is accepted, and then:\n%s", got)
			}
			if got := w.playSeam("resolve e1 GIVE_UP", "tick 100ms", "parked"); w.machine.dispatch.Owed("mail") > 0 {
				t.Errorf("the mail is still owed:\n%s", got)
			}
		})
	}
}
