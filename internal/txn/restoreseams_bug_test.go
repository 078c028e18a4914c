package txn

import (
	"maps"
	"strings"
	"testing"

	"sluice/internal/lab/knownbug"
	"sluice/internal/txn/table"
)

func (w *world) playSeam(lines ...string) string {
	w.out.Reset()
	for _, line := range lines {
		w.step(line)
	}
	return w.out.String()
}

func (w *world) restoreSeam(backup table.Memory) {
	restored := Load(backup)
	restored.Restore(1, 2)
	checkpoint(restored, backup)
	w.machine, w.twin, w.twinStore = Load(maps.Clone(backup)), Load(backup), backup
	w.tainted = true
	w.step("start-gateway 1")
}

// The row of stock/1 is not in use, but is kept for the sake of stock/1/line, which is below it.
func TestARestoreForgetsARecordThatHasAnotherBelowIt(t *testing.T) {
	if knownbug.Open(t, "restore-stale-records") {
		return
	}
	w := newWorld(t)
	w.playSeam("given stock/1=10", "r: read-opaque stock", "r: seal",
		"a: put stock/1 9", "a: put stock/1/line 1", "a: seal", "deliver e1")
	backup := maps.Clone(w.twinStore)
	w.playSeam("drain", "b: put stock/1 3", "b: seal", "drain")
	w.restoreSeam(backup)
	got := w.playSeam("tick 10m", "show stock/1", "c: get stock/1", "c: seal")
	if strings.Contains(got, "c: sees stock/1=9") && strings.Contains(got, "c: committed") {
		t.Errorf("after the restore, a workflow commits on the backup's value of a record:\n%s", got)
	}
}

// The outcome is in the built-in home, and the write goes to a home that was added while it was deferred.
func TestACommitIsKeptWhileItsDeferredWriteIsOwedByAnAddedHome(t *testing.T) {
	if knownbug.Open(t, "outcome-expires-early") {
		return
	}
	w := newWorld(t)
	w.playSeam("given stock/1=10", "a: add stock/1 5 is=blind", "a: seal", "add-home", "deliver e1", "tick 2h", "tick 1s")
	if owed := w.machine.dispatch.Owed("stock"); owed != 1 {
		t.Fatalf("%d effects are owed", owed)
	}
	if got := w.playSeam("outcome a"); !strings.Contains(got, "committed") {
		t.Errorf("its write is still owed, and:\n%s%s", got, w.playSeam("a.2: add stock/1 5 is=blind", "a.2: seal", "drain", "show stock/1"))
	}
}

// No operator touches the undo in the history that is lost: the log itself makes it again, under another key.
func TestARefusedUndoThatTheLostHistoryMayHaveMadeAgainIsInDoubt(t *testing.T) {
	if knownbug.Open(t, "restore-lists-refused") {
		return
	}
	w := newWorld(t)
	w.playSeam("given bank/1=0", "a: entry bank/1 50", "deliver e1", "b: entry bank/1 -50", "deliver e2", "a: abort")
	backup := maps.Clone(w.twinStore)
	if lost := w.playSeam("refuse e3", "drain", "parked", "show bank/1"); !strings.HasSuffix(lost, "undo entry bank/1 +50, referencing its entry\nthe service has bank/1=0\n") {
		t.Fatalf("the log has not made the undo again:\n%s", lost)
	}
	w.restoreSeam(backup)
	w.playSeam("parked", "resend bank")
	got := w.playSeam("refuse e3", "parked") // the ledger remembers that it refused this key
	if strings.Contains(got, "e3 of a is parked, REFUSED") {
		t.Errorf("the undo has been made, and the operator is told that it had no effect:\n%s", got)
	}
}

// The history that is lost delivers the write and then the mail, and no operator touches either.
func TestAnInheritedEffectBehindAWriteThatIsGivenUpIsInDoubt(t *testing.T) {
	if knownbug.Open(t, "restore-lists-refused") {
		return
	}
	w := newWorld(t)
	w.playSeam("a: put shop/1 5", "a: hold mail/a is=irreversible", "a: seal")
	backup := maps.Clone(w.twinStore)
	if lost := w.playSeam("drain"); !strings.Contains(lost, "a's mail/a") {
		t.Fatalf("the mail was not sent:\n%s", lost)
	}
	w.restoreSeam(backup)
	if got := w.playSeam("resend mail", "resolve e1 GIVE_UP", "parked"); strings.Contains(got, "e2 of a is parked, REFUSED") {
		t.Errorf("the mail has been sent, and the operator is told that it was not:\n%s", got)
	}
}
