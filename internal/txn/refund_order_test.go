package txn

import (
	"fmt"
	"strings"
	"testing"

	"sluice/internal/lab/knownbug"
)

// The charge of card/1 shares no resource with the call that has no answer, so its refund need not wait for that.
func TestARefundWaitsForNoUnansweredCallOnOtherResources(t *testing.T) {
	if knownbug.Open(t, "refund-waits-for-neighbour") {
		return
	}
	w := newWorld(t)
	for _, line := range []string{
		"a: call charge card/1", "deliver e1", "a: call open card/2", "deliver e2", "a: call charge card/2", "a: abort",
		"postpone e3 pause=4s is=stalled",
	} {
		w.step(line)
	}
	if out := w.out.String(); !strings.Contains(out, "undo charge card/1") {
		t.Errorf("the refund has not been sent:\n%s", out)
	}
}

func TestARefundWaitsForNoUnansweredCallOfALongAttempt(t *testing.T) {
	const calls = 257
	w := newWorld(t)
	for i := 1; i < calls; i++ {
		w.step(fmt.Sprintf("a: call charge card/%d", i))
		w.step(fmt.Sprintf("deliver e%d", i))
	}
	w.step("a: call charge card/last")
	w.step("a: abort")
	w.step(fmt.Sprintf("postpone e%d pause=4s is=stalled", calls))
	if !strings.Contains(w.out.String(), fmt.Sprintf("undo charge card/%d", calls-1)) {
		t.Error("no refund has been sent")
	}
}
