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

// A gateway may log any mark that it was ever given, however many leaders there have been since.
func TestNoMarkThatTheLogHasGivenStopsIt(t *testing.T) {
	w := newWorld(t)
	var marks []*wire.Mark
	ask := func(leadership uint64, mark *wire.Mark) {
		query := &wire.Command{Id: 1, Body: &wire.Command_Query{Query: &wire.Query{Body: &wire.Query_HasReached{HasReached: mark}}}}
		entry := &wire.Entry{Leadership: leadership, ElapsedUs: 100_000, Batches: []*wire.Batch{{Gateway: 1, Commands: []*wire.Command{query}}}}
		for _, r := range repliesOf(w.machine, entry) {
			marks = append(marks, &wire.Mark{Leadership: r.reply.SeenLeadership, Position: r.reply.SeenPosition})
		}
		if err := w.machine.dispatch.Rewound(); err != nil {
			t.Fatalf("the mark %v stops the log: %v", mark, err)
		}
	}
	ask(0, &wire.Mark{})
	for leadership := range uint64(keptLeaderships + 50) {
		ask(leadership+1, marks[len(marks)-1])
		ask(0, marks[0])
	}
	for _, mark := range marks {
		ask(0, mark)
	}
}
