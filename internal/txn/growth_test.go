package txn

import (
	"fmt"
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
	w := newWorld(t)
	w.settings.MaxKeptMib = 1
	w.playSeam("limit", "grant w", "take w", "submit old", "young: keep-alive", "small: keep-alive", "old: runs-on w", "old: keep-alive")
	if !w.callWith("young", "a", 600) || !w.callWith("young", "b", 600) || !w.callWith("old", "c", 1000) {
		t.Fatal("an attempt that had begun is aborted below twice the bound")
	}
	if !w.callWith("old", "d", 1) {
		t.Error("the oldest is aborted, though it was submitted before the others began")
	}
	if got := w.playSeam("small: put stock/1 1", "small: seal"); !strings.Contains(got, "committed") {
		t.Errorf("an attempt that does not grow must commit, and:\n%s", got)
	}
	if w.callWith("young", "e", 1) || w.machine.log.Kept() >= 1<<20 {
		t.Errorf("the replicas keep %d KiB after a younger attempt's call", w.machine.log.Kept()>>10)
	}
}

// beginWide begins an attempt with the largest scope, and reports whether it is open.
func (w *world) beginWide(attempt string) (open bool) {
	line := attempt + ": begin"
	for i := range 256 {
		line += fmt.Sprintf(" stock/%s%d", attempt, i)
	}
	w.playSeam(line)
	return w.machine.attempts.Get(w.flow(attempt).id) != nil
}

func TestScopesCountTowardsWhatIsKept(t *testing.T) {
	w := newWorld(t)
	w.settings.MaxKeptMib = 1
	w.playSeam("limit")
	open := 0
	for open < 10 && w.beginWide(fmt.Sprint("w", open)) {
		open++
	}
	if open != 4 {
		t.Errorf("%d attempts with large scopes fit in a MiB, and not 4", open)
	}
	if w.playSeam("w0: abort"); !w.beginWide("next") {
		t.Error("the end of a scope makes no room")
	}
}

func TestAtTwiceTheBoundOnlyTheOldestAttemptClaimsMuch(t *testing.T) {
	w := newWorld(t)
	w.settings.MaxKeptMib = 1
	w.playSeam("limit", "embed room", `fill 20 {"room":7}`, "grant w", "take w", "old: keep-alive", "report: keep-alive", "small: keep-alive",
		"submit granted", "granted: runs-on w", "old: find room=7 limit=30", "report: find room=7 limit=30", "small: get stock/1",
		`x: put kept/new {"room":7}`, "x: put stock/1 1", "x: seal")
	w.callWith("old", "a", 2100)
	if w.beginWide("granted") {
		t.Error("a workflow that was let in by its grant has claimed a large scope")
	}
	w.playSeam("drain", "report: seal", "small: seal", "old: seal")
	for attempt, want := range map[string]int{"report": 0, "small": 1, "old": 21} {
		open := w.machine.attempts.Get(w.flow(attempt).id)
		if got := len(w.machine.claims.Of(open)); got != want || open.Repairs != 1 {
			t.Errorf("after %d repairs, %s has %d claims, and not %d", open.Repairs, attempt, got, want)
		}
	}
}
