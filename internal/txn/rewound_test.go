package txn

import (
	"maps"
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

func TestALoggedMarkThatTheLogLacksStopsItUntilItIsRecovered(t *testing.T) {
	w := newWorld(t)
	logMark := func(mark *wire.Mark) {
		query := &wire.Query{Body: &wire.Query_HasReached{HasReached: mark}}
		w.log(1, &wire.Command{Body: &wire.Command_Query{Query: query}}, func(*wire.Reply) {})
	}
	logMark(&wire.Mark{Leadership: w.machine.log.Leadership, Position: w.machine.log.Position})
	if got := w.playSeam("a: hold mail/a", "a: seal", "postpone e1 pause=4s"); !strings.Contains(got, "a: committed") {
		t.Fatalf("a mark that the log has reached has stopped it:\n%s", got)
	}
	logMark(&wire.Mark{Leadership: 77, Position: 5})
	if got := w.playSeam("b: hold mail/b", "b: seal", "tick 5s", "recover 1"); strings.Contains(got, "committed") || strings.Contains(got, "to send") {
		t.Errorf("the log lacks a confirmed entry, and:\n%s", got)
	}
	w.restoreSeam(maps.Clone(w.twinStore))
	if got := w.playSeam("c: hold mail/c", "c: seal"); !strings.Contains(got, "c: committed") {
		t.Errorf("after a recovery:\n%s", got)
	}
}
