package gateway

import (
	"testing"

	"sluice/api"
)

// In these tests the profile tool stands for a function that raises until its customer has an order.
const failedRead = "FAILED SERVICE_FAILED"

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

func TestAFailureThatEndsWhileAPersonThinksIsNoticed(t *testing.T) {
	for name, buried := range map[string]bool{"alone": false, "beneath a call": true} {
		t.Run(name, func(t *testing.T) {
			onRig(t, "", func(r *rig) {
				r.raises = true
				a := r.begin("a")
				r.want("the read", a.call("profile", "ann", 0), failedRead)
				if buried {
					a.call("open_order", "ann", 0)
				}
				a.call("ship", "ann", 1)
				commit := a.startCommit()
				r.want("the commit waits", commit.waits(), true)
				r.raises, r.profile = false, 1 // another program opens an order
				r.approve()
				r.want("after the yes", commit.result(), "REPAIR")
			})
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

// A repair could change the effects, and the person would then be asked again after every yes.
func TestAWorkflowThatCaughtAFailedReadCommitsAfterOneYes(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises = true
		a := r.begin("a")
		r.want("the read", a.call("profile", "ann", 0), failedRead)
		a.call("ship", "ann", 1)
		commit := a.startCommit()
		r.approve()
		r.want("after the yes", commit.result(), "COMMITTED")
	})
}

// A repair would cancel the order to make the second read again, and the service might still list that order.
func TestARivalThatLeavesAReadFailingCostsNoOrder(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises = true
		a, b := r.begin("a"), r.begin("b")
		r.want("the first read", a.call("profile", "bob", 0), failedRead)
		r.want("the second read", a.call("profile", "ann", 0), failedRead)
		a.call("open_order", "ann", 0)
		b.call("open_order", "bob", 0)
		r.want("b", b.commit(), "COMMITTED")
		r.want("a", a.commit(), "COMMITTED")
		r.want("the orders", r.orders, 2)
	})
}

func TestADeclineOnAFailureThatAnotherProgramHasEndedIsRepaired(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises = true
		a := r.begin("a")
		r.want("the read", a.call("profile", "ann", 0), failedRead)
		r.raises, r.profile = false, 1
		r.want("a later read", a.call("profile", "bob", 0), "[1,0]")
		r.want("the decline", a.decline(), "REPAIR")
		r.want("the read of the next run", a.call("profile", "ann", 0), "[1,0]")
	})
}

func TestAWorkflowThatLetsAFailureThroughEndsInOneRun(t *testing.T) {
	onRig(t, "", func(r *rig) {
		a := r.begin("a")
		a.call("profile", "bob", 0)
		a.call("add_line", "o", 0)
		a.call("get", "price", 0)
		r.raisesFor = "ann"
		r.want("the read", a.call("profile", "ann", 0), failedRead)
		r.want("the decline", a.decline(), "ABORTED REQUESTED")
	})
}

// To make the read again, the repair would cancel the order, and the service might still list that.
func TestARepairReusesAFailureFromBeneathItsOrder(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raisesFor = "ann"
		a := r.begin("a")
		for _, end := range []string{"REPAIR", "COMMITTED"} {
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			r.want("the order", a.call("open_order", "ann", 0), "1")
			r.raisesFor = ""
			a.call("get", "price", 0)
			a.call("put", "total", 1)
			if end == "REPAIR" {
				r.committed("rival", "put", "price", 2)
			}
			r.want("the end of the run", a.commit(), end)
		}
		r.want("undos", r.count("undo open_order ann 0"), 0)
	})
}

func TestAnAdoptedRunIsGivenTheFailureBeneathItsOrderUnlessThatHasChanged(t *testing.T) {
	for changes, read := range []string{failedRead, "[1,1]"} {
		forBothWaits(t, func(r *rig, pauses bool) {
			r.raises = true
			a := r.take()
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			a.call("open_order", "ann", 0)
			r.raises = false
			a.waitForPerson(pauses, func() { r.profile += changes })
			a = r.take()
			r.want("the read after the wait", a.call("profile", "ann", 0), read)
			r.want("undos", r.count("undo open_order ann 0"), changes)
			if changes == 0 {
				r.want("the order", a.call("open_order", "ann", 0), "1")
				r.want("the end", a.finishAfterWait(pauses), "COMMITTED")
			}
		})
	}
}

func TestAFailedReadCanBeTriedAgainWithinItsRun(t *testing.T) {
	for _, sameIndex := range []bool{false, true} {
		onRig(t, "", func(r *rig) {
			r.raises = true
			a := r.begin("a")
			r.want("the read", a.call("profile", "ann", 0), failedRead)
			r.raises = false
			if sameIndex {
				a.calls, a.reported = nil, 0
			}
			r.want("the second try", a.call("profile", "ann", 0), "[0,0]")
			a.call("open_order", "ann", 0)
			r.want("the end", a.commit(), "COMMITTED")
		})
	}
}

func TestAPlainCallerDoesNotCountAFailedRead(t *testing.T) {
	onRig(t, "", func(r *rig) {
		r.raises = true
		a := r.begin("a")
		a.run = 0
		r.want("the read", a.call("profile", "ann", 0), failedRead)
		response, err := a.attempt.Commit(r.Context(), &api.CommitRequest{Calls: new(uint32(0))})
		r.want("the end", describe(response.GetOutcome(), err), "COMMITTED")
	})
}
