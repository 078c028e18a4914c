package node_test

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

// The tool note is bufferable, and its service may refuse it. The mail must wait for the run's notes, however many it makes.
func TestMailWaitsForRefusedBufferedCallsThatComeLaterInItsRun(t *testing.T) {
	for name, notes := range map[string][]string{"one note": {"1"}, "two seats": {"1", "2"}, "two notes on one seat": {"1", "1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t)
			c.shop.fail("/note", http.StatusUnprocessableEntity)
			w := c.begin("w")
			w.call("mail", "{'key':'your notes are saved'}").has("answer.kind", "HELD")
			for _, seat := range notes {
				w.call("note", "{'key':'"+seat+"'}").has("answer.kind", "HELD")
			}
			w.commit().has("outcome.state", "COMMITTED")
			c.await("a note is parked", func() bool { return c.status().Get("parked").Int() > 0 })
			time.Sleep(300 * time.Millisecond)
			if effects, _ := c.shop.seen(); slices.Contains(effects, "mail your notes are saved") {
				t.Fatalf("the service refused the workflow's write, and its mail has gone out: %q", effects)
			}
		})
	}
}

// A note that quotes the booking must follow that. It need not follow the mail, which must therefore wait for it.
func TestAWriteGoesAheadOfEveryIrreversibleCallThatItNeedNotFollow(t *testing.T) {
	t.Parallel()
	c := start(t)
	w := c.begin("w")
	w.call("book", "{'key':'7'}")
	w.call("mail", "{'key':'noted'}")
	w.call("note", "{'key':'1','booking':'{{sluice:0.reference}}'}").has("answer.kind", "HELD")
	w.call("note", "{'key':'1'}")
	w.commit().has("outcome.state", "COMMITTED")
	want := []string{"sit 7", "book 7", "note 1", "note 1", "mail noted"}
	if got := c.delivered(want...); !slices.Equal(got, want) {
		t.Errorf("the shop saw %q", got)
	}
}
