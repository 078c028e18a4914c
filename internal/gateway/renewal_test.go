package gateway

import "testing"

// The hold names a hall, and its purchase only a ticket.
const hallTools = `
hold = { service = "company", tier = "reversible", lifetime = "1h", resources = ["hall/{key}"], request = { path = "/" }, undo = { path = "/" } }
buy = { service = "company", hold = "hold", resources = ["ticket/{key}/{n}"], request = { path = "/" } }
close_sales = { service = "company", tier = "bufferable", resources = ["hall/{key}"], request = { path = "/" } }
pause_sales = { service = "company", tier = "reversible", resources = ["hall/{key}"], request = { path = "/" }, undo = { path = "/" } }
annotate = { service = "company", tier = "reversible", commutes_with = ["hold"], resources = ["hall/{key}"], request = { path = "/" }, undo = { path = "/" } }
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
