package txn

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// meetOutages plays a submission that charges and meets an outage at every start, and counts its charges and its refunds.
// before is played first, with A for its attempt.
func meetOutages(t *testing.T, starts uint32, before ...string) (w *world, charges, refunds int) {
	w = newWorld(t)
	for _, line := range []string{"start-at-level 3", "grant w", "take w", "submit a"} {
		w.step(line)
	}
	for row, attempt := w.machine.submissions.Get("a"), ""; row.Starts <= starts; {
		if row.State == api.Submission_RUNNING {
			if row.Attempt == 0 {
				attempt = fmt.Sprint("a.", row.Starts)
			}
			for _, line := range slices.Concat([]string{"A: runs-on w"}, before, []string{"A: call charge pay/1", "drain"}) {
				w.step(strings.Replace(line, "A:", attempt+":", 1))
			}
			down := api.Errorf(api.Error_SERVICE_FAILED, "the carrier is down")
			w.flow(attempt).do(&wire.Command{Body: &wire.Command_Abort{Abort: &wire.Abort{Reason: down, Outage: down}}}, func(*wire.Reply) {})
			w.step("release a RETRY by=w")
			w.step("drain")
		}
		w.step("heartbeat w")
		w.step("tick 2s")
	}
	return w, strings.Count(w.out.String(), ": charge pay/1"), strings.Count(w.out.String(), "undo charge pay/1")
}

func TestAnAttemptThatMeetsAnOutageKeepsItsCallsFromTheThirdTime(t *testing.T) {
	w, charges, refunds := meetOutages(t, 20)
	if charges != 3 || refunds != 2 {
		t.Errorf("it made %d charges and %d refunds", charges, refunds)
	}
	w.step("cancel a")
	if w.step("drain"); strings.Count(w.out.String(), "undo charge pay/1") != 3 {
		t.Error("the cancellation did not refund the charge that was kept")
	}
	w.finish()
}

func TestAnAttemptWithAScopeIsNotKeptOverAnOutage(t *testing.T) {
	w, charges, refunds := meetOutages(t, 6, "A: begin pay/1")
	if w.finish(); charges != 6 || refunds != 6 {
		t.Errorf("it made %d charges and %d refunds", charges, refunds)
	}
}
