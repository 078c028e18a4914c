package gateway

import (
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

// The hold names a hall, and its purchase only a ticket.
const hallTools = `
hold = { service = "company", tier = "reversible", undo_leaves_trace = false, lifetime = "1h", resources = ["hall/{key}"], request = { path = "/" }, undo = { path = "/" } }
buy = { service = "company", hold = "hold", resources = ["ticket/{key}/{n}"], request = { path = "/" } }
close_sales = { service = "company", tier = "bufferable", resources = ["hall/{key}"], request = { path = "/" } }
pause_sales = { service = "company", tier = "reversible", undo_leaves_trace = false, resources = ["hall/{key}"], request = { path = "/" }, undo = { path = "/" } }
annotate = { service = "company", tier = "reversible", undo_leaves_trace = false, commutes_with = ["hold"], resources = ["hall/{key}"], request = { path = "/" }, undo = { path = "/" } }
close_now = { service = "company", decides = true, resources = ["hall/{key}"], request = { path = "/" } }
`

func TestAHeldCallFollowsItsWorkflowsPurchaseWhoseHoldMayBeMadeAgainThere(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		a, answered := r.begin("a"), make(chan struct{})
		r.slow["buy 1 0"] = answered
		a.call("buy", 1, 0)
		a.call("close_sales", 1, 0)
		a.call("close_sales", 2, 0)
		r.want("the commit", a.commit(), "COMMITTED")
		r.want("the halls closed before the purchase", []int{r.count("close_sales 1 0"), r.count("close_sales 2 0")}, []int{0, 1})
		close(answered)
		r.want("the first hall is closed after it", r.count("close_sales 1 0"), 1)
	})
}

func TestADecidingCallCannotOvertakeAHoldThatMayBeMadeAgain(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		a := r.begin("a")
		a.call("buy", 1, 0)
		r.want("the call on that hall", a.call("close_now", 1, 0), "FAILED INVALID")
		a.call("close_now", 2, 0)
		r.want("the commit with another hall", a.commit(), "COMMITTED")
	})
}

func TestAReversibleCallCannotOvertakeItsWorkflowsHoldThatMayBeMadeAgain(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		a := r.begin("a")
		a.call("pause_sales", 3, 0)
		a.call("buy", 3, 0)
		a.call("buy", 1, 0)
		r.want("the call on that hall", a.call("pause_sales", 1, 0), "FAILED INVALID")
		a.call("pause_sales", 2, 0)
		r.want("a call that commutes with the hold", a.call("annotate", 1, 0), "null")
		a.call("buy", 1, 1)
		r.want("the commit", a.commit(), "COMMITTED")
		for call, want := range map[string]int{"pause_sales 1 0": 0, "pause_sales 2 0": 1, "annotate 1 0": 1, "buy 1 1": 1, "buy 3 0": 1} {
			r.want(call, r.count(call), want)
		}
	})
}

func TestADecidingCallThatFitsInNoOrderIsToldHowToStayInItsWorkflow(t *testing.T) {
	onRig(t, hallTools, func(r *rig) {
		a := r.begin("a")
		a.call("buy", 1, 0)
		c, err := a.attempt.Accept(&api.CallRequest{Run: 1, Index: 1, Tool: "close_now", ArgumentsJson: arguments(1, 0)})
		r.must(err)
		response, err := a.attempt.Answer(t.Context(), c)
		r.must(err)
		for _, way := range []string{"make it reversible and call it first", "resources that do not overlap"} {
			if got := response.GetAnswer().GetError().GetMessage(); !strings.Contains(got, way) {
				t.Errorf("%q does not say %q", got, way)
			}
		}
	})
}

func TestAPaymentWithNoUndoCommitsWithAPurchaseWhoseHoldItOverlaps(t *testing.T) {
	if knownbug.Open(t, "buy-and-pay-fit-in-no-order") {
		return
	}
	onRig(t, hallTools, func(r *rig) {
		for hall, order := range [][]string{{"buy", "close_now"}, {"close_now", "buy"}} {
			a := r.begin(order[0])
			if !strings.HasPrefix(a.call(order[0], hall, 0), "FAILED") && !strings.HasPrefix(a.call(order[1], hall, 0), "FAILED") {
				r.want("the commit", a.commit(), "COMMITTED")
				return
			}
			a.abort()
		}
		t.Error("the two calls are refused in both orders")
	})
}

// The company refuses a pin once its key has two lines, and a hold adds one.
func TestBothWaysOutKeepAPurchaseAndAPaymentAllOrNothing(t *testing.T) {
	for _, refused := range []bool{false, true} {
		onRig(t, hallTools, func(r *rig) {
			a := r.begin("a")
			a.call("pause_sales", 1, 0)
			a.call("buy", 1, 0)
			want := []int{1, 0, 1, 0}
			if refused {
				a.abort()
				want = []int{1, 1, 0, 1}
			} else {
				r.want("the commit", a.commit(), "COMMITTED")
			}
			r.want("after a reversible call", []int{r.count("pause_sales 1 0"), r.count("undo pause_sales 1 0"), r.count("buy 1 0"), r.count("undo hold 1 0")}, want)
		})
		onRig(t, hallTools+`pin = { service = "company", decides = true, resources = ["payment/{key}"], request = { path = "/" } }`, func(r *rig) {
			a, end, want := r.begin("a"), "COMMITTED", []int{1, 1, 0}
			if refused {
				r.lines["1"], end, want = 1, "ABORTED REFUSED_AT_COMMIT", []int{1, 0, 1}
			}
			a.call("buy", 1, 0)
			a.call("pin", 1, 0)
			r.want("the end", a.commit(), end)
			r.want("after a deciding call", []int{r.count("pin 1 0"), r.count("buy 1 0"), r.count("undo hold 1 0")}, want)
		})
	}
}
