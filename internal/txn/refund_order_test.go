package txn

import (
	"fmt"
	"strings"
	"testing"
)

// Undos of one service keep their order, so the refund of card/1 cannot go before the last charge is settled. It must not wait unseen.
func TestARefundDoesNotWaitUnseenForACallOnOtherResources(t *testing.T) {
	w := newWorld(t)
	w.playSeam("a: call charge card/1", "deliver e1", "a: call open card/2", "deliver e2", "a: call charge card/2", "a: abort")
	w.wantRefundAfterAnOperator("e3", "undo charge card/1")
}

func TestARefundDoesNotWaitUnseenForACallOfALongAttempt(t *testing.T) {
	const calls = 257
	w := newWorld(t)
	for i := 1; i < calls; i++ {
		w.playSeam(fmt.Sprintf("a: call charge card/%d", i), fmt.Sprintf("deliver e%d", i))
	}
	w.playSeam("a: call charge card/last", "a: abort")
	w.wantRefundAfterAnOperator(fmt.Sprint("e", calls), "undo charge card/1,")
}

// The unanswered call was withdrawn by a repair, so its attempt owes that undo already when it aborts.
func TestARefundBehindAnUndoThatIsOwedDoesNotWaitUnseen(t *testing.T) {
	w := newWorld(t)
	w.playSeam("a: call charge card/1", "deliver e1", "a: call charge card/2", "a: undo e2", "a: abort")
	w.wantRefundAfterAnOperator("e2", "undo charge card/1")
}

func (w *world) wantRefundAfterAnOperator(call, refund string) {
	w.t.Helper()
	if got := w.playSeam("postpone "+call+" pause=4s is=overdue", "parked"); !strings.Contains(got, call+" of a is parked, IN_DOUBT") {
		w.t.Fatalf("the call is not listed:\n%s", got)
	}
	if out := w.out.String(); strings.Contains(out, "undo charge") {
		w.t.Fatalf("a refund has passed the call:\n%s", out)
	}
	if got := w.playSeam("resolve "+call+" GIVE_UP", "resolve "+call+" GIVE_UP", "drain"); !strings.Contains(got, refund) {
		w.t.Errorf("the refund has not been sent:\n%s", got)
	}
}
