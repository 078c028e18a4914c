package gateway

import "testing"

const failedRead = "FAILED SERVICE_FAILED"

// The profile tool stands for a function that raises until its customer has an order.
func TestAReadThatFailedIsValidated(t *testing.T) {
	for _, moves := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			r.raises = true
			a, b := r.begin("a"), r.begin("b")
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			b.call("open_order", "ann", 0)
			b.call("put", "welcomed", 1)
			r.raises = false
			r.want("b", b.commit(), "COMMITTED")
			if moves {
				a.resume()
			}
			r.want("what b wrote", a.call("get", "welcomed", 0), "1")
			a.call("put", "welcomed without an order", 1)
			r.want("a, which came both before b and after it", a.commit(), "REPAIR")
			r.want("the read of the next run", a.call("profile", "ann", 0), "[0,1]")
			r.want("the next run", a.commit(), "COMMITTED")
		})
	}
}

func TestAFailureThatStillHoldsCostsNoRepair(t *testing.T) {
	for _, moves := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			r.raises = true
			a := r.begin("a")
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			a.call("open_order", "ann", 0)
			if moves {
				a.resume()
			}
			a.call("ship", "ann", 1)
			commit := a.startCommit()
			r.approve()
			r.want("after the yes", commit.result(), "COMMITTED")
			r.want("the orders", r.orders, 1)
		})
	}
}

func TestAReadThatFailedIsMadeAgainAfterAYes(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises = true
		a := r.begin("a")
		for _, want := range []string{"REPAIR", "COMMITTED"} {
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			a.call("ship", "ann", 1)
			commit := a.startCommit()
			if want == "REPAIR" {
				r.approve()
			}
			r.want("after the yes", commit.result(), want)
		}
	})
}
