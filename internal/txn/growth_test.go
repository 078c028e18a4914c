package txn

import (
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

// callWith logs a reversible call of so many KiB, and reports whether its attempt is still open.
func (w *world) callWith(attempt, name string, kib int) (open bool) {
	call := &wire.PendingCall{Name: []byte(name), Service: "pay", Payload: []byte(name + strings.Repeat(" ", kib<<10))}
	w.flow(attempt).do(&wire.Command{Body: &wire.Command_LogCall{LogCall: &wire.LogCall{PendingCall: call}}}, func(*wire.Reply) {})
	return w.machine.attempts.Get(w.flow(attempt).id) != nil
}

func TestAtTwiceTheBoundOnlyTheOldestAttemptGrows(t *testing.T) {
	for level, bounded := range map[string]bool{"3": false, "4": true} {
		w := newWorld(t)
		w.settings.MaxKeptMib = 1
		w.playSeam("limit", "start-at-level "+level, "grant w", "take w", "submit old", "young: keep-alive", "small: keep-alive", "old: runs-on w", "old: keep-alive")
		if !w.callWith("young", "a", 600) || !w.callWith("young", "b", 600) || !w.callWith("old", "c", 1000) {
			t.Fatal("an attempt that had begun is aborted below twice the bound")
		}
		if !w.callWith("old", "d", 1) {
			t.Error("the oldest is aborted, though it was submitted before the others began")
		}
		if got := w.playSeam("small: put stock/1 1", "small: seal"); !strings.Contains(got, "committed") {
			t.Errorf("an attempt that does not grow must commit, and:\n%s", got)
		}
		if w.callWith("young", "e", 1) == bounded || (w.machine.log.Kept() < 1<<20) != bounded {
			t.Errorf("at level %s the replicas keep %d KiB after a younger attempt's call", level, w.machine.log.Kept()>>10)
		}
	}
}
