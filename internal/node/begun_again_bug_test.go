package node_test

import (
	"testing"

	"sluice/internal/lab/knownbug"
)

// A script takes a seat unless it finds that taken, and mails the seat. Its gateway is lost, and it
// starts again on another one, with the same attempt. It must be refused, or must not see its first pass's seat.
func TestAnAttemptThatIsBegunAgainElsewhereDoesNotReadItsOwnLostCall(t *testing.T) {
	if knownbug.Open(t, "begun-again") {
		return
	}
	t.Parallel()
	c := start(t)
	w := c.begin("w")
	w.call("seats", "{}").has("answer.value", "")
	w.call("sit", "{'key':'1'}").has("answer.kind", "OK")
	c.stops[0]()

	w = c.named("w")
	w.gateway = 1
	if w.send("Begin", "").Get("outcome.state").Str != "OPEN" {
		return
	}
	seen := w.call("seats", "{}").Get("answer.value").Str
	if seen == "" {
		w.call("sit", "{'key':'1'}")
	}
	w.call("mail", "{'key':'seat 1 is taken'}")
	if w.commit().Get("outcome.state").Str != "COMMITTED" {
		return
	}
	c.drain()
	if effects, _ := c.shop.seen(); seen != "" {
		t.Fatalf("the run committed after it had read the seats %q, which no workflow ever committed; the shop saw %q", seen, effects)
	}
}
